package store

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// copyingFilesystem cannot turn copy-on-write off.
type copyingFilesystem struct{ *vfs.Memory }

func (copyingFilesystem) DisableCopyOnWrite(string) error { return vfs.ErrCopyOnWrite }

func TestOnlyExistingStoreOpensWithCopyOnWrite(t *testing.T) {
	memory := vfs.NewMemory()
	openAndCommit := func(filesystem vfs.Filesystem) error {
		s, err := OpenStore(Options{Filesystem: filesystem, Directory: "/store", CapacityBytes: 64 << 20})
		if err != nil {
			return err
		}
		s.SetMetadata(0, []byte("node"))
		return s.Close()
	}
	for range 2 {
		if err := openAndCommit(copyingFilesystem{memory}); !errors.Is(err, vfs.ErrCopyOnWrite) {
			t.Fatalf("creating a store returned %v, expected ErrCopyOnWrite", err)
		}
	}
	for _, filesystem := range []vfs.Filesystem{memory, copyingFilesystem{memory}} {
		if err := openAndCommit(filesystem); err != nil {
			t.Fatalf("opening the store on %T: %v", filesystem, err)
		}
	}
}
