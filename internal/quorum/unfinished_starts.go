package quorum

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// etcd and bbolt end the process on damage that checkDatabase does not know, partly in goroutines of their own.
// Until its records are verified, a member therefore has the runtime append each crash to a file. A kill appends nothing.

// maxCrashedStartCount is the count at which a member asks the leader to replace it. Without a leader it starts anyway.
const maxCrashedStartCount = 2

const (
	panicPrefix        = "panic: "
	faultPrefix        = "[signal "
	startFailurePrefix = "start failed: "
)

var (
	// crashPrefixes omit the runtime's dumps for SIGQUIT, SIGABRT and a lack of memory.
	crashPrefixes = []string{panicPrefix, faultPrefix, startFailurePrefix}
	// environmentErrors end a start whose state is intact.
	environmentErrors = []syscall.Errno{
		syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EACCES, syscall.EPERM,
		syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
	}
)

func (d dataDirectory) getCrashLogPath() string {
	return filepath.Join(datadir.ToMemberDir(d.path), "start-crashes")
}

// countCrashedStarts counts the crashes that indicate damage.
func (d dataDirectory) countCrashedStarts() (count int) {
	content, _ := os.ReadFile(d.getCrashLogPath()) // An unreadable file is no evidence.
	previousLine := ""
	for line := range strings.Lines(string(content)) {
		isCauseOfPanic := strings.HasPrefix(previousLine, panicPrefix) && strings.HasPrefix(line, faultPrefix)
		previousLine = line
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(line, prefix) }
		hasError := func(errno syscall.Errno) bool { return strings.Contains(line, errno.Error()) }
		if slices.ContainsFunc(crashPrefixes, hasPrefix) && !isCauseOfPanic && !slices.ContainsFunc(environmentErrors, hasError) {
			count++
		}
	}
	return count
}

// openCrashLog records the crashes of the process until finishStart, if the member starts from an existing log.
func (d dataDirectory) openCrashLog() error {
	if !d.hasLog() {
		return nil
	}
	file, err := os.OpenFile(d.getCrashLogPath(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return debug.SetCrashOutput(file, debug.CrashOptions{})
}

// recordStartFailure records an error that ends the process without a panic. It does nothing after finishStart.
func (d dataDirectory) recordStartFailure(message string) {
	if file, err := os.OpenFile(d.getCrashLogPath(), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		defer file.Close()
		_, _ = fmt.Fprintf(file, "%s%q\n", startFailurePrefix, message) // The caller reports message.
	}
}

func (m *Member) finishStart() {
	_ = debug.SetCrashOutput(nil, debug.CrashOptions{}) // Only the duplication of a file can fail.
	if err := os.RemoveAll(m.directory.getCrashLogPath()); err != nil {
		m.logger.Warn("removing the record of crashed starts failed", "error", err)
	}
}
