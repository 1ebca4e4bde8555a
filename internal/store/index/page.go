package index

import (
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// An index segment is a series of pages of any size, each at a multiple of PageAlignmentBytes:
//
//	checksum(4) length(4) group(8) firstBlock(8) volume(4) kind(4) body
//
// The checksum covers the rest of the page, and the reference to the page repeats it. The other
// fields let garbage collection find that reference.
const (
	PageHeaderBytes    = 32
	PageAlignmentBytes = 16
	PageReferenceBytes = 16
	MaxPageBytes       = 64 << 10
)

// The kinds from 1 to maxLevel are the inner nodes of format version 1 (legacy.go).
const (
	// kindLeaf has the body of leafEncoder.
	kindLeaf = 0
	maxLevel = 64
	// kindNode plus a level has the body of appendNode.
	kindNode = 128
	// KindManifest has a body that belongs to the store.
	KindManifest = 255
)

// PageReference is the zero value if there is no page.
type PageReference struct {
	Location         segment.Location
	Length, Checksum uint32
}

// Page is a decoded page.
type Page struct {
	Group log.GroupID
	// FirstBlock is a block that the page covers for as long as it is live.
	FirstBlock uint64
	Volume     log.VolumeID
	Kind       uint32
	Body       []byte
}

func (p *Page) getLevel() uint32 { return p.Kind % kindNode }

// AppendPageReference encodes location(8) length(4) checksum(4).
func AppendPageReference(output []byte, reference PageReference) []byte {
	output = codec.ByteOrder.AppendUint64(output, uint64(reference.Location))
	output = codec.ByteOrder.AppendUint32(output, reference.Length)
	return codec.ByteOrder.AppendUint32(output, reference.Checksum)
}

// DecodePageReference decodes the first PageReferenceBytes of data.
func DecodePageReference(data []byte) PageReference {
	order := codec.ByteOrder
	return PageReference{segment.Location(order.Uint64(data)), order.Uint32(data[8:]), order.Uint32(data[12:])}
}

// EncodePage fills output with the page and then zeros, and returns the reference for location.
func (p *Page) EncodePage(output []byte, location segment.Location) PageReference {
	order, length := codec.ByteOrder, PageHeaderBytes+len(p.Body)
	order.PutUint32(output[4:], uint32(length))
	order.PutUint64(output[8:], uint64(p.Group))
	order.PutUint64(output[16:], p.FirstBlock)
	order.PutUint32(output[24:], uint32(p.Volume))
	order.PutUint32(output[28:], p.Kind)
	copy(output[PageHeaderBytes:], p.Body)
	clear(output[length:])
	checksum := codec.ComputeChecksum(output[4:length])
	order.PutUint32(output, checksum)
	return PageReference{location, uint32(length), checksum}
}

// DecodePage decodes the page at the start of data. The body refers to data.
func DecodePage(data []byte) (page Page, isValid bool) {
	if len(data) < PageHeaderBytes {
		return Page{}, false
	}
	order := codec.ByteOrder
	length := int(order.Uint32(data[4:]))
	if length < PageHeaderBytes || length > min(len(data), MaxPageBytes) {
		return Page{}, false
	}
	if order.Uint32(data) != codec.ComputeChecksum(data[4:length]) {
		return Page{}, false
	}
	return Page{
		Group: log.GroupID(order.Uint64(data[8:])), FirstBlock: order.Uint64(data[16:]),
		Volume: log.VolumeID(order.Uint32(data[24:])), Kind: order.Uint32(data[28:]),
		Body: data[PageHeaderBytes:length],
	}, true
}
