package cli

import (
	"io"
	"log/slog"

	"github.com/epochvol/epochvol/internal/logqueue"
)

// startLogger returns the logger of a long-running command, with attributes on every line, and
// makes it the default. From then on, no write to app.stderr blocks.
func startLogger[Handler slog.Handler](
	app *application, newHandler func(io.Writer, *slog.HandlerOptions) Handler, attributes ...any,
) (logger *slog.Logger) {
	app.logQueue = logqueue.NewWriter(app.stderr, func(lineCount int) {
		logger.Warn("dropped log lines, because standard error was blocked", "line_count", lineCount)
	})
	app.stderr = app.logQueue
	logger = slog.New(newHandler(app.stderr, nil)).With(attributes...)
	slog.SetDefault(logger)
	return logger
}

// flushLog precedes the exit of the process.
func (a *application) flushLog() {
	if a.logQueue != nil {
		a.logQueue.FlushQueue()
	}
}
