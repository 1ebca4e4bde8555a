package e2e_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const manualRoot = "../.."

var (
	// exclusionPattern matches the line that precedes a shell block which no test can run.
	exclusionPattern = regexp.MustCompile(`^<!-- Not run by the tests: \S.* -->$`)
	codeSpanPattern  = regexp.MustCompile("`([^`]+)`")
	// A block of any other language, or of none, is a shell block.
	nonShellLanguages = []string{"text", "go", "json", "yaml", "xml", "ini", "proto", "promql", "mermaid"}
)

// manualCommand is a line of a shell block with its continuation lines, or a code span.
type manualCommand struct {
	lineNumber int
	text       string
}

// manualPage holds the commands of one Markdown file.
type manualPage struct {
	name                          string
	runnable, excluded, codeSpans []manualCommand
}

func loadManualPages(t *testing.T) (pages []manualPage) {
	t.Helper()
	var paths []string
	collectPage := func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".md") {
			paths = append(paths, path)
		}
		return err
	}
	err := filepath.WalkDir(filepath.Join(manualRoot, "docs"), collectPage)
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no page in docs (error: %v)", err)
	}
	for _, path := range append(paths, filepath.Join(manualRoot, "README.md")) {
		pages = append(pages, loadManualPage(t, path))
	}
	return pages
}

func loadManualPage(t *testing.T, path string) manualPage {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return parseManualPage(filepath.Base(path), string(content))
}

func parseManualPage(name, content string) manualPage {
	page := manualPage{name: name}
	lines := strings.Split(content, "\n")
	for index := range lines {
		lines[index] = strings.TrimSpace(lines[index])
	}
	var isInBlock, isShell, isExcluded bool
	for index := 0; index < len(lines); index++ {
		command := manualCommand{lineNumber: index + 1, text: lines[index]}
		for isInBlock && isShell && strings.HasSuffix(command.text, `\`) && index+1 < len(lines) {
			index++
			command.text = strings.TrimSuffix(command.text, `\`) + lines[index]
		}
		language, isFence := strings.CutPrefix(command.text, "```")
		switch {
		case isFence:
			isInBlock = !isInBlock
			isShell = !slices.Contains(nonShellLanguages, language)
			isExcluded = index > 0 && exclusionPattern.MatchString(lines[index-1])
		case !isInBlock:
			for _, match := range codeSpanPattern.FindAllStringSubmatch(command.text, -1) {
				page.codeSpans = append(page.codeSpans, manualCommand{command.lineNumber, match[1]})
			}
		case !isShell || command.text == "" || strings.HasPrefix(command.text, "#"):
		case isExcluded:
			page.excluded = append(page.excluded, removeShellComment(command))
		default:
			page.runnable = append(page.runnable, removeShellComment(command))
		}
	}
	return page
}

func removeShellComment(command manualCommand) manualCommand {
	text, _, _ := strings.Cut(command.text, " # ")
	return manualCommand{command.lineNumber, strings.TrimSpace(text)}
}

func TestManualParserClassifiesCommands(t *testing.T) {
	page := parseManualPage("page.md", strings.Join([]string{
		"Run `first`.",
		"```", `second \`, "  --flag  # comment", "```",
		"<!-- Not run by the tests: it needs root. -->", "```sh", "third", "```",
		"```go", "ignored", "```",
		"  ```sh", "  # comment", "  fourth", "  ```",
	}, "\n"))
	if !slices.Equal(page.codeSpans, []manualCommand{{1, "first"}}) ||
		!slices.Equal(page.runnable, []manualCommand{{3, "second --flag"}, {15, "fourth"}}) ||
		!slices.Equal(page.excluded, []manualCommand{{8, "third"}}) {
		t.Errorf("unexpected commands: %+v", page)
	}
}
