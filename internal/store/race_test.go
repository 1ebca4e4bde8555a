//go:build race

package store

// workloadDivisor shortens the longest tests, which the race detector makes about 20 times slower.
const workloadDivisor = 8
