package e2e_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

const appendInterval = 20 * time.Millisecond

// appendWriter writes extent 0, 1, 2, ... of a volume, one at a time and without a flush, until an error.
// No extent is written twice, so the content of the volume shows exactly which writes survive.
type appendWriter struct {
	cluster           *testCluster
	acknowledgedCount atomic.Int64
	isStopping        atomic.Bool
	done              chan struct{}
	// The remaining fields are valid once done is closed.
	longestPause time.Duration
	// lastSendTime is when the last acknowledged write was sent.
	lastSendTime time.Time
	err          error
}

func buildAppendedExtent(index int64) []byte { return buildExtent(uint64(index) + 1) }

// startAppendWriter returns once some writes are acknowledged. writeData must return when the test ends.
func (c *testCluster) startAppendWriter(writeData func(ctx context.Context, data []byte, offset uint64) error) *appendWriter {
	c.t.Helper()
	w := &appendWriter{cluster: c, done: make(chan struct{})}
	go func() {
		defer close(w.done)
		for index := int64(0); !w.isStopping.Load(); index++ {
			sendTime := time.Now()
			if w.err = writeData(c.t.Context(), buildAppendedExtent(index), uint64(index)*extentBytes); w.err != nil {
				return
			}
			w.longestPause, w.lastSendTime = max(w.longestPause, time.Since(sendTime)), sendTime
			w.acknowledgedCount.Add(1)
			time.Sleep(appendInterval)
		}
	}()
	w.waitForProgress()
	return w
}

// waitForProgress waits until a write that was sent after the call is acknowledged.
func (w *appendWriter) waitForProgress() {
	t := w.cluster.t
	t.Helper()
	expectedCount := w.acknowledgedCount.Load() + 2
	waitUntil(t, "the writer makes progress", func() error {
		select {
		case <-w.done:
			t.Fatalf("the writer has ended after %d writes: %v", w.acknowledgedCount.Load(), w.err)
		default:
		}
		if count := w.acknowledgedCount.Load(); count < expectedCount {
			return fmt.Errorf("%d writes are acknowledged, expected %d", count, expectedCount)
		}
		return nil
	})
}

// waitForEnd returns the error that has ended the writer.
func (w *appendWriter) waitForEnd() error {
	w.cluster.t.Helper()
	select {
	case <-w.done:
	case <-time.After(defaultTimeout):
		w.cluster.t.Fatalf("the writer has not ended after %s", defaultTimeout)
	}
	return w.err
}

// countSurvivingWrites reads the volume at uri once the writer has ended. It checks that the
// volume holds a prefix of the writes, which may include the unanswered one, and returns its length.
func (w *appendWriter) countSurvivingWrites(uri string) (survivingCount int64) {
	t := w.cluster.t
	t.Helper()
	connection, data := w.cluster.dialExport(uri), make([]byte, extentBytes)
	for index := range w.acknowledgedCount.Load() + 1 {
		requireSuccess(t, connection.ReadData(t.Context(), data, uint64(index)*extentBytes))
		if index == survivingCount && bytes.Equal(data, buildAppendedExtent(index)) {
			survivingCount++
		} else if !bytes.Equal(data, buildExtent(0)) {
			t.Fatalf("%s: extent %d is not zero, although the prefix has only %d extents", uri, index, survivingCount)
		}
	}
	return survivingCount
}

// stopAndCheckLossless checks that the writer had no error, and that uri holds each of its writes.
func (w *appendWriter) stopAndCheckLossless(uri string) {
	w.cluster.t.Helper()
	w.waitForProgress()
	w.isStopping.Store(true)
	requireSuccess(w.cluster.t, w.waitForEnd())
	w.checkLossless(uri)
}

func (w *appendWriter) checkLossless(uri string) {
	t := w.cluster.t
	t.Helper()
	if survivingCount := w.countSurvivingWrites(uri); survivingCount != w.acknowledgedCount.Load() {
		t.Errorf("%s holds %d writes, expected %d", uri, survivingCount, w.acknowledgedCount.Load())
	}
}

// attachment is a running `epochvol attach --json`.
type attachment struct {
	cluster    *testCluster
	command    *exec.Cmd
	stdoutPipe io.Closer
	stdout     *bufio.Reader
	// stderr is valid once the process has exited.
	stderr *bytes.Buffer
	uri    string
}

// createAttachment creates the volume `attached` in east, and attaches it.
func (c *testCluster) createAttachment(volumeFlags ...string) *attachment {
	c.t.Helper()
	c.createVolume("attached", "1GiB", "east", append([]string{"--standby", "west"}, volumeFlags...)...)
	return c.startAttachment("attached")
}

// startAttachment starts `epochvol attach`, which is killed when the test ends.
func (c *testCluster) startAttachment(name string, flags ...string) *attachment {
	c.t.Helper()
	return c.startAttachmentAs("", name, flags...)
}

func (c *testCluster) startAttachmentAs(identity, name string, flags ...string) *attachment {
	c.t.Helper()
	arguments := []string{"attach", name, "--config", c.configPath, "--listen", "127.0.0.1:0", "--json"}
	command := exec.CommandContext(c.t.Context(), c.getBinaryPath(), append(arguments, flags...)...)
	command.Env = append(command.Environ(), "EPOCHVOL_IDENTITY="+identity)
	var stderr bytes.Buffer
	command.Stderr = io.MultiWriter(c.t.Output(), &stderr)
	stdout, err := command.StdoutPipe()
	requireSuccess(c.t, err)
	requireSuccess(c.t, command.Start())
	c.t.Cleanup(func() {
		_ = command.Wait() // It reports the kill, or that the test has already waited.
		if crash := crashPattern.Find(stderr.Bytes()); crash != nil {
			c.t.Errorf("attach: %s", crash)
		}
	})
	a := &attachment{cluster: c, command: command, stdoutPipe: stdout, stdout: bufio.NewReader(stdout), stderr: &stderr}
	a.uri = decodeJSON[struct{ URI string }](c.t, a.readLine()).URI
	return a
}

// detachAndCheckLossless reads the volume `attached` through the attachment, and then at its listed URI.
func (a *attachment) detachAndCheckLossless(writer *appendWriter) {
	a.cluster.t.Helper()
	writer.stopAndCheckLossless(a.uri)
	a.sendSignal(syscall.SIGTERM)
	a.waitForExit().requireOutput(a.cluster.t)
	writer.checkLossless(a.cluster.getURI("attached"))
}

func (a *attachment) readLine() string {
	a.cluster.t.Helper()
	timer := time.AfterFunc(defaultTimeout, func() { _ = a.command.Process.Kill() })
	defer timer.Stop()
	line, err := a.stdout.ReadString('\n')
	if err != nil {
		a.cluster.t.Fatalf("read a line from attach: %v", err)
	}
	return line
}

// startWriter starts an appendWriter on one connection to the attachment.
func (a *attachment) startWriter() *appendWriter {
	a.cluster.t.Helper()
	return a.cluster.startAppendWriter(a.cluster.dialExport(a.uri).WriteData)
}
