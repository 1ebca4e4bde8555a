package hostsetup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochvol/epochvol/internal/security"
)

// ownEntry describes an entry that a process or a filesystem creates in a data directory.
type ownEntry struct {
	namePattern string
	isDirectory bool
	// evidencePatterns is set for a directory whose name other programs use too. Unless it is
	// empty, one of these paths, relative to it, must exist.
	evidencePatterns []string
}

var ownEntriesByRole = map[security.Role][]ownEntry{
	security.RoleNode: {
		{namePattern: "lost+found", isDirectory: true},
		{namePattern: "store", isDirectory: true, evidencePatterns: []string{"superblock*", "segment-*", "run-marker"}},
		{namePattern: "store.corrupt*", isDirectory: true},
		{namePattern: "disk-probe"},
		{namePattern: "reserved-space"},
	},
	security.RoleController: {
		{namePattern: "lost+found", isDirectory: true},
		// Any other etcd also has a directory `member`.
		{namePattern: "member", isDirectory: true, evidencePatterns: []string{"../observations"}},
		{namePattern: "member.replaced", isDirectory: true},
		{namePattern: "observations"},
		{namePattern: ".observations.*"},
	},
}

func matchName(pattern string, entry fs.DirEntry) bool {
	isMatch, _ := filepath.Match(pattern, entry.Name()) // Only a malformed pattern is an error.
	return isMatch
}

// matchEntry reports whether e describes entry, which is in directory.
func (e ownEntry) matchEntry(directory string, entry fs.DirEntry) bool {
	if !matchName(e.namePattern, entry) || entry.IsDir() != e.isDirectory {
		return false
	}
	if e.evidencePatterns == nil {
		return true
	}
	path := filepath.Join(directory, entry.Name())
	if children, err := os.ReadDir(path); err == nil && len(children) == 0 {
		return true
	}
	return slices.ContainsFunc(e.evidencePatterns, func(pattern string) bool {
		candidates, _ := os.ReadDir(filepath.Join(path, filepath.Dir(pattern))) // An error is no evidence.
		return slices.ContainsFunc(candidates, func(candidate fs.DirEntry) bool {
			return matchName(filepath.Base(pattern), candidate)
		})
	})
}

// checkDirectoryContents detects a mistyped data_directory, in which installUnit would change the
// owner of another program's files.
func checkDirectoryContents(units []Unit) error {
	var failures []error
	for _, unit := range units {
		entries, err := os.ReadDir(unit.DataDirectory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, fmt.Errorf("list data_directory of %s: %w", unit.Identity, err))
		}
		foreignEntries := slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
			return slices.ContainsFunc(ownEntriesByRole[unit.Identity.Role], func(own ownEntry) bool {
				return own.matchEntry(unit.DataDirectory, entry)
			})
		})
		if len(foreignEntries) > 0 {
			failures = append(failures, fmt.Errorf(
				"data_directory %s of %s has foreign content, such as %q (%d in all): "+
					"correct data_directory, or move that content away",
				unit.DataDirectory, unit.Identity, foreignEntries[0].Name(), len(foreignEntries)))
		}
	}
	return errors.Join(failures...)
}
