package vfs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// createVector returns bufferCount buffers of random data. A third directly follow their predecessors in memory.
func createVector(bufferCount int) (data Vector) {
	random := rand.NewChaCha8([32]byte{})
	memory := AllocateBuffer(3 * bufferCount * AlignmentBytes)
	_, _ = random.Read(memory)
	for index := range bufferCount {
		memory = memory[min(index%3, 1)*AlignmentBytes:]
		sizeBytes := (1 + index%2) * AlignmentBytes
		data, memory = append(data, memory[:sizeBytes]), memory[sizeBytes:]
	}
	return data
}

func TestEachKindOfWriteStoresWholeVector(t *testing.T) {
	writes := map[string]func(File, Vector) error{
		"blocking": func(file File, data Vector) error { return file.WriteRange(AlignmentBytes, data...) },
		"batch": func(file File, data Vector) error {
			requests := []Request{{Source: openedFile{file}, Data: data, Offset: AlignmentBytes}}
			NewOS().WriteBatch(requests)
			return requests[0].Err
		},
		"durable": func(file File, data Vector) error {
			result := make(chan error, 1)
			file.(DurableWriter).StartDurableWrite(data, AlignmentBytes, func(err error) { result <- err })
			return <-result
		},
	}
	for name, write := range writes {
		for _, bufferCount := range []int{1, 7, 2 * maxRegionCount} {
			t.Run(fmt.Sprintf("%s/%d", name, bufferCount), func(t *testing.T) {
				file, data := openFile(t, NewOS(), t.TempDir()+"/file"), createVector(bufferCount)
				expected := slices.Concat(makePage(0), bytes.Join(data, nil), makePage(0))
				actual := AllocateBuffer(len(expected))
				requireNoError(t, write(file, data), file.ReadRange(actual, 0))
				if !bytes.Equal(actual, expected) {
					t.Fatal("the file differs from the concatenated buffers")
				}
			})
		}
	}
}

func TestSplitAtKeepsVector(t *testing.T) {
	data := createVector(5)
	expected := bytes.Join(data, nil)
	for sizeBytes := 0; sizeBytes <= len(expected)+AlignmentBytes; sizeBytes += AlignmentBytes {
		prefix, suffix := data.SplitAt(sizeBytes)
		if prefix.CountBytes() != min(sizeBytes, len(expected)) || !bytes.Equal(bytes.Join(slices.Concat(prefix, suffix), nil), expected) {
			t.Fatalf("sizeBytes=%d gave prefixBytes=%d suffixBytes=%d, or other data", sizeBytes, prefix.CountBytes(), suffix.CountBytes())
		}
		if !bytes.Equal(bytes.Join(data, nil), expected) {
			t.Fatalf("sizeBytes=%d modified the vector", sizeBytes)
		}
	}
}
