package manual

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const knownIssuesPage = "docs/reference/known-issues.md"

var (
	// The README shows the bugs of these categories, and collapses the others.
	expandedCategories = []string{"Lost data", "Wrong answers"}
	firstCellPattern   = regexp.MustCompile(`(?m)^\| (.+?) \|`)
)

// generateBugSummary lists the titles in the section "Bugs" of knownIssuesPage.
func generateBugSummary(t *testing.T) string {
	_, bugs, isFound := strings.Cut(readFile(t, knownIssuesPage), "\n## Bugs\n")
	if !isFound {
		t.Fatalf("%s has no section Bugs", knownIssuesPage)
	}
	bugs, _, _ = strings.Cut(bugs, "\n## ")
	var expanded, collapsed strings.Builder
	collapsedCount := 0
	for _, section := range strings.Split(bugs, "\n### ")[1:] {
		category, table, _ := strings.Cut(section, "\n")
		_, body, _ := strings.Cut(table, "---|\n")
		rows := firstCellPattern.FindAllStringSubmatch(body, -1)
		if len(rows) == 0 {
			continue
		}
		list := &expanded
		if !slices.Contains(expandedCategories, category) {
			list = &collapsed
			collapsedCount += len(rows)
		}
		fmt.Fprintf(list, "\n**%s**\n\n", category)
		for _, row := range rows {
			fmt.Fprintf(list, "- %s.\n", row[1])
		}
	}
	if expanded.Len() == 0 {
		expanded.WriteString("\nNo known bug loses data or gives a wrong answer.\n")
	}
	return fmt.Sprintf("%s\n<details>\n<summary>%d other bugs</summary>\n%s\n</details>\n",
		&expanded, collapsedCount, &collapsed)
}
