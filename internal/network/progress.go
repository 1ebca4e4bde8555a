package network

import (
	"context"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"
)

// A call with a large message times out when it makes no progress, whatever its duration. Socket
// buffers and forwarding controllers hide progress from the caller. So a server whose request has
// progressHeader sends "102 Processing" while it receives that request, or a call on its behalf advances.

const (
	progressHeader = "Epochvol-Progress"
	// Only a step of progressStepBytes is progress, so a small message never extends a timeout.
	progressStepBytes = 16 << 10
	// progressInterval is the least time between two informational responses.
	progressInterval = 100 * time.Millisecond
)

type progressKey struct{}

// ReportProgress restarts the progress timeouts of ctx, including those of a remote caller.
func ReportProgress(ctx context.Context) {
	if report, exists := ctx.Value(progressKey{}).(func()); exists {
		report()
	}
}

// WithProgressTimeout returns a context that ends, with the cause context.DeadlineExceeded, once its
// calls through a client of NewHTTPClient have made no progress for timeout.
func WithProgressTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	report := func() {
		if ctx.Err() == nil {
			timer.Reset(timeout)
			ReportProgress(parent)
		}
	}
	return context.WithValue(ctx, progressKey{}, report), func() {
		cancel(nil)
		timer.Stop()
	}
}

// WithProgressObserver returns a context whose progress reports also call onProgress.
func WithProgressObserver(parent context.Context, onProgress func()) context.Context {
	return context.WithValue(parent, progressKey{}, func() {
		onProgress()
		ReportProgress(parent)
	})
}

// progressBody calls onProgress for each progressStepBytes that are read, except at the end of the body.
type progressBody struct {
	io.ReadCloser
	onProgress      func()
	unreportedBytes int
}

func (b *progressBody) Read(buffer []byte) (int, error) {
	// A read of a chunked body waits until the buffer is full.
	byteCount, err := b.ReadCloser.Read(buffer[:min(len(buffer), progressStepBytes)])
	b.unreportedBytes += byteCount
	if err == nil && b.unreportedBytes >= progressStepBytes {
		b.unreportedBytes = 0
		b.onProgress()
	}
	return byteCount, err
}

// serveWithProgress tells a caller that has a progress timeout about the progress of its request.
func serveWithProgress(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(progressHeader) == "" {
			handler.ServeHTTP(writer, request)
			return
		}
		reporter := &progressWriter{target: writer, header: writer.Header().Clone(), reportTime: time.Now()}
		defer reporter.endReports()
		request = request.WithContext(context.WithValue(request.Context(), progressKey{}, reporter.sendReport))
		request.Body = &progressBody{ReadCloser: request.Body, onProgress: func() {
			// This fails only on a closed socket.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(requestReadTimeout))
			reporter.sendReport()
		}}
		handler.ServeHTTP(reporter, request)
	})
}

// progressWriter lets any goroutine send informational responses, until the final one begins.
type progressWriter struct {
	target http.ResponseWriter
	// header is that of the final response. An informational one reads the header of target.
	header http.Header

	mutex      sync.Mutex
	reportTime time.Time
	isFinal    bool
}

func (w *progressWriter) sendReport() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFinal && time.Since(w.reportTime) >= progressInterval {
		w.reportTime = time.Now()
		w.target.WriteHeader(http.StatusProcessing)
	}
}

func (w *progressWriter) endReports() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFinal {
		maps.Copy(w.target.Header(), w.header)
		w.header, w.isFinal = w.target.Header(), true
	}
}

func (w *progressWriter) Header() http.Header { return w.header }

// Unwrap lets an http.ResponseController set deadlines.
func (w *progressWriter) Unwrap() http.ResponseWriter { return w.target }

func (w *progressWriter) WriteHeader(statusCode int) {
	w.endReports()
	w.target.WriteHeader(statusCode)
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.endReports()
	return w.target.Write(data)
}
