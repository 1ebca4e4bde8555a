// Command mutations applies each mutation of mutations.yaml through a build overlay, runs the tests that
// should notice it, and prints a Markdown table. It runs in the root of the repository.
package main

import (
	"bytes"
	"cmp"
	_ "embed"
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

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"
)

//go:embed mutations.yaml
var mutationsFile []byte

const defaultPackage = "./test/simulation"

type mutation struct {
	Name string `yaml:"name"`
	Rule string `yaml:"rule"`
	// Package holds the tests that must fail. Empty means defaultPackage.
	Package string `yaml:"package"`
	Edits   []edit `yaml:"edits"`
}

// edit replaces the one occurrence of Old in File.
type edit struct {
	File string `yaml:"file"`
	Old  string `yaml:"old"`
	New  string `yaml:"new"`
}

func main() {
	concurrency := flag.Int("parallel", 2, "number of mutations to test at a time")
	flag.Parse()
	if err := checkMutations(flag.Args(), max(1, *concurrency)); err != nil {
		fmt.Fprintln(os.Stderr, "check mutations:", err)
		os.Exit(1)
	}
}

func selectMutations(names []string) ([]mutation, error) {
	var mutations []mutation
	decoder := yaml.NewDecoder(bytes.NewReader(mutationsFile))
	decoder.KnownFields(true)
	if err := decoder.Decode(&mutations); err != nil {
		return nil, fmt.Errorf("decode mutations.yaml: %w", err)
	}
	for _, name := range names {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return m.Name == name }) {
			return nil, fmt.Errorf("mutations.yaml has no mutation %q", name)
		}
	}
	return slices.DeleteFunc(mutations, func(m mutation) bool { return len(names) > 0 && !slices.Contains(names, m.Name) }), nil
}

func checkMutations(names []string, concurrency int) error {
	mutations, err := selectMutations(names)
	if err != nil {
		return err
	}
	var packages []string
	for _, m := range mutations {
		packages = append(packages, cmp.Or(m.Package, defaultPackage))
	}
	slices.Sort(packages)
	for _, testPackage := range slices.Compact(packages) {
		if failure, err := runTests(mutation{Package: testPackage}); err != nil || failure != "" {
			return errors.Join(fmt.Errorf("the tests of %s do not pass without a mutation: %s", testPackage, failure), err)
		}
	}
	fmt.Println("| Mutation | Rule left out | First failure |\n|---|---|---|")
	failures, errs := make([]string, len(mutations)), make([]error, len(mutations))
	var workers errgroup.Group
	workers.SetLimit(concurrency)
	for index, m := range mutations {
		workers.Go(func() error {
			if failures[index], errs[index] = runTests(m); errs[index] == nil && failures[index] == "" {
				errs[index] = fmt.Errorf("mutation %s: every test passes", m.Name)
			}
			return nil
		})
	}
	_ = workers.Wait() // The workers report through errs.
	for index, m := range mutations {
		fmt.Printf("| `%s` | %s | %s |\n", m.Name, m.Rule, cmp.Or(failures[index], "**none**"))
	}
	return errors.Join(errs...)
}

// writeOverlay writes the mutated files into directory, and returns the path of the overlay that names them.
func writeOverlay(m mutation, directory string) (string, error) {
	replacements := map[string]string{}
	for index, e := range m.Edits {
		source, err := os.ReadFile(cmp.Or(replacements[e.File], e.File))
		if err != nil {
			return "", err
		}
		if count := bytes.Count(source, []byte(e.Old)); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once: update mutations.yaml", e.File, e.Old, count)
		}
		replacements[e.File] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		if err := os.WriteFile(replacements[e.File], bytes.Replace(source, []byte(e.Old), []byte(e.New), 1), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	path := filepath.Join(directory, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600))
}

var failurePattern = regexp.MustCompile(`(?s)--- FAIL: (\S+).*?\.go:\d+: ([^\n]{1,170})`)

// runTests returns the first failure of the mutation's tests, or "" if they pass. A mutation that does not build is an error.
func runTests(m mutation) (string, error) {
	directory, err := os.MkdirTemp("", "epochvol-mutation-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	overlay, err := writeOverlay(m, directory)
	if err != nil {
		return "", fmt.Errorf("mutation %s: %w", m.Name, err)
	}
	output, err := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-failfast", cmp.Or(m.Package, defaultPackage)).CombinedOutput()
	if err == nil {
		return "", nil
	}
	match := failurePattern.FindSubmatch(output)
	if match == nil {
		return "", fmt.Errorf("mutation %s: go test ended without a failed test: %w\n%s", m.Name, err, output)
	}
	return fmt.Sprintf("%s: %s", match[1], strings.ReplaceAll(string(match[2]), "|", "/")), nil
}
