// Package fullsize measures a store whose index has its real size, on a filesystem that keeps one
// byte for each data block. It uses only the store's public API. docs/store.md has the results.
package fullsize
