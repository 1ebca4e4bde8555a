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

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

const (
	storedKeyCount = 100

	// A bbolt page starts with id(8) flags(2) count(2) overflow(4).
	pageCountOffset    = 10
	pageOverflowOffset = 12
)

// damageKeyPages stores keys, stops member 0, and calls damagePage on each page of its database that has key.
func (c *testCluster) damageKeyPages(key string, damagePage func(page []byte)) {
	for index := range storedKeyCount {
		c.putKey(0, fmt.Sprintf("key-%02d", index))
	}
	c.stopMembers(0)
	path := datadir.ToBackendFileName(c.config.Controllers[0].DataDirectory)
	content, err := os.ReadFile(path)
	c.checkError(err)
	for page := range slices.Chunk(content, os.Getpagesize()) {
		if bytes.Contains(page, []byte(key)) {
			damagePage(page)
		}
	}
	c.checkError(os.WriteFile(path, content, 0o600))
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
			c.damageKeyPages(key, hideLastElement)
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
	c.damageKeyPages("key-50", hideLastElement)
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
	c.damageKeyPages("key-50", func(page []byte) { binary.NativeEndian.PutUint32(page[pageOverflowOffset:], 64) })
	if _, err := directory.checkDatabase(0); !errors.Is(err, errCorruptDatabase) {
		t.Errorf("checkDatabase returns %v, expected %v", err, errCorruptDatabase)
	}
}
