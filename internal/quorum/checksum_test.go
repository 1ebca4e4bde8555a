package quorum

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestCorruptDatabaseIsNotReadAndIsReplaced(t *testing.T) {
	const key = "volume-to-keep"
	for name, pattern := range map[string]string{"key prefix": schemaPrefix + key, "key": "/" + key, "value": "original value"} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t)
			change := Change{Key: schemaPrefix + key, Value: []byte("original value")}
			c.waitUntil("the put commits", func() bool {
				return c.members[0].CommitTransactions(t.Context(), []Transaction{{Changes: []Change{change}}})[0].IsCommitted
			})
			oldID := c.getMemberID(0)
			c.stopMembers(0)
			path := datadir.ToBackendFileName(c.config.Controllers[0].DataDirectory)
			database, err := os.ReadFile(path)
			c.checkError(err)
			flipped := []byte(pattern)
			flipped[1] ^= 2
			c.checkError(os.WriteFile(path, bytes.ReplaceAll(database, []byte(pattern), flipped), 0o600))
			c.startMembers(false, 0)
			c.waitUntilReady(0)
			// Only a leader reads the records.
			c.waitUntil("the corrupt member is the leader", func() bool {
				transferLeadership(c.members[c.findLeader()].server.Load(), []uint64{oldID})
				return c.findLeader() == 0
			})

			events := c.readSnapshot(0).Events
			if len(events) != 1 || events[0].Key != change.Key || !bytes.Equal(events[0].Value, change.Value) {
				t.Errorf("the snapshot has %+v, expected %+v", events, change)
			}
			if c.getMemberID(0) == oldID {
				t.Errorf("member %x was not replaced", oldID)
			}
		})
	}
}

func TestEveryFlippedBitOfStoredValueIsHarmless(t *testing.T) {
	key, value := schemaPrefix+"key", strings.Repeat("value", 3)
	for bitIndex := range 8 * len(appendChecksum(key, []byte(value))) {
		stored := appendChecksum(key, []byte(value))
		stored[bitIndex/8] ^= 1 << (bitIndex % 8)
		if actual, isValid := removeChecksum(key, stored); isValid && string(actual) != value {
			t.Errorf("bitIndex=%d: the value is %q, expected %q or an error", bitIndex, actual, value)
		}
	}
}
