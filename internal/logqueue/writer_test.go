package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
)

func TestBlockedTargetDropsAndCountsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excessCount = 1024, 7
		reader, target := io.Pipe()
		var writer *Writer
		writer = NewWriter(target, func(lineCount int) { _, _ = fmt.Fprintln(writer, "dropped", lineCount) })
		var expected bytes.Buffer
		_, _ = fmt.Fprintln(io.MultiWriter(writer, &expected), "first")
		synctest.Wait()
		for index := range maxQueuedBytes / lineBytes {
			_, _ = fmt.Fprintf(io.MultiWriter(writer, &expected), "%*d\n", lineBytes-1, index)
		}
		for range excessCount {
			_, _ = fmt.Fprintln(writer, "excess")
		}
		fmt.Fprintln(&expected, "dropped", excessCount)
		writer.FlushQueue() // This returns although nothing reads.

		go func() {
			writer.FlushQueue()
			_ = target.Close()
		}()
		if actual, _ := io.ReadAll(reader); !bytes.Equal(actual, expected.Bytes()) {
			t.Errorf("the log has %d bytes and ends with %q, expected %d bytes",
				len(actual), actual[max(0, len(actual)-30):], expected.Len())
		}
	})
}
