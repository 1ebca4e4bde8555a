package replication

import (
	"bytes"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestDecodeMessageValidatesRecords(t *testing.T) {
	block := bytes.Repeat([]byte{7}, store.BlockSizeBytes)
	for name, test := range map[string]struct {
		changeFragment                 func(*wire.Fragment)
		data                           []byte
		isValidInBatch, isValidInReply bool
	}{
		"whole record":            {func(*wire.Fragment) {}, block, true, true},
		"start of a record":       {func(*wire.Fragment) {}, block[:512], true, false},
		"continuation":            {func(f *wire.Fragment) { f.Sequence = 0 }, block, true, false},
		"kind 0":                  {func(f *wire.Fragment) { f.Kind = 0 }, block, false, false},
		"kind above 8 bits":       {func(f *wire.Fragment) { f.Kind += 1 << 8 }, block, false, false},
		"volume ID above 32 bits": {func(f *wire.Fragment) { f.VolumeID += 1 << 32 }, block, false, false},
		"too few checksums":       {func(f *wire.Fragment) { f.Length *= 2 }, block, false, false},
		"wrong checksum":          {func(f *wire.Fragment) { f.Checksums[0]++ }, block, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			fragment := createFirstFragment(&store.Record{
				Sequence: 1, Epoch: 1, Kind: store.KindWrite, Volume: 1, Length: store.BlockSizeBytes, Checksums: store.ComputeBlockChecksums(block),
			})
			test.changeFragment(&fragment)
			var b batch
			b.appendFragment(fragment, test.data, nil)
			for header, isValid := range map[*wire.PeerMessage]bool{
				{Kind: &wire.PeerMessage_LogBatch{LogBatch: &b.header}}:                                   test.isValidInBatch,
				{Kind: &wire.PeerMessage_SourceReply{SourceReply: &wire.SourceReply{Records: &b.header}}}: test.isValidInReply,
			} {
				encoded := slices.Concat(encodeMessage(header, nil).Slices[0], test.data)
				message, err := DecodeMessage(pool.CopyToBuffer(encoded))
				if (err == nil) != isValid {
					t.Fatalf("%T: error=%v, expected isValid=%t", header.Kind, err, isValid)
				}
				// The receiver charges the payload's length to its turn on a throttled store.
				if isValid && (!bytes.Equal(message.fragments[0].record.Data, test.data) || len(message.payload) != len(test.data)) {
					t.Fatalf("%T: dataBytes=%d payloadBytes=%d, expected %d", header.Kind, len(message.fragments[0].record.Data), len(message.payload), len(test.data))
				}
			}
		})
	}
}
