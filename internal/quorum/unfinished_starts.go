package quorum

import (
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// etcd and bbolt end the process on damage that checkDatabase does not know, partly in goroutines of their own.
// A member therefore counts the starts that end the process before its records are verified. The count is the size of a file.

// maxUnfinishedStartCount is the count at which a member asks the leader to replace it.
// Without a leader it starts anyway, since signals may have ended those starts.
const maxUnfinishedStartCount = 2

func (d dataDirectory) getUnfinishedStartsPath() string {
	return filepath.Join(datadir.ToMemberDir(d.path), "unfinished-starts")
}

func (d dataDirectory) countUnfinishedStarts() int64 {
	info, err := os.Stat(d.getUnfinishedStartsPath())
	if err != nil {
		return 0
	}
	return info.Size()
}

// addUnfinishedStart counts only a start from an existing log.
func (d dataDirectory) addUnfinishedStart() error {
	if !d.hasLog() {
		return nil
	}
	return os.WriteFile(d.getUnfinishedStartsPath(), make([]byte, d.countUnfinishedStarts()+1), 0o600)
}

func (m *Member) finishStart() {
	if err := os.RemoveAll(m.directory.getUnfinishedStartsPath()); err != nil {
		m.logger.Warn("resetting the count of unfinished starts failed", "error", err)
	}
}
