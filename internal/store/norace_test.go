//go:build !race

package store

const isRaceBuild = false
