package config

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// ByteSize is a number of bytes. It implements pflag.Value and YAML (un)marshalling.
type ByteSize uint64

// The binary multiples of a byte.
const (
	KiB ByteSize = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
	PiB
)

var byteSizePattern = regexp.MustCompile(`^(\d+(?:\.\d+)?)\s*([A-Za-z]*)$`)

// byteUnits is keyed by lower-case suffix. A single letter is binary, as in qemu-img and fio.
var byteUnits = map[string]ByteSize{
	"": 1, "b": 1,
	"k": KiB, "ki": KiB, "kib": KiB, "kb": 1e3,
	"m": MiB, "mi": MiB, "mib": MiB, "mb": 1e6,
	"g": GiB, "gi": GiB, "gib": GiB, "gb": 1e9,
	"t": TiB, "ti": TiB, "tib": TiB, "tb": 1e12,
	"p": PiB, "pi": PiB, "pib": PiB, "pb": 1e15,
}

// ParseByteSize parses a size such as 4096, 200G, 200GiB, 1.5TiB or 100MB.
// G and GiB are 2^30 bytes, and GB is 10^9 bytes. The result is below 2^63.
func ParseByteSize(text string) (ByteSize, error) {
	match := byteSizePattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return 0, fmt.Errorf("invalid size %q: expected a non-negative number and an optional unit, such as 200GiB or 100MB", text)
	}
	unit, isKnown := byteUnits[strings.ToLower(match[2])]
	if !isKnown {
		return 0, fmt.Errorf("invalid size %q: unknown unit %q; expected KiB, MiB, GiB, TiB, PiB or KB, MB, GB, TB, PB", text, match[2])
	}
	size, _ := new(big.Rat).SetString(match[1]) // The pattern admits only valid decimals.
	size.Mul(size, new(big.Rat).SetUint64(uint64(unit)))
	if !size.IsInt() {
		return 0, fmt.Errorf("invalid size %q: not a whole number of bytes", text)
	}
	if !size.Num().IsInt64() {
		return 0, fmt.Errorf("invalid size %q: expected less than 8192PiB", text)
	}
	return ByteSize(size.Num().Uint64()), nil
}

// String returns the exact size in the largest unit that divides it. ParseByteSize reverses it.
func (s ByteSize) String() string {
	for _, suffix := range []string{"PiB", "PB", "TiB", "TB", "GiB", "GB", "MiB", "MB", "KiB", "KB"} {
		if unit := byteUnits[strings.ToLower(suffix)]; s != 0 && s%unit == 0 {
			return strconv.FormatUint(uint64(s/unit), 10) + suffix
		}
	}
	return strconv.FormatUint(uint64(s), 10)
}

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	size, err := ParseByteSize(text)
	if err != nil {
		return err
	}
	*s = size
	return nil
}

// Type implements pflag.Value.
func (s *ByteSize) Type() string { return "size" }

// MarshalYAML implements yaml.Marshaler.
func (s ByteSize) MarshalYAML() (any, error) { return s.String(), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *ByteSize) UnmarshalYAML(node *yaml.Node) error {
	if err := s.Set(node.Value); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return nil
}
