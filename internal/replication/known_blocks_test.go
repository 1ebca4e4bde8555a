package replication

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

type sessionWithPages struct {
	Session
	pages [][]byte
}

func (s sessionWithPages) ListUndeliveredPages() [][]byte { return s.pages }

// restoreReply sends a record of four blocks, of which the reader has two. It applies changeReply on the way.
func restoreReply(t *testing.T, changeReply func(*wire.OmittedBlocks)) (sent []byte, received *Message, err error) {
	record := &store.Record{Sequence: 1, Epoch: 1, Kind: store.KindWrite, Volume: 1, Length: 4 * store.BlockSizeBytes}
	record.Data = make([]byte, record.Length)
	_, _ = rand.Read(record.Data)
	record.Checksums = store.ComputeBlockChecksums(record.Data)
	blocks := slices.Collect(slices.Chunk(record.Data, store.BlockSizeBytes))
	var reader knownBlocks
	reader.addBlocks(sessionWithPages{pages: [][]byte{blocks[2], blocks[0]}}, 0)
	var source linkBlocks
	source.addReaderDigests(reader.digests, 0)

	var records batch
	records.appendFragment(createFirstFragment(record), record.Data, nil)
	reply := &wire.SourceReply{Records: &records.header}
	payload := source.omitKnownBlocks(reply, records.payload)
	if actual := slices.Concat(payload.Slices...); !bytes.Equal(actual, slices.Concat(blocks[1], blocks[3])) {
		t.Fatalf("the payload has %d bytes, expected blocks 1 and 3", len(actual))
	}
	changeReply(reply.OmittedBlocks)
	encoded := encodeMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_SourceReply{SourceReply: reply}}, payload)
	if received, err = DecodeMessage(pool.CopyToBuffer(slices.Concat(encoded.Slices...))); err != nil {
		t.Fatal(err)
	}
	return record.Data, received, reader.restoreOmittedBlocks(received)
}

func TestReaderRestoresTheBlocksThatAReplyOmits(t *testing.T) {
	sent, received, err := restoreReply(t, func(*wire.OmittedBlocks) {})
	if err != nil {
		t.Fatal(err)
	}
	if records := decodeSourceReply(received).DecodedRecords; len(records) != 1 || !bytes.Equal(records[0].Data, sent) {
		t.Errorf("the reply has %d records, expected one with the sent data", len(records))
	}
}

func TestReaderRefusesInvalidOmittedBlocks(t *testing.T) {
	for name, changeReply := range map[string]func(*wire.OmittedBlocks){
		"unknown digest":     func(omitted *wire.OmittedBlocks) { omitted.Digests[0]++ },
		"missing digest":     func(omitted *wire.OmittedBlocks) { omitted.Digests = omitted.Digests[1:] },
		"descending indexes": func(omitted *wire.OmittedBlocks) { omitted.Indexes = []uint32{2, 0} },
		"index too high":     func(omitted *wire.OmittedBlocks) { omitted.Indexes[1] = 4 },
		"wrong index":        func(omitted *wire.OmittedBlocks) { omitted.Indexes[1] = 1 },
	} {
		if _, _, err := restoreReply(t, changeReply); err == nil {
			t.Errorf("%s: restoreOmittedBlocks returned no error", name)
		}
	}
}
