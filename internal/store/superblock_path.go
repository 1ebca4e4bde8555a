package store

import "path/filepath"

// GetSuperblockPath returns the path of the one file that a store in directory never replaces.
func GetSuperblockPath(directory string) string { return filepath.Join(directory, superblockFileName) }
