package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"unicode"
	"unicode/utf16"

	"github.com/spf13/cobra"
)

// errorRecordingWriter keeps the first error of standard output, which fails the command at its end.
type errorRecordingWriter struct {
	writer     io.Writer
	firstError atomic.Pointer[error]
}

func (w *errorRecordingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.writer.Write(data)
	if err != nil {
		w.firstError.CompareAndSwap(nil, &err)
	}
	return byteCount, err
}

func (w *errorRecordingWriter) getError() error {
	if err := w.firstError.Load(); err != nil {
		return fmt.Errorf("write to standard output: %w", *err)
	}
	return nil
}

// addJSONFlag adds --json to command and returns its value.
func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

// printJSON writes value to standard output as one indented JSON document.
func (a *application) printJSON(value any) error { return a.printJSONWithIndent(value, "  ") }

// printJSONWithIndent writes one line if indent is empty.
func (a *application) printJSONWithIndent(value any, indent string) error {
	var document strings.Builder
	encoder := json.NewEncoder(&document)
	encoder.SetIndent("", indent)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return fmt.Errorf("encode JSON: %w", err)
	}
	if _, err := io.WriteString(a.stdout, escapeJSONControls(document.String())); err != nil {
		return fmt.Errorf("write JSON to standard output: %w", err)
	}
	return nil
}

// escapeJSONControls escapes the unprintable characters that encoding/json leaves in strings: DEL and those beyond ASCII.
func escapeJSONControls(document string) string {
	var builder strings.Builder
	builder.Grow(len(document))
	for _, character := range document {
		if character < unicode.MaxASCII || unicode.IsPrint(character) {
			builder.WriteRune(character)
			continue
		}
		for _, codeUnit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&builder, `\u%04x`, codeUnit)
		}
	}
	return builder.String()
}

// printLine formats text, escapes its control characters, and writes it and a newline to standard output.
func (a *application) printLine(format string, arguments ...any) {
	_, _ = fmt.Fprintln(a.stdout, escapeLines(fmt.Sprintf(format, arguments...)))
}

// printNotice is printLine for standard error.
func (a *application) printNotice(format string, arguments ...any) {
	_, _ = fmt.Fprintln(a.stderr, escapeLines(fmt.Sprintf(format, arguments...)))
}

// printTable writes aligned columns to standard output. header may be nil. An empty cell is printed as "-".
func (a *application) printTable(header []string, rows [][]string) error {
	writer := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	if header != nil {
		rows = append([][]string{header}, rows...)
	}
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			if cell == "" {
				cell = "-"
			}
			cells[index] = escapeText(cell)
		}
		if _, err := fmt.Fprintln(writer, strings.Join(cells, "\t")); err != nil {
			return fmt.Errorf("write table to standard output: %w", err)
		}
	}
	if err := writer.Flush(); err != nil {
		return fmt.Errorf("write table to standard output: %w", err)
	}
	return nil
}

// escapeText replaces each character that a terminal could interpret with its Go escape sequence.
// Invalid UTF-8 becomes U+FFFD.
func escapeText(text string) string {
	var builder strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			builder.WriteRune(character)
		} else {
			builder.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		}
	}
	return builder.String()
}

// escapeLines is escapeText that preserves newlines.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}
