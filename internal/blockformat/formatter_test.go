package blockformat

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// mkfs.ext4 writes 1 KiB for a superblock's backup, and the kernel fills that block with the noise that it has read.
func TestInterruptedFormatOfPlaintextIsRepeatedDespiteNoise(t *testing.T) {
	const sizeBytes, backupOffset, dataOffset = 8 << 20, 2 << 20, 4 << 20
	f := Formatter{DevicePath: filepath.Join(t.TempDir(), "device"), SizeBytes: sizeBytes, isPlaintext: true}
	if err := os.WriteFile(f.DevicePath, bytes.Repeat([]byte{0xa5}, sizeBytes), 0o600); err != nil {
		t.Fatal(err)
	}
	var allocatedOffsets []int64
	f.HasData = func(offset, length int64) (bool, error) {
		return slices.ContainsFunc(allocatedOffsets, func(block int64) bool { return block >= offset && block < offset+length }), nil
	}
	errInterrupted := errors.New("interrupted")
	writeFormat := func(path string) error {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte("superblock"), backupOffset)
		if path == f.DevicePath {
			allocatedOffsets, err = []int64{backupOffset, sizeBytes - chunkBytes}, errors.Join(err, errInterrupted)
		}
		return errors.Join(err, file.Close())
	}
	for attemptIndex := range 2 {
		if err := f.FormatIfBlank(writeFormat); !errors.Is(err, errInterrupted) {
			t.Fatalf("attempt %d returned %v, expected a format", attemptIndex, err)
		}
	}
	allocatedOffsets = append(allocatedOffsets, dataOffset)
	if err := f.FormatIfBlank(writeFormat); err != nil {
		t.Errorf("the attempt beside data returned %v, expected no format", err)
	}
}

// The package's own directory is used too, because the temporary one may be in memory, which has no limit of 16 TiB.
func TestSampleOfFormatHasSizeOfLargestVolume(t *testing.T) {
	const sizeBytes = 64 << 40
	for _, directory := range []string{t.TempDir(), "."} {
		t.Setenv("TMPDIR", directory)
		sample, path, err := createUnlinkedFile(sizeBytes)
		if err != nil {
			t.Fatal(err)
		}
		if actualBytes, err := ReadDeviceSize(path); actualBytes != sizeBytes {
			t.Errorf("the sample in %s has %d bytes (error: %v), expected %d", directory, actualBytes, err, sizeBytes)
		}
		_ = sample.Close()
	}
}
