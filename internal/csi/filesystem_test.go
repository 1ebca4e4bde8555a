package csi

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/test/prerequisites"
)

func TestOnlyBlankDeviceIsFormatted(t *testing.T) {
	prerequisites.RequirePrograms(t, "mkfs.ext4", "mkfs.xfs", "blkid")
	const sizeBytes = 300 << 20
	for name, test := range map[string]struct {
		header, marker, expectedError string
		unreadableBytes               int64
	}{
		"blank":            {},
		"interrupted mkfs": {header: "partial", marker: formatMarkerPrefix + "id-1"},
		"foreign marker":   {marker: formatMarkerPrefix + "id-12", expectedError: "only a blank volume"},
		"unknown data":     {header: "rows", expectedError: "only a blank volume"},
		"read error":       {unreadableBytes: blockBytes, expectedError: "EOF"},
	} {
		for filesystemType, otherType := range map[string]string{"ext4": "xfs", "xfs": "ext4"} {
			t.Run(name+" "+filesystemType, func(t *testing.T) {
				f := formatter{devicePath: filepath.Join(t.TempDir(), "device"), sizeBytes: sizeBytes, volumeID: "id-1"}
				if err := errors.Join(os.WriteFile(f.devicePath, []byte(test.header), 0o600),
					os.Truncate(f.devicePath, sizeBytes-test.unreadableBytes), f.writeMarkerBlock([]byte(test.marker))); err != nil {
					t.Fatal(err)
				}
				actualType, err := f.prepareFilesystem(filesystemType)
				if test.expectedError != "" {
					if err == nil || !strings.Contains(err.Error(), test.expectedError) {
						t.Fatalf("the error is %v, expected %q", err, test.expectedError)
					}
					return
				}
				if err != nil || actualType != filesystemType {
					t.Fatalf("the result is %q and %v, expected %s", actualType, err, filesystemType)
				}
				if _, err := f.prepareFilesystem(otherType); err == nil {
					t.Fatalf("a request for %s has replaced the filesystem", otherType)
				}
			})
		}
	}
}
