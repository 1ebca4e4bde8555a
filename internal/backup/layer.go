package backup

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

// A layer's content is a table, and then the 4 KiB blocks of its data extents in ascending order.
// A block that extends past the volume's end is padded with zeros. The table is:
//
//	"epochvol layer 1 " NAME "\n"
//	the data extents, then the extents that have become zeros
//
// Each list is ascending. An extent is two unsigned varints: its block count, and its distance in blocks
// from the end of the previous extent, or from the segment's start. The block count 0 ends a list.

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// layerTable has two disjoint sets.
type layerTable struct{ data, zeros blockSet }

func formatLayerHeader(name string) string {
	return fmt.Sprintf("epochvol layer %d %s\n", formatVersion, name)
}

func writeLayerTable(output io.Writer, name string, table layerTable) (checksum uint32, _ error) {
	hash := crc32.New(castagnoliTable)
	buffered := bufio.NewWriter(io.MultiWriter(output, hash)) // Flush returns any earlier error.
	_, _ = buffered.WriteString(formatLayerHeader(name))
	for _, blocks := range []blockSet{table.data, table.zeros} {
		previousEnd := int64(0)
		for start, end := range blocks.iterateRuns() {
			encoded := binary.AppendUvarint(buffered.AvailableBuffer(), uint64(end-start))
			_, _ = buffered.Write(binary.AppendUvarint(encoded, uint64(start-previousEnd)))
			previousEnd = end
		}
		_ = buffered.WriteByte(0)
	}
	err := buffered.Flush()
	return hash.Sum32(), err
}

// layerReader is positioned at the layer's data.
type layerReader struct {
	*objectReader
	expected layer
	table    layerTable
	content  *bufio.Reader
}

// openLayer reads and verifies the table of a layer of a segment with blockCount blocks.
func (c *chain) openLayer(
	ctx context.Context, object objectstore.Object, expected layer, blockCount int64,
) (*layerReader, error) {
	decoded, err := openObject(ctx, c.store, object, c.key)
	if err != nil {
		return nil, err
	}
	r := &layerReader{objectReader: decoded, expected: expected, content: bufio.NewReader(decoded)}
	if err := r.readTable(blockCount); err != nil {
		r.Close()
		return nil, r.explainError(err)
	}
	return r, nil
}

func (r *layerReader) readTable(blockCount int64) (err error) {
	if _, err := r.content.Discard(len(formatLayerHeader(r.expected.Name))); err != nil {
		return err
	}
	if r.table.data, err = readExtents(r.content, uint64(blockCount)); err != nil {
		return err
	}
	if r.table.zeros, err = readExtents(r.content, uint64(blockCount)); err != nil {
		return err
	}
	// The encoding is canonical, so this is the checksum of the extents as they were understood.
	if checksum, _ := writeLayerTable(io.Discard, r.expected.Name, r.table); checksum != r.expected.TableCRC32C {
		return fmt.Errorf("its table has the checksum %08x, expected %08x", checksum, r.expected.TableCRC32C)
	}
	return nil
}

func readExtents(input io.ByteReader, blockCount uint64) (blockSet, error) {
	blocks := createBlockSet(int64(blockCount))
	for end := uint64(0); ; {
		length, err := binary.ReadUvarint(input)
		if err != nil || length == 0 {
			return blocks, err
		}
		distance, err := binary.ReadUvarint(input)
		if err != nil {
			return nil, err
		}
		if distance > blockCount-end || length > blockCount-end-distance {
			return nil, fmt.Errorf("an extent ends after the segment's %d blocks", blockCount)
		}
		end += distance + length
		blocks.addRange(int64(end-length), int64(end))
	}
}

// readData fills data with the next blocks. They are unverified until verifyLayer has succeeded.
func (r *layerReader) readData(data []byte) error {
	if _, err := io.ReadFull(r.content, data); err != nil {
		return r.explainError(err)
	}
	return nil
}

// verifyLayer requires that all data has been read.
func (r *layerReader) verifyLayer() error {
	if _, err := r.content.ReadByte(); err == nil {
		return r.explainError(errors.New("it has more data than extents"))
	} else if err != io.EOF {
		return r.explainError(err)
	}
	if digest := r.stored.getDigest(); digest != r.expected.SHA256 {
		return r.explainError(fmt.Errorf("its SHA-256 is %s, expected %s", digest, r.expected.SHA256))
	}
	return nil
}
