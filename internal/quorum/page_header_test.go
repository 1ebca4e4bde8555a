package quorum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/epochvol/epochvol/test/knownissue"
)

const (
	pageHeaderIssue = "A damaged page header in a controller's database goes unnoticed"
	storedKeyCount  = 100

	// A bbolt page starts with id(8) flags(2) count(2) overflow(4).
	pageCountOffset    = 10
	pageOverflowOffset = 12
)

// damageKeyPages stores keys, stops member 0, and calls damagePage on each page of its database that has the key "key-50".
func (c *testCluster) damageKeyPages(damagePage func(page []byte)) {
	for index := range storedKeyCount {
		c.putKey(0, fmt.Sprintf("key-%02d", index))
	}
	c.stopMembers(0)
	path := datadir.ToBackendFileName(c.config.Controllers[0].DataDirectory)
	content, err := os.ReadFile(path)
	c.checkError(err)
	for page := range slices.Chunk(content, os.Getpagesize()) {
		if bytes.Contains(page, []byte("key-50")) {
			damagePage(page)
		}
	}
	c.checkError(os.WriteFile(path, content, 0o600))
}

func TestMemberWithMissingDatabaseEntriesIsReplaced(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.damageKeyPages(func(page []byte) {
		field := page[pageCountOffset:]
		binary.NativeEndian.PutUint16(field, binary.NativeEndian.Uint16(field)-1)
	})
	c.startMembers(false, 0)
	c.waitUntilReady(0)
	var err error
	if keyCount := len(c.readSnapshot(0).Events); keyCount != storedKeyCount {
		err = fmt.Errorf("member 0 is ready with %d keys, expected %d", keyCount, storedKeyCount)
	}
	knownissue.ExpectFailure(t, pageHeaderIssue, err)
}

func TestDatabaseWithOverlappingPagesIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	directory := c.members[0].directory
	c.damageKeyPages(func(page []byte) { binary.NativeEndian.PutUint32(page[pageOverflowOffset:], 64) })
	var err error
	// Starting the member would panic the test's process.
	if _, checkErr := directory.checkDatabase(0); checkErr == nil {
		err = errors.New("checkDatabase accepts a page that overlaps the following ones")
	}
	knownissue.ExpectFailure(t, pageHeaderIssue, err)
}
