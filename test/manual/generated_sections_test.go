package manual

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var updatesSections = flag.Bool("update", false, "rewrite the generated sections of the manual")

const (
	sectionStart = "<!-- scripts/generate-manual writes the following section. Do not edit it. -->\n"
	sectionEnd   = "<!-- End of the generated section. -->\n"
)

// sectionGenerators has the function that returns the generated section of each page that has one.
var sectionGenerators = map[string]func(*testing.T) string{
	"README.md":                       generateBugSummary,
	"docs/reference/api.md":           generateAPIReference,
	"docs/reference/commands.md":      generateCommandReference,
	"docs/reference/configuration.md": generateConfigurationReference,
}

// replaceGeneratedSection returns the content of the page name with section between its markers.
func replaceGeneratedSection(t *testing.T, name, section string) string {
	t.Helper()
	prefix, remainder, _ := strings.Cut(readFile(t, name), sectionStart)
	_, suffix, isFound := strings.Cut(remainder, sectionEnd)
	if !isFound {
		t.Fatalf("%s lacks the lines %q and %q", name, sectionStart, sectionEnd)
	}
	return prefix + sectionStart + section + "\n" + sectionEnd + suffix
}

func TestManualGeneratedSectionsAreCurrent(t *testing.T) {
	for name, generateSection := range sectionGenerators {
		expected := replaceGeneratedSection(t, name, generateSection(t))
		if *updatesSections {
			if err := os.WriteFile(filepath.Join(repositoryRoot, name), []byte(expected), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if readFile(t, name) != expected {
			t.Errorf("%s is stale: run scripts/generate-manual", name)
		}
	}
}

// joinLines returns text on one line.
func joinLines(text string) string {
	return strings.Join(strings.Fields(text), " ")
}

func formatTableRow(cells ...string) string {
	var row strings.Builder
	for _, cell := range cells {
		row.WriteString("| " + strings.ReplaceAll(joinLines(cell), "|", `\|`) + " ")
	}
	return row.String() + "|\n"
}

func formatTableHeader(titles ...string) string {
	return "\n" + formatTableRow(titles...) + strings.Repeat("|---", len(titles)) + "|\n"
}

func formatCode(text string) string {
	return "`" + text + "`"
}
