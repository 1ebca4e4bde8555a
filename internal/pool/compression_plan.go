package pool

// Encoding is a format of compressed data. Package compression specifies each.
type Encoding uint8

// The encodings.
const (
	EncodingNone Encoding = iota
	// EncodingS2 is the only encoding that 0.5.0 decodes.
	EncodingS2
	EncodingFrames
)

// Section is a range of a message whose bytes may be compressed against each other.
type Section struct {
	// Key identifies the data's owner.
	Key       uint64
	ByteCount int
}

// CompressionPlan states how a message may be compressed. The zero value permits no compression.
type CompressionPlan struct {
	Encoding Encoding
	// Sections cover the end of the message, in order. The bytes before them are not compressed.
	Sections []Section
	// Tag, unless it is 0, requests reports of the saved bytes, and identifies the message in them.
	Tag uint64
}

// AppendSection extends the last section by byteCount if that has key, and otherwise starts a section.
func (p *CompressionPlan) AppendSection(key uint64, byteCount int) {
	if last := len(p.Sections) - 1; last >= 0 && p.Sections[last].Key == key {
		p.Sections[last].ByteCount += byteCount
		return
	}
	p.Sections = append(p.Sections, Section{key, byteCount})
}
