package log

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	testNonce = 7
	// testBlockCount blocks take three segments.
	testBlockCount = 300
)

// writtenLog is a log of one commit.
type writtenLog struct {
	files   []*segment.File
	extents []Extent
	blocks  []StoredBlock
}

func writeLog(t *testing.T, payload []byte) (written writtenLog) {
	var pool segment.Pool
	pool.InitializePool(segment.Options{
		Filesystem: vfs.NewMemory(), Directory: "/log", SegmentBytes: MinSummarizedSegmentBytes, MaxFileCount: 8,
	}, nil)
	references := make([]BlockReference, testBlockCount)
	identity := BlockIdentity{Group: 1, Volume: 2, Block: 3, Sequence: 4}
	runs := []BlockRun{{identity, make([]byte, testBlockCount*codec.BlockSizeBytes), references}}
	writer := Writer{Nonce: testNonce}
	extents, err := writer.WriteFrames(payload, runs, MaxWriteBytes, func() (*segment.Segment, error) {
		return pool.AllocateSegment(false, 0)
	})
	if err != nil || len(extents) != 3 {
		t.Fatalf("WriteFrames returned %d extents and %v, expected 3", len(extents), err)
	}
	written.extents = extents
	for _, extent := range slices.Backward(extents) { // The reader must find the order itself.
		written.files = append(written.files, extent.Segment.File)
	}
	for _, reference := range references {
		written.blocks = append(written.blocks, StoredBlock{identity, reference.Location})
		identity.Block++
	}
	return written
}

func readFirstCommit(nonce uint64, files []*segment.File) (Commit, error) {
	frameAreaBytes := ComputeFrameAreaBytes(MinSummarizedSegmentBytes)
	reader, err := NewReader(Cursor{}, nonce, frameAreaBytes, slices.Clone(files))
	if err != nil {
		return Commit{}, err
	}
	return reader.ReadCommit()
}

func TestReaderFollowsCommitAcrossSegments(t *testing.T) {
	payload := bytes.Repeat([]byte("payload"), 2000)
	written := writeLog(t, payload)
	commit, err := readFirstCommit(testNonce, written.files)
	hasLocation := func(block StoredBlock, location segment.Location) bool { return block.Location == location }
	if err != nil || !bytes.Equal(commit.Payload, payload) || !slices.EqualFunc(written.blocks, commit.Locations, hasLocation) {
		t.Fatalf("the commit differs: payloadBytes=%d blockCount=%d err=%v", len(commit.Payload), len(commit.Locations), err)
	}
}

func TestReaderRefusesStaleOrIncompleteCommit(t *testing.T) {
	files := writeLog(t, nil).files
	if _, err := readFirstCommit(testNonce+1, files); !errors.Is(err, ErrInvalidFrame) {
		t.Errorf("another nonce gave %v, expected ErrInvalidFrame", err)
	}
	if _, err := readFirstCommit(testNonce, files[1:]); !errors.Is(err, ErrInvalidFrame) {
		t.Errorf("a commit without its last segment gave %v, expected ErrInvalidFrame", err)
	}
}

func TestSummaryListsBlocksUnlessItsChecksumDiffers(t *testing.T) {
	written := writeLog(t, nil)
	first := written.extents[0]
	var scratch []byte
	if err := WriteSummary(first.Segment, first.Summary, &scratch); err != nil {
		t.Fatal(err)
	}
	expected := slices.DeleteFunc(written.blocks, func(block StoredBlock) bool {
		return block.Location.GetSegmentNumber() != first.Segment.Number
	})
	first.Segment.LengthBytes = first.EndOffset
	if actual, isValid := ReadSummary(nil, first.Segment, &scratch); !isValid || !slices.Equal(actual, expected) {
		t.Fatalf("the summary has %d blocks and isValid=%t, expected %d", len(actual), isValid, len(expected))
	}
	first.Segment.Summary.Checksum++
	if _, isValid := ReadSummary(nil, first.Segment, &scratch); isValid {
		t.Fatal("a summary with another checksum is valid")
	}
}

func TestFrameCopiesOnlyMisalignedData(t *testing.T) {
	writer := Writer{Cursor: Cursor{Segment: writeLog(t, nil).extents[0].Segment}}
	memory := vfs.AllocateBuffer(4 * codec.BlockSizeBytes)
	for index := range memory {
		memory[index] = byte(index % 251)
	}
	aligned, misaligned := memory[:codec.BlockSizeBytes], memory[codec.BlockSizeBytes+1:][:2*codec.BlockSizeBytes]
	references := make([]BlockReference, 3)
	runs := []BlockRun{{Data: misaligned, References: references[:2]}, {Data: aligned, References: references[2:]}}
	frame := writer.EncodeCommit(nil, runs, false)
	if len(frame) != 3 || !vfs.IsAligned(frame[1]) || !bytes.Equal(frame[1], misaligned) || &frame[2][0] != &aligned[0] {
		t.Fatalf("the frame has %d buffers, expected a header, an aligned copy of the first run, and the second run itself", len(frame))
	}
	for index, reference := range references {
		if actual, expected := reference.Location.GetOffset(), uint64(index+1)*codec.BlockSizeBytes; actual != expected {
			t.Errorf("block %d has offset=%d, expected %d", index, actual, expected)
		}
	}
}
