package main

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func hasTestFunction(t *testing.T, testPackage, name string) bool {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(testPackage, "*_test.go"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		if strings.Contains(readFile(t, path), "\nfunc "+name+"(") {
			return true
		}
	}
	return false
}

func TestEveryMutationMatchesTheCode(t *testing.T) {
	t.Chdir("../..")
	mutations, err := selectMutations(nil)
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	isNameUsed := map[string]bool{}
	for _, m := range mutations {
		if isNameUsed[m.Name] {
			t.Errorf("two mutations have the name %s", m.Name)
		}
		isNameUsed[m.Name] = true
		if _, err := writeOverlay(m, directory); err != nil {
			t.Errorf("mutation %s: %v", m.Name, err)
		}
		testPackage := cmp.Or(m.Package, defaultPackage)
		if m.Test != "" && !hasTestFunction(t, testPackage, m.Test) {
			t.Errorf("mutation %s: package %s has no test %s", m.Name, testPackage, m.Test)
		}
	}
}

func TestRecordTestChangesOneEntry(t *testing.T) {
	const other = "- name: first-other\n  test: TestOther\n  edits:\n"
	path := filepath.Join(t.TempDir(), "mutations.yaml")
	content := other + "- name: first\n  rule: A rule\n  edits:\n" + other
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []string{"TestAdded", "TestReplaced"} {
		if err := recordTest(path, "first", test); err != nil {
			t.Fatal(err)
		}
		expected := other + "- name: first\n  rule: A rule\n  test: " + test + "\n  edits:\n" + other
		if actual := readFile(t, path); actual != expected {
			t.Fatalf("content = %q, expected %q", actual, expected)
		}
	}
}
