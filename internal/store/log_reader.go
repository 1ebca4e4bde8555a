package store

import (
	"errors"
	"slices"
)

// logReader follows the frames after the checkpoint.
type logReader struct {
	frameReader
	nonce uint64
	// laterFiles are those that the checkpoint does not use, and that the log has not reached.
	laterFiles []*segmentFile
	// firstFrameNumbers has the files that start with a frame of this log.
	firstFrameNumbers map[*segmentFile]uint64
	// The next frame to read.
	currentFile                       *segmentFile
	offset, frameNumber, commitNumber uint64
}

// recoveredCommit is a commit whose frame headers are all valid.
type recoveredCommit struct {
	commitBatch
	// fileEnds has the end of the commit's frames in each file.
	fileEnds []location
}

func (s *Store) newLogReader() (*logReader, error) {
	start := s.applied.logEnd
	r := &logReader{
		frameReader: frameReader{frameAreaBytes: s.limits.frameAreaBytes}, nonce: s.applied.superblock.nonce,
		laterFiles: s.pool.listUnclaimedFiles(), firstFrameNumbers: map[*segmentFile]uint64{},
		offset: start.offset, frameNumber: start.frameNumber, commitNumber: start.commitNumber,
	}
	if start.segment != nil {
		r.currentFile = start.segment.segmentFile
	}
	for _, file := range r.laterFiles {
		r.readAheadBytes = 0
		if first, err := r.readConfirmedFrame(file, 0, r.nonce); err == nil && first.frameNumber >= r.frameNumber {
			r.firstFrameNumbers[file] = first.frameNumber
		} else if err != nil && !errors.Is(err, errInvalidFrame) {
			return nil, err
		}
	}
	return r, nil
}

func (r *logReader) isAtFileEnd() bool {
	return r.currentFile == nil || r.offset+minFrameBytes > r.frameAreaBytes
}

// readCommit returns errInvalidFrame at the end of the log.
func (r *logReader) readCommit() (commit recoveredCommit, err error) {
	var payload []byte
	var locations []location
	for endsCommit := false; !endsCommit; {
		if r.isAtFileEnd() {
			index := slices.IndexFunc(r.laterFiles, func(file *segmentFile) bool {
				frameNumber, isLog := r.firstFrameNumbers[file]
				return isLog && frameNumber == r.frameNumber
			})
			if index < 0 {
				return commit, errInvalidFrame
			}
			r.currentFile, r.offset = r.laterFiles[index], 0
			r.laterFiles = slices.Delete(r.laterFiles, index, index+1)
		}
		header, err := r.readConfirmedFrame(r.currentFile, r.offset, r.nonce)
		if err != nil {
			return commit, err
		}
		if header.frameNumber != r.frameNumber || header.commitNumber != r.commitNumber {
			return commit, errInvalidFrame
		}
		payload, endsCommit = append(payload, header.payload...), header.endsCommit
		r.offset += header.getHeaderBytes()
		for range header.blockCount {
			locations = append(locations, makeLocation(r.currentFile.number, r.offset))
			r.offset += BlockSizeBytes
		}
		r.frameNumber++
		if endsCommit || r.isAtFileEnd() {
			commit.fileEnds = append(commit.fileEnds, makeLocation(r.currentFile.number, r.offset))
		}
	}
	r.commitNumber++
	commit.end = logCursor{offset: r.offset, frameNumber: r.frameNumber, commitNumber: r.commitNumber}
	commit.payloadBytes = uint64(len(payload))
	commit.mutations, err = decodeMutations(payload, locations)
	return commit, err
}

// searchLaterFrames returns the highest commit number among the frames after the end of the chain.
func (r *logReader) searchLaterFrames() (commitNumber uint64, isFound bool, err error) {
	searchFile := func(file *segmentFile, offset uint64) error {
		for limit := offset + searchAheadBytes; offset < min(limit, r.frameAreaBytes); offset += BlockSizeBytes {
			r.readAheadBytes = frameReadAheadBytes
			header, err := r.readFrame(file, offset, r.nonce)
			if err == nil && header.frameNumber >= r.frameNumber {
				commitNumber, isFound, limit = max(commitNumber, header.commitNumber), true, offset+searchAheadBytes
			} else if err != nil && !errors.Is(err, errInvalidFrame) {
				return err
			}
		}
		return nil
	}
	if !r.isAtFileEnd() {
		err = searchFile(r.currentFile, r.offset)
	}
	for _, file := range r.laterFiles {
		// At the end of a file, the invalid header can be the first one of any other file.
		if _, isLog := r.firstFrameNumbers[file]; err == nil && (isLog || r.isAtFileEnd()) {
			err = searchFile(file, 0)
		}
	}
	return commitNumber, isFound, err
}
