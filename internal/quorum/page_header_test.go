package quorum

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

const (
	storedKeyCount = 100

	// A bbolt page starts with id(8) flags(2) count(2) overflow(4).
	pageFlagsOffset    = 8
	pageCountOffset    = 10
	pageOverflowOffset = 12
)

// storeKeysAndStop stops member 0, and returns the path of its database.
func (c *testCluster) storeKeysAndStop() string {
	for index := range storedKeyCount {
		c.putKey(0, fmt.Sprintf("key-%02d", index))
	}
	c.stopMembers(0)
	return datadir.ToBackendFileName(c.config.Controllers[0].DataDirectory)
}

// damageKeyPages calls damagePage on each page of the database at path that has key.
func (c *testCluster) damageKeyPages(path, key string, damagePage func(page []byte)) {
	content, err := os.ReadFile(path)
	c.checkError(err)
	for page := range slices.Chunk(content, os.Getpagesize()) {
		if bytes.Contains(page, []byte(key)) {
			damagePage(page)
		}
	}
	c.checkError(os.WriteFile(path, content, 0o600))
}

// removeEntry removes key from the database at path. The pages stay valid, as after a lost write of the disk.
func (c *testCluster) removeEntry(path, key string) {
	c.updateDatabase(path, func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket([]byte("key")).Cursor()
		for _, value := cursor.First(); value != nil; _, value = cursor.Next() {
			if bytes.Contains(value, []byte(key)) {
				return cursor.Delete()
			}
		}
		return fmt.Errorf("no entry has the key %s", key)
	})
}

// removeEntryAndDigest leaves a database like a damaged one of an earlier release, which only a comparison detects.
func (c *testCluster) removeEntryAndDigest(path, key string) {
	c.removeEntry(path, key)
	c.updateDatabase(path, func(transaction *bbolt.Tx) error { return transaction.Bucket([]byte("meta")).Delete(storedDigestKey) })
}

func (c *testCluster) updateDatabase(path string, update func(*bbolt.Tx) error) {
	database, err := bbolt.Open(path, 0o600, nil)
	c.checkError(err)
	defer database.Close()
	c.checkError(database.Update(update))
}

func hideLastElement(page []byte) {
	field := page[pageCountOffset:]
	binary.NativeEndian.PutUint16(field, binary.NativeEndian.Uint16(field)-1)
}

func TestMemberWithMissingDatabaseEntriesIsReplaced(t *testing.T) {
	t.Parallel()
	// Without its last revision, a database equals the others' at the revision before.
	for name, key := range map[string]string{"earlier_revision": "key-50", "last_revision": "key-99"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t)
			intactIDs := [2]uint64{c.getMemberID(1), c.getMemberID(2)}
			c.removeEntryAndDigest(c.storeKeysAndStop(), key)
			c.startMembers(false, 0)
			c.checkKeyCount(0)
			if actualIDs := [2]uint64{c.getMemberID(1), c.getMemberID(2)}; actualIDs != intactIDs {
				t.Errorf("the intact members have the IDs %x, expected %x", actualIDs, intactIDs)
			}
		})
	}
}

func (c *testCluster) checkKeyCount(index int) {
	c.Helper()
	if keyCount := len(c.readSnapshot(index).Events); keyCount != storedKeyCount {
		c.Fatalf("member %d returns %d keys, expected %d", index, keyCount, storedKeyCount)
	}
}

func TestThirdMemberDecidesWhichDatabaseIsDamaged(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	intactID := c.getMemberID(1)
	c.removeEntryAndDigest(c.storeKeysAndStop(), "key-50")
	c.stopMembers(1, 2)
	c.startMembers(false, 0, 1)
	c.findLeader()
	ctx, cancel := context.WithTimeout(t.Context(), 2*comparisonRetryDelay)
	defer cancel()
	c.members[0].WatchRecords(ctx, func(update Update) { t.Errorf("the damaged member returns %d keys", len(update.Events)) })
	c.startMembers(false, 2)
	c.checkKeyCount(0)
	c.checkKeyCount(1)
	if actualID := c.getMemberID(1); actualID != intactID {
		t.Errorf("the intact member has the ID %x, expected %x", actualID, intactID)
	}
}

func TestDatabaseWithOverlappingPagesIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	directory := c.members[0].directory
	c.damageKeyPages(c.storeKeysAndStop(), "key-50", func(page []byte) { binary.NativeEndian.PutUint32(page[pageOverflowOffset:], 64) })
	if _, err := directory.checkDatabase(0); !errors.Is(err, errCorruptDatabase) {
		t.Errorf("checkDatabase returns %v, expected %v", err, errCorruptDatabase)
	}
}

func TestDatabaseWithWrongElementCountIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	directory := c.members[0].directory
	path := c.storeKeysAndStop()
	intact, err := os.ReadFile(path)
	c.checkError(err)
	_, err = directory.checkDatabase(0)
	c.checkError(err)
	for name, damageDatabase := range map[string]func(){
		"leaf": func() { c.damageKeyPages(path, "key-50", hideLastElement) },
		"empty_leaf": func() {
			c.damageKeyPages(path, "key-50", func(page []byte) { clear(page[pageCountOffset:pageOverflowOffset]) })
		},
		"branch": func() {
			c.damageKeyPages(path, "", func(page []byte) {
				if binary.NativeEndian.Uint16(page[pageFlagsOffset:]) == branchPageFlag {
					hideLastElement(page)
				}
			})
		},
		"inline_bucket": func() {
			const prefix = "members\x00" // The root page ID of an inline bucket is 0.
			c.damageKeyPages(path, prefix, func(page []byte) {
				hideLastElement(page[bytes.Index(page, []byte(prefix))+len("members")+bucketHeaderBytes:])
			})
		},
	} {
		c.checkError(os.WriteFile(path, intact, 0o600))
		damageDatabase()
		if _, err := directory.checkDatabase(0); !errors.Is(err, errCorruptDatabase) {
			t.Errorf("%s: checkDatabase returns %v, expected %v", name, err, errCorruptDatabase)
		}
	}
}
