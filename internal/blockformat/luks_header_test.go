package blockformat

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/test/knownissue"
)

// createInterruptedHeader returns a device that has the first writeCount writes of header, and then userWrites.
func createInterruptedHeader(t *testing.T, header []byte, writeCount int, userWrites ...deviceWrite) Formatter {
	f := Formatter{DevicePath: filepath.Join(t.TempDir(), "device"), SizeBytes: MinLUKSBytes}
	f.HasData = func(int64, int64) (bool, error) { return true, nil }
	err := errors.Join(os.WriteFile(f.DevicePath, nil, 0o600), os.Truncate(f.DevicePath, f.SizeBytes),
		f.runWithDevice(func(d openedDevice) error {
			return d.writeSynced(append(listLUKSWrites(header)[:writeCount], userWrites...)...)
		}))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func readDevice(t *testing.T, f Formatter) []byte {
	content, err := os.ReadFile(f.DevicePath)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestLUKSHeaderIsReplacedOnlyWhileUnusableAndAlone(t *testing.T) {
	header := make([]byte, luksUsedBytes)
	_, _ = rand.Read(header) // It never fails.
	rows := []byte("rows")
	for name, test := range map[string]struct {
		writeCount int
		userWrites []deviceWrite
		expected   error
	}{
		"blank":                   {0, nil, nil},
		"marker":                  {1, nil, nil},
		"key slots":               {2, nil, nil},
		"complete":                {3, nil, errForeignData},
		"data after the header":   {2, []deviceWrite{{LUKSHeaderBytes, rows}}, errForeignData},
		"data in the key slots":   {2, []deviceWrite{{1 << 20, rows}}, errForeignData},
		"data in the last sector": {1, []deviceWrite{{MinLUKSBytes - sectorBytes, rows}}, errForeignData},
	} {
		t.Run(name, func(t *testing.T) {
			f := createInterruptedHeader(t, header, test.writeCount, test.userWrites...)
			before := readDevice(t, f)
			if isComplete := test.writeCount == 3; isComplete == isZero(before[blockBytes:luksKeySlotsStart]) {
				t.Errorf("isComplete=%t, and the metadata must be on the device exactly then", isComplete)
			}
			if err := f.runWithDevice(openedDevice.eraseLUKSHeader); !errors.Is(err, test.expected) {
				t.Fatalf("the error is %v, expected %v", err, test.expected)
			}
			if test.expected == nil {
				clear(before[blockBytes:])
			}
			if !bytes.Equal(readDevice(t, f), before) {
				t.Error("the content is wrong, expected no change after an error, and otherwise only the marker")
			}
		})
	}
}

// 77829a80 wrote its marker to the last MiB, and then let cryptsetup write the key slots to the device.
func TestIncompleteHeaderOfPreviousReleaseIsReplaced(t *testing.T) {
	header := make([]byte, luksUsedBytes)
	_, _ = rand.Read(header) // It never fails.
	f := createInterruptedHeader(t, header, 0,
		deviceWrite{MinLUKSBytes - 1<<20, []byte(MarkerPrefix + "0000000000000001-1")},
		deviceWrite{luksKeySlotsStart, header[luksKeySlotsStart:]})
	knownissue.ExpectFailure(t, "An encryption that 77829a80 left incomplete is not repeated",
		f.runWithDevice(openedDevice.eraseLUKSHeader), errForeignData.Error())
}
