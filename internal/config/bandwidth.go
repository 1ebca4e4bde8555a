package config

import (
	"fmt"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Bandwidth is a number of bytes per second. It implements pflag.Value and YAML (un)marshalling.
type Bandwidth uint64

// MinGuaranteedBandwidth is what every pair of nodes needs without a guarantee.
const MinGuaranteedBandwidth Bandwidth = 500_000

// bitUnitPattern matches the units that can mean bits, such as Gb, mb, Mbit and Gbps.
var bitUnitPattern = regexp.MustCompile(`(b|(?i:bits?|bps))$`)

// Set implements pflag.Value. It accepts a size with an optional /s. It refuses a unit that can mean
// bits, which as bytes would overstate a link's rate eight times.
func (b *Bandwidth) Set(text string) error {
	sizeText := strings.TrimSuffix(strings.TrimSpace(text), "/s")
	if bitUnitPattern.MatchString(sizeText) {
		return fmt.Errorf("invalid bandwidth %q: expected bytes per second, with a capital B; 1 Gbit/s is 125MB", text)
	}
	size, err := ParseByteSize(sizeText)
	if err != nil {
		return err
	}
	// A link's rate is often quoted as 10G, in bits.
	if size != 0 && !strings.HasSuffix(sizeText, "B") && strings.Trim(sizeText, "0123456789") != "" {
		return fmt.Errorf("invalid bandwidth %q: expected a unit that ends in B, such as 50MB or 1GiB", text)
	}
	if size != 0 && Bandwidth(size) < MinGuaranteedBandwidth {
		return fmt.Errorf("invalid bandwidth %q: expected 0, or at least %s per second", text, MinGuaranteedBandwidth)
	}
	if size > TiB {
		return fmt.Errorf("invalid bandwidth %q: expected at most %s per second", text, TiB)
	}
	*b = Bandwidth(size)
	return nil
}

// String returns a text that Set accepts.
func (b Bandwidth) String() string { return ByteSize(b).String() }

// Type implements pflag.Value.
func (b *Bandwidth) Type() string { return "rate" }

// MarshalYAML implements yaml.Marshaler.
func (b Bandwidth) MarshalYAML() (any, error) { return b.String(), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (b *Bandwidth) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.ScalarNode {
		return fmt.Errorf("line %d: expected one bandwidth for all regions, such as 50MB", node.Line)
	}
	if err := b.Set(node.Value); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return nil
}
