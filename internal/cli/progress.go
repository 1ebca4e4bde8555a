package cli

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const progressLineInterval = 5 * time.Second

// progressReporter shows progress on standard error: a bar on a terminal, and otherwise one line
// every progressLineInterval. It is not safe for concurrent use.
type progressReporter struct {
	app          *application
	description  string
	totalCount   int64
	bar          *progressbar.ProgressBar // nil unless standard error is a terminal.
	lastLineTime time.Time
}

// startProgress begins reporting progress towards totalCount. The caller must call Close.
func (a *application) startProgress(description string, totalCount int64) *progressReporter {
	reporter := &progressReporter{app: a, description: escapeText(description), totalCount: totalCount, lastLineTime: time.Now()}
	if isTerminal(a.stderr) && totalCount > 0 {
		reporter.bar = progressbar.NewOptions64(totalCount,
			progressbar.OptionSetWriter(a.stderr),
			progressbar.OptionSetDescription(reporter.description),
			progressbar.OptionSetWidth(30),
			progressbar.OptionShowCount(),
			progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionClearOnFinish())
	}
	return reporter
}

// setCompleted records that completedCount units are complete. detail may be empty.
func (p *progressReporter) setCompleted(completedCount int64, detail string) {
	if detail != "" {
		detail = " (" + escapeText(detail) + ")"
	}
	if p.bar != nil {
		p.bar.Describe(p.description + detail)
		_ = p.bar.Set64(completedCount)
	} else if time.Since(p.lastLineTime) >= progressLineInterval {
		p.lastLineTime = time.Now()
		p.app.printNotice("%s: %d of %d%s", p.description, completedCount, p.totalCount, detail)
	}
}

// Close removes the bar. It may be called more than once.
func (p *progressReporter) Close() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}

func isTerminal(writer io.Writer) bool {
	file, ok := writer.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
