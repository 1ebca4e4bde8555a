package csi

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/test/knownissue"
	"github.com/epochvol/epochvol/test/prerequisites"
)

func TestOnlyBlankDeviceIsFormatted(t *testing.T) {
	prerequisites.RequirePrograms(t, "mkfs.ext4", "mkfs.xfs", "blkid")
	const sizeBytes = 300 << 20
	for name, test := range map[string]struct {
		header, marker, expectedError string
		unreadableBytes               int64
		hasData                       bool
	}{
		"blank":            {},
		"interrupted mkfs": {header: "partial", marker: blockformat.MarkerPrefix + "id-1"},
		"foreign marker":   {marker: blockformat.MarkerPrefix + "id-12", expectedError: "only a blank volume"},
		"unknown data":     {header: "rows", expectedError: "only a blank volume"},
		"zeroed header":    {hasData: true, expectedError: "only a blank volume"},
		"read error":       {unreadableBytes: blockBytes, expectedError: "EOF"},
	} {
		for filesystemType, otherType := range map[string]string{"ext4": "xfs", "xfs": "ext4"} {
			t.Run(name+" "+filesystemType, func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "device")
				f := blockformat.Formatter{DevicePath: path, SizeBytes: sizeBytes, VolumeID: "id-1"}
				f.HasData = func(int64, int64) (bool, error) { return test.hasData, nil }
				file, err := os.Create(path)
				if err != nil {
					t.Fatal(err)
				}
				_, headerErr := file.WriteString(test.header)
				_, markerErr := file.WriteAt([]byte(test.marker), sizeBytes-1<<20)
				if err := errors.Join(headerErr, markerErr, file.Truncate(sizeBytes-test.unreadableBytes), file.Close()); err != nil {
					t.Fatal(err)
				}
				actualType, err := prepareFilesystem(f, filesystemType)
				if test.expectedError != "" {
					if err == nil || !strings.Contains(err.Error(), test.expectedError) {
						t.Fatalf("the error is %v, expected %q", err, test.expectedError)
					}
					return
				}
				if err != nil || actualType != filesystemType {
					t.Fatalf("the result is %q and %v, expected %s", actualType, err, filesystemType)
				}
				if _, err := prepareFilesystem(f, otherType); err == nil {
					t.Fatalf("a request for %s has replaced the filesystem", otherType)
				}
			})
		}
	}
}

func TestInterruptedFormatIsRepeatedAfterResize(t *testing.T) {
	prerequisites.RequirePrograms(t, "mkfs.ext4", "blkid")
	f := blockformat.Formatter{DevicePath: filepath.Join(t.TempDir(), "device"), SizeBytes: 32 << 20, VolumeID: "id-1"}
	hasData, errInterrupted := false, errors.New("interrupted")
	f.HasData = func(int64, int64) (bool, error) { return hasData, nil }
	if err := errors.Join(os.WriteFile(f.DevicePath, nil, 0o600), os.Truncate(f.DevicePath, f.SizeBytes)); err != nil {
		t.Fatal(err)
	}
	if err := f.FormatIfBlank(func() error { return errInterrupted }); !errors.Is(err, errInterrupted) {
		t.Fatalf("the format returned %v, expected its interruption", err)
	}
	f.SizeBytes, hasData = 64<<20, true // The marker is now in the middle.
	if err := os.Truncate(f.DevicePath, f.SizeBytes); err != nil {
		t.Fatal(err)
	}
	_, err := prepareFilesystem(f, "ext4")
	knownissue.ExpectFailure(t, "An interrupted format is not repeated after a resize or in a clone", err)
}
