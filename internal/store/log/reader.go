package log

import (
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// Reader follows the frames after the checkpoint.
type Reader struct {
	FrameReader
	// CopiedHeaders replace the headers with their numbers, if the log lacks those.
	CopiedHeaders []ShortHeader
	// DurableCommitCount is the highest Frame.CountDurableCommits of the headers read so far.
	DurableCommitCount uint64

	nonce uint64
	// laterFiles are those that the checkpoint does not use, and that the log has not reached.
	laterFiles []*segment.File
	// firstFrameNumbers has the files that start with a frame of this log.
	firstFrameNumbers map[*segment.File]uint64
	// The next frame to read.
	currentFile                       *segment.File
	offset, FrameNumber, CommitNumber uint64
}

// Commit is a commit whose frame headers are all valid.
type Commit struct {
	Payload []byte
	// Locations has the location of each data block.
	Locations []segment.Location
	// FileEnds has the end of the commit's frames in each file.
	FileEnds []segment.Location
	// CopiedHeader is nil, or the block of Reader.CopiedHeaders that has replaced the one at MissingHeader.
	CopiedHeader  []byte
	MissingHeader segment.Location
	// End is the cursor after the commit, without its segment.
	End Cursor
}

// NewReader returns a reader of the log that continues at start, and then in any of laterFiles.
func NewReader(start Cursor, nonce, frameAreaBytes uint64, laterFiles []*segment.File) (*Reader, error) {
	r := &Reader{
		FrameReader: FrameReader{FrameAreaBytes: frameAreaBytes}, nonce: nonce,
		laterFiles: laterFiles, firstFrameNumbers: map[*segment.File]uint64{},
		offset: start.Offset, FrameNumber: start.FrameNumber, CommitNumber: start.CommitNumber,
	}
	if start.Segment != nil {
		r.currentFile = start.Segment.File
	}
	for _, file := range r.laterFiles {
		r.readAheadBytes = 0
		if first, err := r.ReadConfirmedFrame(file, 0, r.nonce); err == nil && first.frameNumber >= r.FrameNumber {
			r.firstFrameNumbers[file] = first.frameNumber
		} else if err != nil && !errors.Is(err, ErrInvalidFrame) {
			return nil, err
		}
	}
	return r, nil
}

// CloneReader returns an independent reader of the commits that r has not read yet.
func (r *Reader) CloneReader() *Reader {
	clone := *r
	clone.FrameReader, clone.laterFiles = FrameReader{FrameAreaBytes: r.FrameAreaBytes}, slices.Clone(r.laterFiles)
	return &clone
}

func (r *Reader) isAtFileEnd() bool {
	return r.currentFile == nil || r.offset+minFrameBytes > r.FrameAreaBytes
}

func (r *Reader) isNextFrame(f *Frame) bool {
	return f.frameNumber == r.FrameNumber && f.commitNumber == r.CommitNumber
}

func (r *Reader) readNextHeader() (Frame, error) {
	header, err := r.ReadConfirmedFrame(r.currentFile, r.offset, r.nonce)
	if err == nil && !r.isNextFrame(&header) {
		return Frame{}, ErrInvalidFrame
	}
	return header, err
}

// findCopiedHeader returns the copy of the next header, or nil.
func (r *Reader) findCopiedHeader() *ShortHeader {
	for index := range r.CopiedHeaders {
		if copied := &r.CopiedHeaders[index]; r.isNextFrame(&copied.Frame) {
			return copied
		}
	}
	return nil
}

// ReadCommit returns errInvalidFrame at the end of the log.
func (r *Reader) ReadCommit() (commit Commit, err error) {
	for endsCommit := false; !endsCommit; {
		if r.isAtFileEnd() {
			index := slices.IndexFunc(r.laterFiles, func(file *segment.File) bool {
				frameNumber, isLog := r.firstFrameNumbers[file]
				return isLog && frameNumber == r.FrameNumber
			})
			if index < 0 {
				return commit, ErrInvalidFrame
			}
			r.currentFile, r.offset = r.laterFiles[index], 0
			r.laterFiles = slices.Delete(r.laterFiles, index, index+1)
		}
		header, err := r.readNextHeader()
		if copied := r.findCopiedHeader(); copied != nil && errors.Is(err, ErrInvalidFrame) {
			header, commit.CopiedHeader = copied.Frame, copied.Block
			commit.MissingHeader = segment.MakeLocation(r.currentFile.Number, r.offset)
		} else if err != nil {
			return commit, err
		}
		r.DurableCommitCount = max(r.DurableCommitCount, header.CountDurableCommits())
		commit.Payload, endsCommit = append(commit.Payload, header.payload...), header.endsCommit
		r.offset += header.getHeaderBytes()
		for range header.blockCount {
			commit.Locations = append(commit.Locations, segment.MakeLocation(r.currentFile.Number, r.offset))
			r.offset += codec.BlockSizeBytes
		}
		r.FrameNumber++
		if endsCommit || r.isAtFileEnd() {
			commit.FileEnds = append(commit.FileEnds, segment.MakeLocation(r.currentFile.Number, r.offset))
		}
	}
	r.CommitNumber++
	commit.End = Cursor{Offset: r.offset, FrameNumber: r.FrameNumber, CommitNumber: r.CommitNumber}
	return commit, nil
}

// SearchLaterFrames raises DurableCommitCount by the frames after the end of the chain.
func (r *Reader) SearchLaterFrames() (err error) {
	searchFile := func(file *segment.File, offset uint64) error {
		for limit := offset + searchAheadBytes; offset < min(limit, r.FrameAreaBytes); offset += codec.BlockSizeBytes {
			r.readAheadBytes = frameReadAheadBytes
			header, err := r.readFrame(file, offset, r.nonce)
			if err == nil && header.frameNumber >= r.FrameNumber {
				r.DurableCommitCount = max(r.DurableCommitCount, header.CountDurableCommits())
				limit = offset + searchAheadBytes
			} else if err != nil && !errors.Is(err, ErrInvalidFrame) {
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
	return err
}

// searchAheadBytes is how far past the last valid header recovery looks for a later one.
const searchAheadBytes = 4 * maxFrameBytes
