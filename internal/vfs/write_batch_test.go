package vfs

import (
	"bytes"
	"testing"
)

func TestWriteBatch(t *testing.T) {
	for name, filesystem := range map[string]Filesystem{"os": NewOS(), "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			file := openFile(t, filesystem, directory+"/open")
			requests := make([]Request, 3*batchDepth)
			for index := range requests {
				offset := int64(2*index) * AlignmentBytes
				requests[index] = Request{Source: openedFile{file}, Data: Vector{makePage(byte(index + 1))}, Offset: offset}
			}
			filesystem.WriteBatch(requests)
			for index, request := range requests {
				actual := makePage(0)
				requireNoError(t, request.Err, file.ReadRange(actual, request.Offset))
				if !bytes.Equal(actual, makePage(byte(index+1))) {
					t.Fatalf("request %d stored %d, expected %d", index, actual[0], index+1)
				}
			}

			closed, err := filesystem.OpenFile(directory + "/closed")
			requireNoError(t, err, closed.Close())
			requests[0].Source, requests[2].Source = openedFile{closed}, openedFile{}
			filesystem.WriteBatch(requests[:3])
			if name == "os" && requests[0].Err == nil || requests[1].Err != nil || requests[2].Err == nil {
				t.Fatalf("a closed, an open and a missing file gave %v, %v and %v",
					requests[0].Err, requests[1].Err, requests[2].Err)
			}
		})
	}
}
