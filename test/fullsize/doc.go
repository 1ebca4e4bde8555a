// Package fullsize measures a store whose index has its real size, on a filesystem that keeps one
// byte for each data block. It uses only the store's public API. journal/measurements-0.5.0.md has the results.
package fullsize
