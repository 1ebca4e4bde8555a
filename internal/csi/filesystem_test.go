package csi

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/test/prerequisites"
)

const testDeviceBytes = 300 << 20

// fileDevice is a sparse file in place of a volume's device.
type fileDevice struct {
	blockformat.Formatter
	t    *testing.T
	file *os.File
}

func createFileDevice(t *testing.T) *fileDevice {
	prerequisites.RequirePrograms(t, "mkfs.ext4", "mkfs.xfs", "blkid")
	d := &fileDevice{t: t}
	d.DevicePath, d.VolumeID = filepath.Join(t.TempDir(), "device"), "id-1"
	var err error
	d.file, err = os.Create(d.DevicePath)
	d.requireSuccess(err)
	t.Cleanup(func() { _ = d.file.Close() })
	d.HasData = func(offset, length int64) (bool, error) {
		dataOffset, err := d.file.Seek(offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return false, nil
		}
		return dataOffset < offset+length, err
	}
	d.setSize(testDeviceBytes)
	return d
}

func (d *fileDevice) requireSuccess(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *fileDevice) setSize(sizeBytes int64) {
	d.SizeBytes = sizeBytes
	d.requireSuccess(d.file.Truncate(sizeBytes))
}

func (d *fileDevice) writeText(offset int64, text string) {
	_, err := d.file.WriteAt([]byte(text), offset)
	d.requireSuccess(err)
}

// interruptFormat ends a format after its mkfs, and before the erasure of its marker.
func (d *fileDevice) interruptFormat(filesystemType string) {
	d.t.Helper()
	errInterrupted := errors.New("interrupted")
	err := d.FormatIfBlank(func(path string) error {
		_, err := blockformat.RunProgram(append(slices.Clone(filesystems[filesystemType].formatCommand), path)...)
		if err == nil && path == d.DevicePath {
			return errInterrupted
		}
		return err
	})
	if !errors.Is(err, errInterrupted) {
		d.t.Fatalf("the format returned %v, expected its interruption", err)
	}
}

func (d *fileDevice) eraseSuperblock() { d.writeText(0, strings.Repeat("\x00", blockBytes)) }

func TestOnlyBlankDeviceIsFormatted(t *testing.T) {
	const refusal = "only a blank volume"
	for name, test := range map[string]struct {
		prepareDevice func(d *fileDevice, filesystemType string)
		expectedError string
	}{
		"blank":         {func(*fileDevice, string) {}, ""},
		"unknown data":  {func(d *fileDevice, _ string) { d.writeText(0, "rows") }, refusal},
		"zeroed header": {func(d *fileDevice, _ string) { d.writeText(100<<20, "rows") }, refusal},
		"read error":    {func(d *fileDevice, _ string) { d.requireSuccess(d.file.Truncate(blockBytes)) }, "EOF"},
		"interrupted mkfs": {func(d *fileDevice, filesystemType string) {
			d.interruptFormat(filesystemType)
			d.eraseSuperblock()
		}, ""},
		"interrupted mkfs in a clone, and after each of two resizes": {func(d *fileDevice, filesystemType string) {
			for _, addedBytes := range []int64{3 * 512, 70 << 20} {
				d.interruptFormat(filesystemType)
				d.eraseSuperblock()
				d.setSize(d.SizeBytes + addedBytes)
				d.VolumeID += "0"
			}
		}, ""},
		"data beside an interrupted mkfs": {func(d *fileDevice, filesystemType string) {
			d.interruptFormat(filesystemType)
			d.eraseSuperblock()
			d.writeText(100<<20, "rows")
		}, refusal},
	} {
		for filesystemType, otherType := range map[string]string{"ext4": "xfs", "xfs": "ext4"} {
			t.Run(name+" "+filesystemType, func(t *testing.T) {
				d := createFileDevice(t)
				test.prepareDevice(d, filesystemType)
				actualType, err := prepareFilesystem(d.Formatter, filesystemType)
				if test.expectedError != "" {
					if err == nil || !strings.Contains(err.Error(), test.expectedError) {
						t.Fatalf("the error is %v, expected %q", err, test.expectedError)
					}
					return
				}
				if err != nil || actualType != filesystemType {
					t.Fatalf("the result is %q and %v, expected %s", actualType, err, filesystemType)
				}
				if _, err := prepareFilesystem(d.Formatter, otherType); err == nil {
					t.Fatalf("a request for %s has replaced the filesystem", otherType)
				}
			})
		}
	}
}

func TestFilesystemThatWasUsedWithItsMarkerIsKept(t *testing.T) {
	prerequisites.RequirePrograms(t, "debugfs")
	d := createFileDevice(t)
	d.interruptFormat("ext4")
	sourcePath := filepath.Join(t.TempDir(), "file")
	d.requireSuccess(os.WriteFile(sourcePath, []byte("committed"), 0o600))
	_, err := blockformat.RunProgram("debugfs", "-w", "-R", "write "+sourcePath+" file", d.DevicePath)
	d.requireSuccess(err)
	_, err = prepareFilesystem(d.Formatter, "ext4")
	d.requireSuccess(err)
	if output, err := blockformat.RunProgram("debugfs", "-R", "cat file", d.DevicePath); !strings.HasSuffix(output, "committed") {
		t.Errorf("reading the file printed %q (error: %v), expected its content", output, err)
	}
}
