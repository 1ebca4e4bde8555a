package quorum

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestMemberWithADamagedDatabaseIsReplaced(t *testing.T) {
	t.Parallel()
	pageBytes := os.Getpagesize()
	for name, damageContent := range map[string]func([]byte) []byte{
		"zeroed_page": func(content []byte) []byte {
			for offset := 0; offset < len(content); offset += pageBytes {
				if page := content[offset : offset+pageBytes]; bytes.Contains(page, []byte("key-50")) {
					clear(page)
				}
			}
			return content
		},
		"zeroed_header": func(content []byte) []byte { return append(make([]byte, 2*pageBytes), content[2*pageBytes:]...) },
		"truncated":     func(content []byte) []byte { return content[:4*pageBytes] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t)
			var keys []string
			for index := range 100 {
				keys = append(keys, fmt.Sprintf("key-%02d", index))
				c.putKey(0, keys[index])
			}
			c.stopMembers(0)
			path := datadir.ToBackendFileName(c.config.Controllers[0].DataDirectory)
			content, err := os.ReadFile(path)
			c.checkError(err)
			c.checkError(os.WriteFile(path, damageContent(content), 0o600))
			c.startMembers(false, 0)
			c.waitUntilReady(0)
			c.checkKeys(0, keys...)
		})
	}
}

func TestAbsentDatabaseNeedsACompleteLog(t *testing.T) {
	directory := dataDirectory{path: t.TempDir()}
	for snapshotIndex, isUsable := range map[uint64]bool{0: true, retainedEntryCount: false} {
		if _, err := directory.checkDatabase(snapshotIndex); (err == nil) != isUsable {
			t.Errorf("snapshotIndex=%d: the error is %v, expected isUsable=%t", snapshotIndex, err, isUsable)
		}
	}
}
