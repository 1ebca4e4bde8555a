package e2e_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/test/guest"
)

// searchFiles returns those of texts that occur in a file below directory, and the files' total size.
func searchFiles(t *testing.T, directory string, texts ...string) (isFound map[string]bool, totalBytes int) {
	t.Helper()
	isFound = map[string]bool{}
	requireSuccess(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		totalBytes += len(content)
		for _, text := range texts {
			if bytes.Contains(content, []byte(text)) {
				isFound[text] = true
			}
		}
		return err
	}))
	return isFound, totalBytes
}

func TestDeviceFindsOneAllocatedBlock(t *testing.T) {
	const sizeBytes, dataOffset = 1 << 40, 700 << 30
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "1TiB", "east")
	device, err := c.openClient().OpenDevice(t.Context(), "db")
	requireSuccess(t, err)
	defer device.Close()
	_, err = device.WriteAt([]byte{1}, dataOffset)
	requireSuccess(t, err)
	for bounds, expected := range map[[2]int64]bool{
		{0, sizeBytes}: true, {0, dataOffset}: false, {dataOffset + blockBytes, sizeBytes}: false,
	} {
		if actual, err := device.HasData(bounds[0], bounds[1]-bounds[0]); err != nil || actual != expected {
			t.Errorf("HasData of %v returned %t and %v, expected %t", bounds, actual, err, expected)
		}
	}
}

func TestEncryptedDeviceStoresNoPlaintext(t *testing.T) {
	const secretText, controlText, key = "confidential-row", "unencrypted-row", "6f1d3c0a9b8e47d2a5c4e3f20718b9d6"
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "256MiB")
	c.createVolume("db", "64MiB", "east", "--standby", "west")
	c.createVolume("plain", "32MiB", "east")
	c.createVolume("interrupted", "32MiB", "east")
	c.createVolume("unaligned", fmt.Sprint(32<<20+512), "east")
	h := c.startGuestHost(guest.Linux61)
	h.RunScript(fmt.Sprintf("printf %s >/run/key; printf x%[1]s >/run/other; yes %s | head -c 1M >/run/rows", key, secretText))

	t.Log("A bad key and a volume with other data are refused, and stay unattached.")
	h.RunScript(fmt.Sprintf("echo %s | dd of=%s conv=fsync; epochvol attachment remove plain", controlText, h.addDevice("plain")))
	h.expectError("echo short | epochvol attachment add db --device --key-file -", "expected 32 to")
	h.expectError("epochvol attachment add plain --device --key-file /run/key", "only a blank volume is encrypted")
	h.RunScript(fmt.Sprintf(`device=%s; dd if=/dev/zero of=$device bs=1M count=1
		echo %s | dd of=$device bs=1M seek=9 conv=fsync; epochvol attachment remove plain`, h.addDevice("plain"), controlText))
	h.expectError("epochvol attachment add plain --device --key-file /run/key", "only a blank volume is encrypted")
	h.RunScript(fmt.Sprintf("echo row | dd of=%s bs=1M seek=32 conv=fsync; udevadm settle; epochvol attachment remove unaligned",
		h.addDevice("unaligned")))
	h.expectError("epochvol attachment add unaligned --device --key-file /run/key", "only a blank volume is encrypted")
	h.expectOutput("epochvol attachment list --json", "[]")

	t.Log("A blank volume of an unaligned size is encrypted.")
	c.createVolume("blank", fmt.Sprint(32<<20+512), "east")
	h.addDevice("blank --key-file /run/key")
	h.RunScript("epochvol attachment remove blank")

	t.Log("The smaller header of another program opens, and data before the usual header's end stays.")
	c.createVolume("imported", "32MiB", "east")
	h.RunScript(`device=$(epochvol attachment add imported --device)
		cryptsetup luksFormat --batch-mode --type luks1 --pbkdf-force-iterations 1000 --key-file /run/key $device
		cryptsetup open --key-file /run/key $device imported; echo row | dd of=/dev/mapper/imported conv=fsync
		udevadm settle; cryptsetup close imported; udevadm settle; epochvol attachment remove imported`)
	h.expectOutput("head -c 3 "+h.addDevice("imported --key-file /run/key"), "row")
	h.RunScript("udevadm settle; epochvol attachment remove imported")

	t.Log("An interrupted format is repeated, and leaves a blank plaintext.")
	// The marker has the checksums of the header's 520 blocks. The key slots start at 32 KiB, and half of them are written.
	checksum := binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(bytes.Repeat([]byte("partial\n"), blockBytes/8)))
	marker := append([]byte(blockformat.MarkerPrefix), bytes.Repeat(checksum, 520)...)
	h.RunScript(fmt.Sprintf(`device=%s; echo %s | base64 -d | dd of=$device
		yes partial | head -c 1M | dd of=$device bs=32K seek=1 conv=fsync; udevadm settle; epochvol attachment remove interrupted`,
		h.addDevice("interrupted"), base64.StdEncoding.EncodeToString(marker)))
	h.RunScript(`device=$(epochvol attachment add interrupted --device --key-file /run/key)
		cmp -n 1048576 $device /dev/zero; tail -c 1048576 $device | cmp -n 1048576 - /dev/zero
		udevadm settle; if grep -q partial /dev/disk/by-id/epochvol-interrupted; then echo "old key slots remain"; exit 1; fi
		udevadm settle; epochvol attachment remove interrupted`)

	t.Log("A usable header stays, even beside the marker that an earlier release left in the last MiB.")
	h.RunScript(fmt.Sprintf(`device=%s; before=$(cryptsetup luksUUID $device)
		printf '%s%s' | dd of=$device bs=4096 seek=7936 conv=sync,fsync; udevadm settle; epochvol attachment remove interrupted
		epochvol attachment add interrupted --device --key-file /run/key; udevadm settle
		[ $(cryptsetup luksUUID /dev/disk/by-id/epochvol-interrupted) = $before ]; epochvol attachment remove interrupted`,
		h.addDevice("interrupted"), blockformat.MarkerPrefix, c.getVolume("interrupted").GetId()))

	t.Log("A filesystem, its snapshot and its growth work with the key alone.")
	path := h.addDevice("db --key-file /run/key")
	h.RunScript("mkfs.ext4 -q " + path + "; mount " + path + " /mnt; cp /run/rows /mnt/rows; fsfreeze --freeze /mnt")
	c.runCommand("snapshot", "create", "db", "nightly")
	h.RunScript("fsfreeze --unfreeze /mnt")
	h.expectError("epochvol attachment remove db", "in use")
	h.expectError("epochvol attachment add db+nightly --device --key-file /run/other", "the key does not open")
	h.RunScript(fmt.Sprintf(`mkdir /snapshot; mount -o ro %s /snapshot; cmp /run/rows /snapshot/rows
		umount /snapshot; epochvol attachment remove db+nightly`, h.addDevice("db+nightly --key-file /run/key")))
	c.runCommand("volume", "resize", "db", "--size", "96MiB")
	h.waitForSuccess(fmt.Sprintf("cryptsetup resize %s && [ $(blockdev --getsize64 %[1]s) = %d ]", path, 80<<20))

	t.Log("A failover loses writes, and its report keeps their ciphertext.")
	c.waitUntilProtected()
	h.RunScript(`while dd if=/run/rows of=/mnt/rows bs=4096 oflag=direct conv=notrunc; do touch /run/written; done 2>/dev/null &`)
	h.waitForSuccess("[ -e /run/written ]")
	c.runLocal("partition", "east")
	c.waitForVolume("db", "has failed over", func(v *volume) bool { return v.GetGeneration() == 2 })
	c.runLocal("heal")
	waitUntil(t, "the report is complete", func() error {
		if report := c.getFailover("db"); report.State != "complete" {
			return fmt.Errorf("the report is %v", report)
		}
		return nil
	})
	exportDirectory := t.TempDir()
	c.runCommand("failover", "export", "db", "--dir", exportDirectory)
	if isFound, totalBytes := searchFiles(t, exportDirectory, secretText, key); len(isFound) > 0 || totalBytes < 4096 {
		t.Errorf("the export has %d bytes and the texts %v, expected a block and no text", totalBytes, isFound)
	}
	h.waitForState("db", "failed", "generation")
	path = h.addDevice("db --key-file /run/key")
	h.waitForSuccess("umount /mnt")
	h.RunScript("mount " + path + " /mnt; cmp /run/rows /mnt/rows; epochvol attachment remove db --force; umount /mnt")
	h.waitForSuccess("[ -z \"$(cat /sys/block/nbd*/backend 2>/dev/null)\" ]")

	c.runLocal("kill", "east")
	c.runLocal("kill", "west")
	c.runLocal("kill", "north")
	if isFound, _ := searchFiles(t, c.directory, secretText, key, controlText); len(isFound) != 1 || !isFound[controlText] {
		t.Errorf("the cluster's files have the texts %v, expected only %q", isFound, controlText)
	}
}
