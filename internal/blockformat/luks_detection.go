package blockformat

import (
	"bytes"
	"encoding/json"
	"io"
	"strconv"
)

const (
	luks2Magic = "LUKS\xba\xbe\x00\x02"
	// The JSON of the metadata starts at this offset, and is padded with zeros.
	luks2JSONOffset = 4096
)

// HasOwnLUKSHeader reports whether volume starts with a header that any release of this package has
// written. Those have a smaller area for key slots than cryptsetup's default, also after a change of the key.
func HasOwnLUKSHeader(volume io.ReaderAt) (bool, error) {
	header := make([]byte, luksMetadataBytes)
	if _, err := volume.ReadAt(header, 0); err != nil && err != io.EOF {
		return false, err
	}
	var metadata struct {
		Config struct {
			KeySlotsBytes string `json:"keyslots_size"`
		} `json:"config"`
	}
	encoded, _, _ := bytes.Cut(header[luks2JSONOffset:], []byte{0})
	return bytes.HasPrefix(header, []byte(luks2Magic)) && json.Unmarshal(encoded, &metadata) == nil &&
		metadata.Config.KeySlotsBytes == strconv.Itoa(luksKeySlotsBytes), nil
}
