package store

import "github.com/epochvol/epochvol/internal/store/codec"

// A placeholder stands for a corrupt block in records and versions, so that the rest can be copied to another
// store. It keeps the original checksum. It therefore fails every read, digests still match, and RepairBlock
// accepts a good copy that appears later.
//
// Layout: placeholderMagic, the original checksum(4), zeros.
const placeholderMagic = "epochvol placeholder"

func fillPlaceholder(block []byte, checksum uint32) {
	clear(block)
	codec.ByteOrder.PutUint32(block[copy(block, placeholderMagic):], checksum)
}

// IsPlaceholder reports whether block stands for the data that has checksum. A client's block never does, since it matches its checksum.
func IsPlaceholder(block []byte, checksum uint32) bool {
	return string(block[:len(placeholderMagic)]) == placeholderMagic && codec.ByteOrder.Uint32(block[len(placeholderMagic):]) == checksum &&
		ComputeChecksum(block) != checksum
}

// HasPlaceholder reports whether any block of r.Data is a placeholder.
func (r *Record) HasPlaceholder() bool {
	for index, checksum := range r.Checksums {
		if IsPlaceholder(getBlockData(r.Data, index), checksum) {
			return true
		}
	}
	return false
}
