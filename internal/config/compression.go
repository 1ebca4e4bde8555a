package config

import (
	"fmt"
	"slices"
)

// Compression selects when a node compresses what it sends to other regions. Every node can
// receive compressed data.
type Compression uint8

const (
	// CompressionAuto always compresses, except while that would lower the budget: during an upgrade,
	// or beside a mirror with CompressionOff. It then compresses the log only on a congested link.
	CompressionAuto Compression = iota
	// CompressionOff saves the CPU time of compression, and keeps the size of the encrypted traffic
	// independent of the data. It sends up to ten times the bytes (journal/compression.md).
	CompressionOff
	// CompressionAlways has none of the exceptions of CompressionAuto.
	CompressionAlways
)

var compressionNames = []string{"auto", "off", "always"}

func (c Compression) String() string { return compressionNames[c] }

// Type implements pflag.Value.
func (c *Compression) Type() string { return "mode" }

// Set implements pflag.Value.
func (c *Compression) Set(name string) error {
	index := slices.Index(compressionNames, name)
	if index < 0 {
		return fmt.Errorf("invalid compression %q: expected auto, off or always", name)
	}
	*c = Compression(index)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (c Compression) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Compression) UnmarshalText(text []byte) error { return c.Set(string(text)) }
