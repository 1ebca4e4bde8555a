package quorum

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestCorruptDatabaseIsNotReadAndIsReplaced(t *testing.T) {
	const key = "volume-to-keep"
	stored := string(appendChecksum(schemaPrefix+key, []byte("original value")))
	flipBit := func(pattern string) [2]string {
		return [2]string{pattern, pattern[:1] + string(pattern[1]^2) + pattern[2:]}
	}
	for name, replacement := range map[string][2]string{
		"key prefix": flipBit(schemaPrefix + key), "key": flipBit("/" + key), "value": flipBit("original value"),
		"trailer": {stored, "original" + strings.Repeat("\x00", len(stored)-len("original"))},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t)
			change := Change{Key: schemaPrefix + key, Value: []byte("original value")}
			older := Change{Key: schemaPrefix + "older"}
			for _, put := range []Change{older, change} {
				c.waitUntil("the put commits", func() bool {
					return c.members[0].CommitTransactions(t.Context(), []Transaction{{Changes: []Change{put}}})[0].IsCommitted
				})
			}
			oldID := c.getMemberID(0)
			c.stopMembers(0)
			path := datadir.ToBackendFileName(c.config.Controllers[0].DataDirectory)
			database, err := os.ReadFile(path)
			c.checkError(err)
			c.checkError(os.WriteFile(path, bytes.ReplaceAll(database, []byte(replacement[0]), []byte(replacement[1])), 0o600))
			c.startMembers(false, 0)
			events := c.readSnapshot(0).Events
			if len(events) != 2 || events[0].Key != older.Key || events[1].Key != change.Key || !bytes.Equal(events[1].Value, change.Value) {
				t.Errorf("the snapshot has %+v, expected %+v and %+v", events, older, change)
			}
			if c.getMemberID(0) == oldID {
				t.Errorf("member %x was not replaced", oldID)
			}
		})
	}
}

// replaceStoredText damages the database of a running member.
func (c *testCluster) replaceStoredText(database backend.Backend, intact, damaged string) {
	database.ForceCommit()
	defer database.ForceCommit()
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	values := map[string][]byte{}
	c.checkError(transaction.UnsafeForEach(schema.Key, func(key, value []byte) error {
		values[string(key)] = bytes.ReplaceAll(value, []byte(intact), []byte(damaged))
		return nil
	}))
	for key, value := range values {
		transaction.UnsafePut(schema.Key, []byte(key), value)
	}
}

func TestLeaderThatReadsCorruptRecordIsReplaced(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.putKey(0, "a")
	leaderIndex := c.findLeader()
	leader, oldID := c.members[leaderIndex], c.getMemberID(leaderIndex)
	c.checkKeys(leaderIndex, "a")
	c.replaceStoredText(leader.server.Load().Backend(), schemaPrefix+"a", schemaPrefix+"c")
	c.checkKeys(leaderIndex, "a")
	if c.getMemberID(leaderIndex) == oldID {
		t.Errorf("member %x was not replaced", oldID)
	}
}

func TestEveryFlippedBitOfStoredValueIsHarmless(t *testing.T) {
	key, value := schemaPrefix+"key", strings.Repeat("value", 3)
	member := &Member{logger: slog.New(slog.DiscardHandler)}
	for bitIndex := range 8 * len(appendChecksum(key, []byte(value))) {
		stored := appendChecksum(key, []byte(value))
		stored[bitIndex/8] ^= 1 << (bitIndex % 8)
		// The entry is the oldest, so it could be of the first format.
		entry := &mvccpb.KeyValue{Key: []byte(key), Value: stored}
		if event, err := member.decodeEntry(&runningServer{}, entry, false, math.MaxInt64); err == nil && string(event.Value) != value {
			t.Errorf("bitIndex=%d: the value is %q, expected %q or an error", bitIndex, event.Value, value)
		}
	}
}

func TestValueWithoutTrailerIsReadOnlyBelowTheFirstCheckedRevision(t *testing.T) {
	const firstCheckedRevision = 5
	member := &Member{logger: slog.New(slog.DiscardHandler)}
	for revision, expectedErr := range map[int64]error{
		firstCheckedRevision - 1: nil,
		firstCheckedRevision:     errCorruptDatabase,
		firstCheckedRevision + 1: errCorruptDatabase,
	} {
		server := &runningServer{}
		entry := &mvccpb.KeyValue{Key: []byte(schemaPrefix + "key"), Value: []byte("value"), ModRevision: revision}
		_, err := member.decodeEntry(server, entry, false, firstCheckedRevision)
		if isCorrupt := server.isCorrupt.Load(); !errors.Is(err, expectedErr) || isCorrupt != (expectedErr != nil) {
			t.Errorf("revision=%d: err=%v isCorrupt=%t, expected err=%v", revision, err, isCorrupt, expectedErr)
		}
	}
}
