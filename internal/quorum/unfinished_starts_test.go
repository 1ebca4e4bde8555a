package quorum

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"go.uber.org/zap"
)

func TestOnlyCrashThatIndicatesDamageIsCounted(t *testing.T) {
	c, directory := &testCluster{T: t}, dataDirectory{path: t.TempDir()}
	c.checkError(os.Mkdir(filepath.Dir(directory.getCrashLogPath()), 0o700))
	formatPanic := func(cause error) (output string) {
		defer func() { output = fmt.Sprint("panic: ", recover()) }()
		newEtcdLogger(slog.New(slog.DiscardHandler), directory, nil).Panic("failed to open database", zap.Error(cause))
		return ""
	}
	for output, expected := range map[string]int{
		"":                                     0,
		"SIGABRT: abort":                       0,
		"fatal error: runtime: out of memory":  0,
		formatPanic(syscall.ENOSPC):            0,
		formatPanic(io.ErrUnexpectedEOF):       1,
		"[signal SIGBUS: bus error]":           1,
		"panic: nil pointer\n[signal SIGSEGV]": 1,
	} {
		c.checkError(os.WriteFile(directory.getCrashLogPath(), []byte(output+"\n"), 0o600))
		directory.recordStartFailure(syscall.EROFS.Error())
		directory.recordStartFailure("snap: crc mismatch")
		if actual := directory.countCrashedStarts(); actual != expected+1 {
			t.Errorf("%q and one failure count as %d crashes, expected %d", output, actual, expected+1)
		}
	}
}
