package compression

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
)

var encodings = []pool.Encoding{pool.EncodingS2, pool.EncodingFrames}

// createBlocks returns 4 KiB blocks that start with randomBytes random bytes, and end with zeros.
func createBlocks(seed byte, byteCount, randomBytes int) []byte {
	data, source := make([]byte, byteCount), rand.NewChaCha8([32]byte{seed})
	for block := range slices.Chunk(data, pool.PageBytes) {
		_, _ = source.Read(block[:min(randomBytes, len(block))])
	}
	return data
}

func createRandomBytes(seed byte, byteCount int) []byte {
	return createBlocks(seed, byteCount, pool.PageBytes)
}

func createRows(byteCount int) (rows []byte) {
	for random := rand.New(rand.NewPCG(1, 0)); len(rows) < byteCount; {
		rows = fmt.Appendf(rows, "%d|customer-%d|%x|shipped\n", len(rows), random.IntN(1e5), random.Uint32())
	}
	return rows[:byteCount]
}

// createChunk returns a whole message, in which each element of sections is divided into blocks.
func createChunk(encoding pool.Encoding, header []byte, sections ...[]byte) Chunk {
	message := &pool.Vector{Slices: [][]byte{header}, Compression: pool.CompressionPlan{Encoding: encoding}}
	byteCount := len(header)
	for key, data := range sections {
		for block := range slices.Chunk(data, pool.PageBytes) {
			message.AppendSlice(block, nil)
			message.Compression.AppendSection(uint64(key), len(block))
		}
		byteCount += len(data)
	}
	return Chunk{Message: message, End: byteCount}
}

// measureChunk returns the size of chunk on the wire, and requires that it survives its encoding.
func measureChunk(t *testing.T, chunk Chunk) int {
	t.Helper()
	expected := slices.Concat(chunk.Message.Slices...)[chunk.Start:chunk.End]
	if !IsCompressible(chunk) {
		return len(expected)
	}
	encoded := EncodeChunk(chunk)
	if encoded == nil {
		return len(expected)
	}
	defer encoded.ReleaseBuffer()
	actual := make([]byte, len(expected))
	err := DecodeChunk(actual, encoded.Data, chunk.Message.Compression.Encoding)
	if err != nil || !bytes.Equal(actual, expected) || len(encoded.Data) >= len(expected) {
		t.Fatalf("[%d, %d) in %d bytes did not survive: error=%v", chunk.Start, chunk.End, len(encoded.Data), err)
	}
	return len(encoded.Data)
}

func TestEveryRangeOfAMessageSurvives(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	data := slices.Concat(createRows(100_000), createRandomBytes(1, 100_000), createBlocks(2, 100_000, 100))
	chooseBytes := func(maxBytes int) []byte {
		byteCount := random.IntN(1 + random.IntN(maxBytes))
		return data[random.IntN(len(data)-byteCount):][:byteCount]
	}
	for index := range 500 {
		chunk := createChunk(encodings[index%2], chooseBytes(300),
			chooseBytes(1000), chooseBytes(200_000), chooseBytes(9000))
		chunk.Start = random.IntN(chunk.End) * random.IntN(2)
		chunk.End = min(chunk.End, chunk.Start+MaxChunkBytes)
		measureChunk(t, chunk)
	}
}

func TestSizeOnTheWire(t *testing.T) {
	const byteCount = 16 * pool.PageBytes
	for name, test := range map[string]struct {
		data       []byte
		maxPercent int
	}{
		"zeros":                    {make([]byte, byteCount), 1},
		"rewrites of a log's tail": {bytes.Repeat(createBlocks(1, pool.PageBytes, 3000), 16), 6},
		"encrypted rewrites":       {bytes.Repeat(createRandomBytes(1, pool.PageBytes), 16), 15},
		"rows":                     {createRows(byteCount), 45},
		"base64, no repetitions":   {base64.StdEncoding.AppendEncode(nil, createRandomBytes(1, byteCount*3/4)), 77},
	} {
		sizeBytes := measureChunk(t, createChunk(pool.EncodingFrames, nil, test.data))
		if 100*sizeBytes > test.maxPercent*byteCount {
			t.Errorf("%s: %d bytes became %d, expected at most %d%%", name, byteCount, sizeBytes, test.maxPercent)
		}
	}
}

func TestResendInTheSmallestBatchesIsAsSmall(t *testing.T) {
	const minBatchBytes = 64 << 10
	data := bytes.Repeat(createBlocks(1, pool.PageBytes, 3000), MaxChunkBytes/pool.PageBytes)
	firstBytes, resentBytes := measureChunk(t, createChunk(pool.EncodingFrames, nil, data)), 0
	for part := range slices.Chunk(data, minBatchBytes) {
		resentBytes += measureChunk(t, createChunk(pool.EncodingFrames, nil, part))
	}
	if resentBytes > firstBytes {
		t.Errorf("resentBytes=%d exceeds firstBytes=%d", resentBytes, firstBytes)
	}
}

func TestRandomDataReachesNoCodec(t *testing.T) {
	for seed := range byte(200) {
		data := createRandomBytes(seed, pool.PageBytes*(1+int(seed)%31))
		if IsCompressible(createChunk(pool.EncodingFrames, make([]byte, 1000), data)) {
			t.Errorf("seed=%d: %d random bytes count as compressible", seed, len(data))
		}
	}
}

func TestSizeDoesNotRevealThatTwoSectionsMatch(t *testing.T) {
	secret, other := createRows(pool.PageBytes), createBlocks(1, pool.PageBytes, 2048)
	for _, encoding := range encodings {
		measurePair := func(first, second []byte) int {
			return measureChunk(t, createChunk(encoding, nil, first, second))
		}
		matchingBytes, otherBytes := measurePair(secret, secret)+measurePair(other, other), 2*measurePair(secret, other)
		if matchingBytes != otherBytes || otherBytes > 3*pool.PageBytes {
			t.Errorf("encoding=%d: matching sections take %d bytes, and different ones %d",
				encoding, matchingBytes, otherBytes)
		}
	}
}

var invalidFrames = map[string][]byte{
	"frameIndex=1: the frames end 6 bytes before":  {frameStored, 2, 2, 7, 7},
	"frameIndex=0: decodedBytes is incomplete":     {frameStored, 0x80},
	"decodedBytes=0 is outside [1, 8]":             {frameStored, 0, 0},
	"decodedBytes=268435456 is outside [1, 8]":     {frameS2, 0x80, 0x80, 0x80, 0x80, 1, 1, 0},
	"frameIndex=1: decodedBytes=1 is outside":      {frameStored, 8, 8, 1, 2, 3, 4, 5, 6, 7, 8, frameStored, 1, 1, 9},
	"bodyBytes=8 exceeds the remaining 1":          {frameStored, 8, 8, 1},
	"invalid frame: kind=0 decodedBytes=8":         {frameStored, 8, 1, 1},
	"invalid frame: kind=9":                        {9, 8, 1, 1},
	"the s2 block has decodedBytes=268435456":      {frameS2, 8, 5, 0x80, 0x80, 0x80, 0x80, 1},
	"s2: corrupt input":                            {frameS2, 8, 3, 8, 1, 1},
	"blockBytes=268435456 is outside":              {frameHuffman, 8, 5, 0x80, 0x80, 0x80, 0x80, 1},
	"frameIndex=0: read the Huffman table: input ": {frameHuffman, 8, 2, 8, 0},
}

func TestInvalidFrameIsAnError(t *testing.T) {
	for expected, encoded := range invalidFrames {
		err := DecodeChunk(make([]byte, 8), encoded, pool.EncodingFrames)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: error is %v, expected %q", encoded, err, expected)
		}
	}
}

func FuzzDecodeChunk(f *testing.F) {
	for _, encoded := range invalidFrames {
		f.Add(encoded, uint16(8))
	}
	chunk := createChunk(pool.EncodingFrames, []byte{1}, createRows(2000), make([]byte, 2000))
	f.Add(EncodeChunk(chunk).Data, uint16(chunk.End))
	f.Fuzz(func(t *testing.T, encoded []byte, decodedBytes uint16) {
		const guardBytes = 64
		destination := make([]byte, int(decodedBytes)+guardBytes)
		_ = DecodeChunk(destination[:decodedBytes], encoded, pool.EncodingFrames)
		if guard := destination[decodedBytes:]; !bytes.Equal(guard, make([]byte, guardBytes)) {
			t.Fatalf("the bytes after the destination are %x", guard)
		}
	})
}

// BenchmarkChunk measures the work of the sender and the receiver together.
func BenchmarkChunk(b *testing.B) {
	const dataBytes = 64 << 20
	for name, data := range map[string][]byte{
		"random":     createRandomBytes(1, dataBytes),
		"half zeros": createBlocks(1, dataBytes, 2048),
		"rows":       createRows(dataBytes),
	} {
		for _, sectionBytes := range []int{pool.PageBytes, MaxChunkBytes} {
			b.Run(fmt.Sprintf("%s/sectionBytes=%d", name, sectionBytes), func(b *testing.B) {
				var chunks []Chunk
				for part := range slices.Chunk(data, MaxChunkBytes) {
					sections := slices.Collect(slices.Chunk(part, sectionBytes))
					chunks = append(chunks, createChunk(pool.EncodingFrames, nil, sections...))
				}
				decoded := make([]byte, MaxChunkBytes)
				for index := 0; b.Loop(); index++ {
					if chunk := chunks[index%len(chunks)]; IsCompressible(chunk) {
						if encoded := EncodeChunk(chunk); encoded != nil {
							_ = DecodeChunk(decoded, encoded.Data, pool.EncodingFrames)
							encoded.ReleaseBuffer()
						}
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*MaxChunkBytes/pool.PageBytes), "ns/4KiB")
			})
		}
	}
}
