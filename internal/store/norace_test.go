//go:build !race

package store

const workloadDivisor = 1
