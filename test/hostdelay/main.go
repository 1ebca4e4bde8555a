// Command hostdelay runs a program as if its host were some distance from a local cluster. The
// program gets a network namespace in which each listed loopback address is a relay to the real one.
// It needs root, but no queueing discipline of the kernel.
//
// Usage: hostdelay ROUND_TRIP ADDRESS[,ADDRESS...] PROGRAM [ARGUMENT...]
package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const maxQueuedChunkCount, maxChunkBytes = 1024, 64 << 10

func main() {
	if err := runProgram(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "hostdelay:", err)
		os.Exit(1)
	}
}

func runProgram(arguments []string) error {
	if len(arguments) < 3 {
		return errors.New("usage: hostdelay ROUND_TRIP ADDRESS[,ADDRESS...] PROGRAM [ARGUMENT...]")
	}
	roundTrip, err := time.ParseDuration(arguments[0])
	if err != nil {
		return err
	}
	// Only this thread enters the namespace, so the other goroutines dial the cluster.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	if err := exec.Command("ip", "link", "set", "lo", "up").Run(); err != nil {
		return fmt.Errorf("enable the loopback interface: %w", err)
	}
	for address := range strings.SplitSeq(arguments[1], ",") {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		go relayConnections(listener, roundTrip)
	}
	program := exec.Command(arguments[2], arguments[3:]...)
	program.Stdout, program.Stderr = os.Stdout, os.Stderr
	program.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	return program.Run()
}

func relayConnections(listener net.Listener, roundTrip time.Duration) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			server, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				return
			}
			go copyWithDelay(server, client, roundTrip)
			_, _ = io.Copy(client, server)
		}()
	}
}

// copyWithDelay closes destination once source has ended.
func copyWithDelay(destination net.Conn, source io.Reader, delay time.Duration) {
	type chunk struct {
		dueTime time.Time
		data    []byte
	}
	chunks := make(chan chunk, maxQueuedChunkCount)
	defer close(chunks)
	go func() {
		defer destination.Close()
		for next := range chunks {
			// An idle runtime's timers have a resolution of 1 ms.
			for time.Now().Before(next.dueTime) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(next.dueTime)))), nil)
			}
			_, _ = destination.Write(next.data) // The reader of the replies sees the failure.
		}
	}()
	for buffer := make([]byte, maxChunkBytes); ; {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{time.Now().Add(delay), slices.Clone(buffer[:byteCount])}
	}
}
