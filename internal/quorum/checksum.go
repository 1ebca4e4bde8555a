package quorum

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/wire"
)

// etcd's database has no checksums, and nodes stop serving a group whose record is missing. A stored value therefore ends
// with crc32(4, little-endian, IEEE, of the key and the value) and checksumMagic. The first format had no such trailer.
// A damaged trailer looks like none, so a value without one is accepted only if it is older than every value that has one.
const (
	checksumMagic         = "\xc5\x9a\xe3\xb7"
	trailerBytes          = crc32.Size + len(checksumMagic)
	replacementRetryDelay = time.Second
)

var errCorruptDatabase = errors.New("the member's database is corrupt")

func computeChecksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, value)
}

func appendChecksum(key string, value []byte) []byte {
	return slices.Concat(value, binary.LittleEndian.AppendUint32(nil, computeChecksum(key, value)), []byte(checksumMagic))
}

func removeChecksum(key string, stored []byte) (value []byte, isValid bool) {
	if length := len(stored) - trailerBytes; length >= 0 && binary.LittleEndian.Uint32(stored[length:]) == computeChecksum(key, stored[:length]) {
		return stored[:length], true
	}
	return stored, false
}

// findFirstCheckedRevision returns the lowest revision of an entry with a valid checksum, or math.MaxInt64.
func findFirstCheckedRevision(entries []*mvccpb.KeyValue) int64 {
	revision := int64(math.MaxInt64)
	for _, entry := range entries {
		if entry.ModRevision >= revision {
			continue
		}
		if _, isValid := removeChecksum(string(entry.Key), entry.Value); isValid {
			revision = entry.ModRevision
		}
	}
	return revision
}

// decodeEntry marks server as corrupt if entry fails its checksum, or has none and is not below firstCheckedRevision.
func (m *Member) decodeEntry(server *runningServer, entry *mvccpb.KeyValue, isDelete bool, firstCheckedRevision int64) (Event, error) {
	key := string(entry.Key)
	value, isValid := removeChecksum(key, entry.Value)
	isFirstFormat := entry.ModRevision < firstCheckedRevision && !bytes.HasSuffix(entry.Value, []byte(checksumMagic))
	if !isValid && !isFirstFormat && !isDelete {
		server.isCorrupt.Store(true)
		m.logger.Error("a record fails its checksum; this member stops leading, and asks to be replaced", "key", key, "revision", entry.ModRevision)
		return Event{}, errCorruptDatabase
	}
	return Event{Change: Change{Key: key, Value: value, IsDelete: isDelete}, Revision: entry.ModRevision}, nil
}

// requestReplacement takes one step towards replacing a corrupt member. It votes until then, since its log is intact.
func (m *Member) requestReplacement(ctx context.Context, server *runningServer) {
	transferLeadership(server, m.getHealthyVoters(server))
	leader := m.peers[m.GetLeaderName()]
	if leader == nil {
		return
	}
	callContext, cancel := context.WithTimeout(ctx, membershipTimeout+peerPollTimeout)
	defer cancel()
	if _, err := leader.ReplaceMember(callContext, &wire.ReplaceMemberRequest{Name: m.options.Name, ListedMemberId: uint64(server.MemberID())}); err != nil {
		m.logger.Warn("the leader has not replaced this corrupt member; retrying", "error", err)
		clock.SleepFor(ctx, replacementRetryDelay)
	}
}
