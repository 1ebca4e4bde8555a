package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/timestamppb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

const (
	unknownCell = "unknown"
	// maxSummarizedNames bounds the names in a prompt or a one-line summary.
	maxSummarizedNames = 5
)

func formatInteger[Integer uint32 | uint64](value Integer) string {
	return strconv.FormatUint(uint64(value), 10)
}

// formatQuantity returns, for example, "1 volume" or "2 volumes".
func formatQuantity[Integer int | uint32 | uint64](count Integer, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

// formatOptionalSeconds returns a duration with millisecond precision, or "unknown" for nil.
func formatOptionalInteger[Integer uint32 | uint64](value *Integer) string {
	if value == nil {
		return unknownCell
	}
	return formatInteger(*value)
}

func formatOptionalSeconds(seconds *float64) string {
	if seconds == nil {
		return unknownCell
	}
	return time.Duration(*seconds * float64(time.Second)).Round(time.Millisecond).String()
}

func formatTimestamp(timestamp *timestamppb.Timestamp) string {
	if timestamp == nil {
		return ""
	}
	return timestamp.AsTime().Format("2006-01-02T15:04:05.000Z07:00")
}

func formatBackfill(backfill *epochvolv1.Backfill) string {
	if backfill == nil {
		return ""
	}
	text := fmt.Sprintf("%s of about %s", humanize.IBytes(backfill.GetTransferredBytes()), humanize.IBytes(backfill.GetEstimatedTotalBytes()))
	if backfill.EstimatedRemainingSeconds == nil {
		return text + ", remaining time unknown"
	}
	remaining := time.Duration(backfill.GetEstimatedRemainingSeconds() * float64(time.Second))
	return fmt.Sprintf("%s, about %s remaining", text, remaining.Round(time.Second))
}

// summarizeNames joins the first names of a set that has totalCount members.
func summarizeNames(names []string, totalCount int) string {
	names = names[:min(len(names), maxSummarizedNames)]
	if omittedCount := totalCount - len(names); omittedCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), omittedCount)
	}
	return strings.Join(names, ", ")
}

// formatRows applies formatRow to each item.
func formatRows[Item any](items []Item, formatRow func(Item) []string) [][]string {
	rows := make([][]string, len(items))
	for index, item := range items {
		rows[index] = formatRow(item)
	}
	return rows
}

// printFields writes label and value pairs as two columns, omitting each pair whose value is empty.
func (a *application) printFields(fields [][2]string) error {
	var rows [][]string
	for _, field := range fields {
		if field[1] != "" {
			rows = append(rows, []string{field[0] + ":", field[1]})
		}
	}
	return a.printTable(nil, rows)
}
