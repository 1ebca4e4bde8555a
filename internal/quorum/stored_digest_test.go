package quorum

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// checkCommittedDigest checks the state of the database that a crash of the member would leave.
func (c *testCluster) checkCommittedDigest(index int) {
	c.Helper()
	snapshot := c.members[index].server.Load().Backend().Snapshot()
	defer snapshot.Close()
	var content bytes.Buffer
	_, err := snapshot.WriteTo(&content)
	c.checkError(err)
	path := filepath.Join(c.TempDir(), "db")
	c.checkError(os.WriteFile(path, content.Bytes(), 0o600))
	summary, err := scanDatabase(path)
	c.checkError(err)
	if decodeStoredDigest(summary.storedDigest, summary.appliedIndex) == nil {
		c.Fatalf("member %d has no digest for its applied index %d", index, summary.appliedIndex)
	}
}

func TestStoredDigestFollowsDeletionsCompactionAndDefragmentation(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 30 {
		var changes []Change
		for _, index := range random.Perm(20)[:5] {
			changes = append(changes, Change{Key: fmt.Sprint(schemaPrefix, index), IsDelete: random.IntN(2) == 0})
		}
		c.waitUntil("the changes commit", func() bool {
			return c.members[0].CommitTransactions(t.Context(), []Transaction{{Changes: changes}})[0].IsCommitted
		})
		switch server := c.members[0].server.Load(); round % 10 {
		case 3, 6:
			revision := server.KV().Rev()
			c.waitUntil("the history is compacted", func() bool {
				_, _ = server.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: revision, Physical: true})
				return server.KV().FirstRev() == revision
			})
		case 8:
			c.checkError(server.Defragment())
		}
		c.checkCommittedDigest(0)
	}
}

func TestStoredDigestContinuesAfterRaftSnapshot(t *testing.T) {
	t.Parallel()
	c, _ := startClusterWithLaggingVoter(t)
	c.startMembers(false, 0, 2)
	c.checkKeyCount(2)
	c.putKey(2, "key-50")
	c.checkCommittedDigest(2)
}

func TestDigestThatEarlierReleaseDidNotUpdateIsIgnored(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	path := c.storeKeysAndStop()
	c.removeEntry(path, "key-50")
	c.updateDatabase(path, func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(schema.Meta.Name())
		appliedIndex := binary.BigEndian.Uint64(bucket.Get(schema.MetaConsistentIndexKeyName))
		return bucket.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, appliedIndex+1))
	})
	if _, err := scanDatabase(path); err != nil {
		t.Errorf("scanDatabase returns %v, expected no error", err)
	}
}

// A snapshot from the leader is opened without checkDatabase.
func TestDamagedSnapshotIsReportedAndStaysDetectable(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	path := c.storeKeysAndStop()
	c.removeEntry(path, "key-50")
	var reportedErrors []error
	options := backend.DefaultBackendConfig(zap.NewNop())
	writer := &digestWriter{
		ConsistentIndexer: cindex.NewConsistentIndex(nil),
		reportCorruption:  func(err error) { reportedErrors = append(reportedErrors, err) },
	}
	options.Path, options.Hooks = path, backend.NewHooks(writer.UnsafeSave)
	database := backend.New(options)
	database.ForceCommit()
	c.checkError(database.Close())
	_, err := scanDatabase(path)
	if len(reportedErrors) != 1 || err == nil {
		t.Errorf("the writer reports %v and scanDatabase returns %v, expected one error from each", reportedErrors, err)
	}
}
