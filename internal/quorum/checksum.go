package quorum

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/wire"
)

// etcd's database has no checksums, and nodes delete a group whose record is missing. A stored value therefore ends
// with crc32(4, little-endian, IEEE, of the key and the value) and checksumMagic. A value without both is accepted unchecked.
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
	length := len(stored) - trailerBytes
	if length < 0 {
		return stored, true
	}
	if binary.LittleEndian.Uint32(stored[length:]) == computeChecksum(key, stored[:length]) {
		return stored[:length], true
	}
	return stored, string(stored[length+crc32.Size:]) != checksumMagic
}

// decodeEntry marks server as corrupt if entry fails its checksum.
func (m *Member) decodeEntry(server *runningServer, entry *mvccpb.KeyValue, isDelete bool) (Event, error) {
	key := string(entry.Key)
	value, isValid := removeChecksum(key, entry.Value)
	if !isValid {
		server.isCorrupt.Store(true)
		m.logger.Error("a record fails its checksum; this member stops leading, and asks to be replaced", "key", key, "revision", entry.ModRevision)
		return Event{}, errCorruptDatabase
	}
	return Event{Change: Change{Key: key, Value: value, IsDelete: isDelete}, Revision: entry.ModRevision}, nil
}

// requestReplacement takes one step towards replacing a corrupt member. It votes until then, since its log is intact.
func (m *Member) requestReplacement(ctx context.Context, server *runningServer) {
	transferLeadership(server, m.getHealthyVoters(server))
	leader := m.options.Peers[m.GetLeaderName()]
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
