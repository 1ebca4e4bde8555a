package blockformat

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

const (
	// LUKSHeaderBytes precede the encrypted data of a volume that OpenLUKS has encrypted.
	LUKSHeaderBytes = 16 << 20
	// MinLUKSBytes is the size of the smallest volume that can be encrypted.
	MinLUKSBytes = 2 * LUKSHeaderBytes
	// A key is random, so that its derivation can be cheap: a node opens hundreds of volumes after a
	// failover, and cryptsetup's default takes 2 s and 1 GiB for each.
	minKeyBytes       = 32
	keyIterationCount = 1000
	// MaxKeyBytes is cryptsetup's limit for a key file.
	MaxKeyBytes = 8 << 20

	luksContentType = "crypto_LUKS"
	// The mapping of /dev/nbdN is /dev/mapper/epochvol-nbdN. The kernel reuses no N that is open.
	mappingPrefix = "/dev/mapper/epochvol-"
	// wrongKeyStatus is an exit status of cryptsetup.
	wrongKeyStatus = 2
)

var (
	// ErrWrongKey means that no key slot of the LUKS header has the key.
	ErrWrongKey = errors.New("the key does not open the volume")
	// ErrNotEncrypted means that the device has data, and no LUKS header.
	ErrNotEncrypted = errors.New("only a blank volume is encrypted")
)

// ValidateKey checks the length of a key. Its error does not contain the key.
func ValidateKey(key []byte) error {
	if len(key) < minKeyBytes || len(key) > MaxKeyBytes {
		return fmt.Errorf("the key has %d bytes, expected %d to %d random bytes", len(key), minKeyBytes, MaxKeyBytes)
	}
	return nil
}

// GetMappingPath returns the path at which OpenLUKS provides the plaintext of /dev/nbdN.
func GetMappingPath(devicePath string) string { return mappingPrefix + filepath.Base(devicePath) }

// FindBackingDevice returns the /dev/nbdN below the mapping path, or "" if path is not a mapping of
// OpenLUKS. path is in /dev/mapper, or is /dev/dm-N.
func FindBackingDevice(path string) string {
	if strings.HasPrefix(path, "/dev/dm-") {
		name, _ := os.ReadFile(filepath.Join("/sys/block", filepath.Base(path), "dm/name")) // It may have been removed.
		path = "/dev/mapper/" + strings.TrimSpace(string(name))
	}
	if name, isMapping := strings.CutPrefix(path, mappingPrefix); isMapping && strings.HasPrefix(name, "nbd") {
		return "/dev/" + name
	}
	return ""
}

// HasMapping reports whether OpenLUKS has opened devicePath.
func HasMapping(devicePath string) (bool, error) {
	holders, err := os.ReadDir(filepath.Join("/sys/block", filepath.Base(devicePath), "holders"))
	for _, holder := range holders {
		if FindBackingDevice("/dev/"+holder.Name()) == devicePath {
			return true, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return false, err
}

// OpenLUKS returns the formatter of the plaintext, after it has encrypted the device if that is blank.
// The plaintext is then blank too. The device must have no mapping.
func (f Formatter) OpenLUKS(key []byte, isReadOnly bool) (Formatter, error) {
	if f.SizeBytes < MinLUKSBytes || f.SizeBytes%blockBytes != 0 {
		return Formatter{}, fmt.Errorf("%s has %d bytes: encryption needs a multiple of %d, and at least %d",
			f.DevicePath, f.SizeBytes, blockBytes, MinLUKSBytes)
	}
	if !isReadOnly {
		if err := f.encryptIfBlank(key); err != nil {
			return Formatter{}, err
		}
	}
	contentType, err := f.ReadContentType()
	if err != nil {
		return Formatter{}, err
	}
	if contentType != luksContentType {
		return Formatter{}, fmt.Errorf("the volume holds %s, expected LUKS: %w",
			cmp.Or(contentType, "data without a signature"), ErrNotEncrypted)
	}
	plaintext, err := f.openMapping(key, isReadOnly)
	if err == nil && !isReadOnly {
		err = plaintext.zeroEndsIfUnallocated()
	}
	return plaintext, err
}

// zeroEndsIfUnallocated keeps programs from finding a signature in the noise of a new plaintext.
func (f Formatter) zeroEndsIfUnallocated() error {
	if hasData, err := f.HasData(0, f.SizeBytes); err != nil || hasData {
		return err
	}
	return f.runWithDevice(func(d openedDevice) error {
		return d.writeSynced(deviceWrite{0, zeroChunk[:]}, deviceWrite{f.SizeBytes - chunkBytes, zeroChunk[:]})
	})
}

func (f Formatter) openMapping(key []byte, isReadOnly bool) (Formatter, error) {
	plaintext := Formatter{DevicePath: GetMappingPath(f.DevicePath), VolumeID: f.VolumeID, isPlaintext: true}
	// Without the kernel's keyring, a resize needs no key.
	command := []string{"cryptsetup", "open", "--key-file", "-", "--disable-keyring", "--allow-discards"}
	if isReadOnly {
		command = append(command, "--readonly")
	}
	_, err := runWithInput(key, append(command, f.DevicePath, filepath.Base(plaintext.DevicePath))...)
	if GetExitStatus(err) == wrongKeyStatus {
		return Formatter{}, ErrWrongKey
	} else if err != nil {
		return Formatter{}, err
	}
	dataOffset, err := readDataOffset(plaintext.DevicePath)
	if err != nil {
		return Formatter{}, err
	}
	plaintext.HasData = func(offset, length int64) (bool, error) { return f.HasData(dataOffset+offset, length) }
	plaintext.SizeBytes, err = ReadDeviceSize(plaintext.DevicePath)
	return plaintext, err
}

var dataOffsetPattern = regexp.MustCompile(`(?m)^\s*offset:\s+(\d+) `)

// readDataOffset returns the size of the header below a mapping, which another program may have written.
func readDataOffset(mappingPath string) (int64, error) {
	output, err := RunProgram("cryptsetup", "status", filepath.Base(mappingPath))
	if err != nil {
		return 0, err
	}
	match := dataOffsetPattern.FindStringSubmatch(output)
	if match == nil {
		return 0, fmt.Errorf("the status of %s has no offset: %s", mappingPath, output)
	}
	sectorCount, err := strconv.ParseInt(match[1], 10, 64)
	return sectorCount * sectorBytes, err
}

// CheckKey returns ErrWrongKey unless key opens the LUKS header of devicePath.
func CheckKey(devicePath string, key []byte) error {
	_, err := runWithInput(key, "cryptsetup", "open", "--test-passphrase", "--key-file", "-", devicePath)
	if GetExitStatus(err) == wrongKeyStatus {
		return ErrWrongKey
	}
	return err
}

// ReadDeviceSize returns the size in bytes of a block device.
func ReadDeviceSize(devicePath string) (int64, error) {
	file, err := os.Open(devicePath)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Seek(0, io.SeekEnd)
}

// GrowLUKS extends the mapping of devicePath, if it has one, to the device's size.
func GrowLUKS(devicePath string) error { return changeMapping("resize", devicePath) }

// CloseLUKS removes the mapping of devicePath, if it has one. It fails while the mapping is in use.
func CloseLUKS(devicePath string) error { return changeMapping("close", devicePath) }

// CloseLUKSWhenUnused makes the kernel remove the mapping of devicePath, if it has one, at its last close.
func CloseLUKSWhenUnused(devicePath string) error {
	return changeMapping("close", devicePath, "--deferred")
}

func changeMapping(operation, devicePath string, flags ...string) error {
	hasMapping, err := HasMapping(devicePath)
	if hasMapping {
		_, err = RunProgram(append([]string{"cryptsetup", operation, filepath.Base(GetMappingPath(devicePath))}, flags...)...)
	}
	return err
}
