package blockformat

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A header is created in memory, and reaches the device in three synced steps: a marker in the first
// block, the key slots, and the two copies of the metadata in one request. So no program can open the
// volume before the format is complete, and the last step erases the marker.
//
// The marker has MarkerPrefix, and then the little-endian CRC-32 of each block of the header.
const (
	luksMetadataBytes = 16 << 10
	luksKeySlotsStart = 2 * luksMetadataBytes
	luksKeySlotsBytes = 2 << 20
	luksUsedBytes     = luksKeySlotsStart + luksKeySlotsBytes
)

// encryptIfBlank writes a LUKS header only to a device without data.
func (f Formatter) encryptIfBlank(key []byte) error {
	err := f.runWithDevice(func(d openedDevice) error {
		if hasOmittedData, err := d.HasData(d.SizeBytes, -1); err != nil || hasOmittedData {
			return err
		}
		if err := d.eraseLUKSHeader(); err != nil {
			return err
		}
		header, err := createLUKSHeader(key)
		if err != nil {
			return err
		}
		for _, write := range listLUKSWrites(header) {
			if err := d.writeSynced(write); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errForeignData) {
		return nil
	}
	return err
}

// eraseLUKSHeader is eraseFormat for the blocks whose checksums the marker has, if there is one.
func (d openedDevice) eraseLUKSHeader() error {
	firstBlock, err := d.readChunk(0, blockBytes)
	if err != nil {
		return err
	}
	if !isMarker(firstBlock) {
		return d.eraseFormat(acceptNoBlock)
	}
	checksums := slices.Clone(firstBlock[len(MarkerPrefix):])
	return d.eraseFormat(func(offset int64, block []byte) (bool, error) {
		return offset < luksUsedBytes &&
			crc32.ChecksumIEEE(block) == binary.LittleEndian.Uint32(checksums[offset/blockBytes*crc32.Size:]), nil
	})
}

func listLUKSWrites(header []byte) []deviceWrite {
	var checksums []byte
	for block := range slices.Chunk(header, blockBytes) {
		checksums = binary.LittleEndian.AppendUint32(checksums, crc32.ChecksumIEEE(block))
	}
	return []deviceWrite{
		{0, createMarker(checksums)}, {luksKeySlotsStart, header[luksKeySlotsStart:]}, {0, header[:luksKeySlotsStart]},
	}
}

// createLUKSHeader returns luksUsedBytes, which suit a device of any size.
func createLUKSHeader(key []byte) ([]byte, error) {
	descriptor, err := unix.MemfdCreate("LUKS header", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a file in memory for the LUKS header: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "LUKS header")
	defer file.Close()
	if err := file.Truncate(MinLUKSBytes); err != nil {
		return nil, err
	}
	_, err = runWithInput(key, "cryptsetup", "luksFormat", "--batch-mode", "--key-file", "-", "--type", "luks2",
		"--cipher", "aes-xts-plain64", "--key-size", "512", "--sector-size", strconv.Itoa(blockBytes),
		"--pbkdf", "pbkdf2", "--pbkdf-force-iterations", strconv.Itoa(keyIterationCount),
		"--offset", strconv.Itoa(LUKSHeaderBytes/sectorBytes), "--luks2-metadata-size", strconv.Itoa(luksMetadataBytes),
		"--luks2-keyslots-size", strconv.Itoa(luksKeySlotsBytes), getDescriptorPath(file))
	if err != nil {
		return nil, err
	}
	header := make([]byte, luksUsedBytes)
	_, err = file.ReadAt(header, 0)
	return header, err
}
