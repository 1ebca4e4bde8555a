package e2e_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFioVerifiesItsWrites(t *testing.T) {
	requirePrograms(t, "fio")
	c := startCluster(t)
	uri := c.createVolume("db", "200GiB", "east")
	type fioDirection struct {
		Bytes uint64 `json:"io_bytes"`
	}
	type fioReport struct {
		Jobs []struct {
			Error       int
			Read, Write fioDirection
		}
	}
	for _, flags := range []string{
		"--rw=randwrite --bs=4k --size=16M --iodepth=32 --fsync=64",
		"--rw=randwrite --bsrange=512-128k --offset=100G --size=16M --iodepth=16",
		"--rw=write --bs=1M --offset=199G --size=8M --offset_increment=8M --numjobs=4 --iodepth=4",
	} {
		reportPath := filepath.Join(t.TempDir(), "report.json")
		executeProgram(nil, "fio", append([]string{
			"--output-format=json", "--output=" + reportPath, "--name=verify", "--ioengine=nbd", "--uri=" + uri,
			"--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0",
		}, strings.Fields(flags)...)...).requireOutput(t)
		content, err := os.ReadFile(reportPath)
		requireSuccess(t, err)
		report := decodeJSON[fioReport](t, string(content))
		if len(report.Jobs) == 0 {
			t.Fatalf("%s: fio reports no job", flags)
		}
		for _, job := range report.Jobs {
			if job.Error != 0 || job.Write.Bytes == 0 || job.Read.Bytes != job.Write.Bytes {
				t.Errorf("%s: job is %+v, expected every written byte to be verified", flags, job)
			}
		}
	}
	c.runCommand("volume", "verify", "db")
}

func TestQemuIOReadsWhatItWrote(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t)
	arguments := []string{"--format", "raw", c.createVolume("db", "200GiB", "east", "--mode", "sync")}
	for _, command := range []string{
		"read -P 0 0 1M",
		"write -P 0x11 0 32M", "read -P 0x11 0 32M",
		"write -f -P 0x22 4608 512", "read -P 0x11 4096 512", "read -P 0x22 4608 512", "read -P 0x11 5120 3072",
		"write -P 0x33 10001 7", "read -P 0x11 10000 1", "read -P 0x33 10001 7", "read -P 0x11 10008 1",
		"write -z 1049088 1M", "read -P 0x11 1M 512", "read -P 0 1049088 1M", "read -P 0x11 2097664 512",
		"discard 4M 4M", "read -P 0 4M 4M", "read -P 0x11 8M 4k",
		"write -P 0x44 214748364288 512", "flush", "read -P 0x44 214748364288 512",
	} {
		arguments = append(arguments, "--cmd", command)
	}
	if output := executeProgram(nil, "qemu-io", arguments...).requireOutput(t); strings.Contains(output, "failed") {
		t.Error(output)
	}
	c.runCommand("volume", "verify", "db")
}

const imageBytes = 48 << 20

// writeSparseImage returns a 48 MiB file with random data in the first and the last third.
func writeSparseImage(t *testing.T, seed byte) (path string, content []byte) {
	t.Helper()
	content = make([]byte, imageBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	clear(content[imageBytes/3 : 2*imageBytes/3])
	path = filepath.Join(t.TempDir(), "image.raw")
	requireSuccess(t, os.WriteFile(path, content, 0o600))
	return path, content
}

func TestQemuImgConvertsComparesAndMaps(t *testing.T) {
	requirePrograms(t, "qemu-img")
	c := startCluster(t)
	uri := c.createVolume("db", "48MiB", "west")
	runQemuImg := func(arguments ...string) string {
		return executeProgram(nil, "qemu-img", arguments...).requireOutput(t)
	}
	if size := decodeJSON[map[string]any](t, runQemuImg("info", "--output=json", uri))["virtual-size"]; size != float64(imageBytes) {
		t.Errorf("virtual size is %v, expected %d", size, imageBytes)
	}
	imagePath, _ := writeSparseImage(t, 1)
	runQemuImg("convert", "-n", "-W", "-f", "raw", "-O", "raw", imagePath, uri)
	runQemuImg("compare", "-f", "raw", "-F", "raw", imagePath, uri)

	type extent struct {
		Length uint64
		Zero   bool
	}
	var zeroBytes uint64
	for _, entry := range decodeJSON[[]extent](t, runQemuImg("map", "--output=json", "-f", "raw", uri)) {
		if entry.Zero {
			zeroBytes += entry.Length
		}
	}
	if zeroBytes != imageBytes/3 {
		t.Errorf("block status reports %d zero bytes, expected %d", zeroBytes, imageBytes/3)
	}
}

func TestNbdcopyCopiesThroughTwoRegions(t *testing.T) {
	requirePrograms(t, "nbdcopy")
	c := startCluster(t)
	firstURI, secondURI := c.createVolume("first", "48MiB", "east"), c.createVolume("second", "48MiB", "north")
	// The second round overwrites the first.
	for seed := range byte(2) {
		imagePath, expected := writeSparseImage(t, seed)
		copyPath := filepath.Join(t.TempDir(), "copy.raw")
		for _, endpoints := range [][2]string{{imagePath, firstURI}, {firstURI, secondURI}, {secondURI, copyPath}} {
			executeProgram(nil, "nbdcopy", "--flush", "--connections=4", "--threads=4", endpoints[0], endpoints[1]).requireOutput(t)
		}
		if actual, err := os.ReadFile(copyPath); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("seed=%d: the copy differs from the image (error %v)", seed, err)
		}
	}
}
