// Command mutations applies each mutation of rules/*.yaml through a build overlay, runs the tests that
// should notice it, and prints a Markdown table. It runs in the root of the repository.
// Each mutation leaves out one rule. Each file has those of one package or one mechanism.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"
)

const (
	defaultPackage = "./test/simulation"
	rulesPattern   = "test/mutations/rules/*.yaml"
)

type mutation struct {
	Name string `yaml:"name"`
	Rule string `yaml:"rule"`
	// Package holds the tests that must fail. Empty means defaultPackage.
	Package string `yaml:"package"`
	// Test is the test function that is expected to fail. The whole package runs if Test is empty or passes.
	Test  string `yaml:"test"`
	Edits []edit `yaml:"edits"`
	// path is that of the file that defines the mutation.
	path string
}

// edit replaces the one occurrence of Old in File.
type edit struct {
	File string `yaml:"file"`
	Old  string `yaml:"old"`
	New  string `yaml:"new"`
}

func main() {
	concurrency := flag.Int("parallel", 2, "number of mutations to test at a time")
	isRecording := flag.Bool("record", false, "write each mutation's failing test into its entry")
	flag.Parse()
	if err := checkMutations(flag.Args(), max(1, *concurrency), *isRecording); err != nil {
		fmt.Fprintln(os.Stderr, "check mutations:", err)
		os.Exit(1)
	}
}

func readMutations(path string) (mutations []mutation, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&mutations); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	for index := range mutations {
		mutations[index].path = path
	}
	return mutations, nil
}

func selectMutations(names []string) (mutations []mutation, err error) {
	paths, _ := filepath.Glob(rulesPattern) // Only a malformed pattern is an error.
	if len(paths) == 0 {
		return nil, fmt.Errorf("no file matches %s", rulesPattern)
	}
	for _, path := range paths {
		fileMutations, err := readMutations(path)
		if err != nil {
			return nil, err
		}
		mutations = append(mutations, fileMutations...)
	}
	for _, name := range names {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return m.Name == name }) {
			return nil, fmt.Errorf("%s has no mutation %q", rulesPattern, name)
		}
	}
	return slices.DeleteFunc(mutations, func(m mutation) bool { return len(names) > 0 && !slices.Contains(names, m.Name) }), nil
}

func checkMutations(names []string, concurrency int, isRecording bool) error {
	mutations, err := selectMutations(names)
	if err != nil {
		return err
	}
	fmt.Println("| Mutation | Rule left out | First failure |\n|---|---|---|")
	errs := make([]error, len(mutations))
	var outputMutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(concurrency)
	for index, m := range mutations {
		workers.Go(func() error {
			result, err := checkMutation(m)
			outputMutex.Lock()
			defer outputMutex.Unlock()
			fmt.Printf("| `%s` | %s | %s |\n", m.Name, m.Rule, result)
			if err == nil && isRecording {
				err = recordTest(m.path, m.Name, result.test)
			}
			if err != nil {
				errs[index] = fmt.Errorf("mutation %s: %w", m.Name, err)
			}
			return nil
		})
	}
	_ = workers.Wait() // The workers report through errs.
	return errors.Join(errs...)
}

// checkMutation returns the failure of a test that fails with m and passes without it.
func checkMutation(m mutation) (failure, error) {
	result, err := runTests(m)
	if err == nil && result.test == "" && m.Test != "" {
		m.Test = ""
		result, err = runTests(m)
	}
	if err != nil {
		return failure{}, err
	}
	if result.test == "" {
		return failure{}, errors.New("every test passes")
	}
	baseline, err := runTests(mutation{Package: m.Package, Test: result.test})
	if err != nil {
		return failure{}, err
	}
	if baseline.test != "" {
		return failure{}, fmt.Errorf("a test fails without the mutation: %s", baseline)
	}
	return result, nil
}

// recordTest sets the field `test` of mutation name in the file at path, and keeps the file's layout.
func recordTest(path, name, test string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	entry := regexp.MustCompile(
		`(?m)^(- name: ` + regexp.QuoteMeta(name) + `\n(?:  .*\n)*?)(?:  test: .*\n)?(  edits:)`)
	if !entry.Match(content) {
		return fmt.Errorf("%s has no entry that starts with name %q and has edits", path, name)
	}
	return os.WriteFile(path, entry.ReplaceAll(content, []byte("${1}  test: "+test+"\n${2}")), 0o600)
}

// writeOverlay writes the mutated files into directory, and returns the path of the overlay that names them.
func writeOverlay(m mutation, directory string) (string, error) {
	replacements := map[string]string{}
	for index, e := range m.Edits {
		path, err := filepath.Abs(e.File) // An end-to-end test builds in another directory.
		if err != nil {
			return "", err
		}
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		if err != nil {
			return "", err
		}
		if count := bytes.Count(source, []byte(e.Old)); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once: update %s", e.File, e.Old, count, m.path)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		if err := os.WriteFile(replacements[path], bytes.Replace(source, []byte(e.Old), []byte(e.New), 1), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	path := filepath.Join(directory, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600))
}

// failure is the first failed test function of a run. The zero value means that every test passed.
type failure struct {
	test    string
	message string
}

func (f failure) String() string {
	if f.test == "" {
		return "**none**"
	}
	return f.test + ": " + strings.ReplaceAll(f.message, "|", "/")
}

var failurePattern = regexp.MustCompile(`(?s)--- FAIL: (\w+)(?:.*?(?:\.go:\d+|panic): ([^\n]{1,170}))?`)

// runTests returns the first failure of the mutation's tests. A mutation that does not build is an error.
func runTests(m mutation) (failure, error) {
	directory, err := os.MkdirTemp("", "epochvol-mutation-")
	if err != nil {
		return failure{}, err
	}
	defer os.RemoveAll(directory)
	overlay, err := writeOverlay(m, directory)
	if err != nil {
		return failure{}, err
	}
	command := exec.Command("go", "test", "-vet=off", "-failfast",
		"-run", "^"+cmp.Or(m.Test, ".*")+"$", cmp.Or(m.Package, defaultPackage))
	// GOFLAGS also reaches the binary that an end-to-end test builds.
	command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay)
	output, err := command.CombinedOutput()
	if err == nil {
		return failure{}, nil
	}
	match := failurePattern.FindSubmatch(output)
	if match == nil {
		return failure{}, fmt.Errorf("go test ended without a failed test: %w\n%s", err, output)
	}
	return failure{test: string(match[1]), message: string(match[2])}, nil
}
