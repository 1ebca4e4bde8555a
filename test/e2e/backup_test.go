package e2e_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/test/prerequisites"
)

type backupEntry struct {
	ID            string `json:"id"`
	ParentID      string `json:"parent_id"`
	UploadedBytes int64  `json:"uploaded_bytes"`
}

// backupTarget has the URL and the further flags of the backup commands.
type backupTarget struct {
	url   string
	flags []string
}

func createDirectoryTarget(t *testing.T) backupTarget {
	return backupTarget{url: "file://" + filepath.Join(t.TempDir(), "backups")}
}

func (b backupTarget) addFlags(flags ...string) backupTarget {
	return backupTarget{url: b.url, flags: slices.Concat(b.flags, flags)}
}

func (b backupTarget) buildArguments(subcommand string, arguments ...string) []string {
	urlFlag := "--from"
	if subcommand == "create" {
		urlFlag = "--to"
	}
	return slices.Concat([]string{"backup", subcommand, urlFlag, b.url}, b.flags, arguments)
}

// tryCommand runs a backup command without any cluster.
func (b backupTarget) tryCommand(subcommand string, arguments ...string) commandResult {
	return executeProgram(nil, binaryPath, b.buildArguments(subcommand, arguments...)...)
}

func (b backupTarget) listIDs(t *testing.T) (ids []string) {
	t.Helper()
	for _, entry := range decodeJSON[[]backupEntry](t, b.tryCommand("list", "--json").requireOutput(t)) {
		ids = append(ids, entry.ID)
	}
	return ids
}

func (b backupTarget) listFiles(t *testing.T, directory string) (paths []string) {
	root := filepath.Join(strings.TrimPrefix(b.url, "file://"), directory)
	requireSuccess(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func (b backupTarget) expectExport(t *testing.T, id string, expected []byte, flags ...string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "image.raw")
	b.tryCommand("export", append([]string{id, "--output", path}, flags...)...).requireOutput(t)
	actual, err := os.ReadFile(path)
	requireSuccess(t, err)
	requireSuccess(t, os.Remove(path))
	if !bytes.Equal(actual, expected) {
		t.Errorf("the export of backup %s differs from its snapshot", id)
	}
}

func (c *testCluster) createBackup(target backupTarget, name string) backupEntry {
	c.t.Helper()
	return runJSON[backupEntry](c, target.buildArguments("create", name)...)
}

// replaceCluster destroys the cluster and its disks, and starts an empty one with another ID.
func (c *testCluster) replaceCluster(flags ...string) {
	c.runLocal("down")
	c.checkLogs()
	requireSuccess(c.t, os.RemoveAll(c.directory))
	c.bringUp(append([]string{"--capacity", "1GiB"}, flags...)...)
	var err error
	c.config, err = config.LoadFile(c.configPath)
	requireSuccess(c.t, err)
}

// writeRandomBytes writes to the volume and to its model.
func (c *testCluster) writeRandomBytes(name string, model []byte, offset, length int64) {
	c.t.Helper()
	data := model[offset:][:length]
	_, _ = rand.NewChaCha8([32]byte{byte(len(name)), byte(length >> 9), byte(offset >> 12), model[offset]}).Read(data)
	device, err := c.openClient().OpenDevice(c.t.Context(), name)
	requireSuccess(c.t, err)
	defer device.Close()
	_, err = device.WriteAt(data, offset)
	requireSuccess(c.t, err)
}

func (c *testCluster) expectVolumeContent(name string, expected []byte) {
	c.t.Helper()
	device, err := c.openClient().OpenDevice(c.t.Context(), name)
	requireSuccess(c.t, err)
	defer device.Close()
	actual := make([]byte, device.GetSize())
	_, err = device.ReadAt(actual, 0)
	if err != nil || !bytes.Equal(actual, expected) {
		c.t.Errorf("volume %s differs from its backup's snapshot (error: %v)", name, err)
	}
}

func (c *testCluster) expectSnapshotCount(name string, expected int) {
	c.t.Helper()
	if snapshots := runJSON[[]struct{ Name string }](c, "snapshot", "list", name); len(snapshots) != expected {
		c.t.Errorf("%s has the snapshots %v, expected %d", name, snapshots, expected)
	}
}

func TestBackupChainRestoresAtEveryKeptPoint(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms")
	c.createVolume("origin", fmt.Sprint(63<<20+512), "east")
	model, random := make([]byte, 63<<20+512), rand.New(rand.NewPCG(1, 1))
	c.writeRandomBytes("origin", model, 59<<20, 4<<20+512)
	c.runCommand("volume", "create", "db", "--from", "origin") // The first backup reads a clone's base.
	target, other, kept := createDirectoryTarget(t), createDirectoryTarget(t), map[string][]byte{}
	c.createBackup(other, "db")
	device, err := c.openClient().OpenDevice(t.Context(), "db")
	requireSuccess(t, err)
	defer device.Close()
	var ids []string
	for index := range 12 {
		offset := 59<<20 + 512*random.Int64N(int64(len(model)-60<<20)/512)
		switch index % 4 {
		case 1:
			requireSuccess(t, device.TrimRange(offset, 200<<10))
			clear(model[offset:][:200<<10])
		case 2:
			model = append(model, make([]byte, 1<<20+1024)...)
			c.runCommand("volume", "resize", "db", "--size", fmt.Sprint(len(model)))
			c.writeRandomBytes("db", model, int64(len(model)-1536), 1536)
		case 3:
			requireSuccess(t, device.WriteZeroes(offset, 20<<10))
			clear(model[offset:][:20<<10])
			c.runCommand("volume", "switchover", "db")
		}
		c.writeRandomBytes("db", model, offset+8192, 8192)
		created := c.createBackup(target, "db")
		if index > 0 && (created.ParentID != ids[len(ids)-1] || created.UploadedBytes > 48<<10) {
			t.Errorf("backup %d is %+v, expected a small increment of %s", index, created, ids[len(ids)-1])
		}
		ids, kept[created.ID] = append(ids, created.ID), bytes.Clone(model[59<<20:])
		if index%3 == 1 {
			deletedIndex := random.IntN(len(ids) - 1)
			target.tryCommand("delete", ids[deletedIndex], "--yes").requireOutput(t)
			ids = slices.Delete(ids, deletedIndex, deletedIndex+1)
		}
	}
	c.expectSnapshotCount("db", 2) // One base for each URL.
	if created := c.createBackup(other, "db"); created.ParentID == "" {
		t.Error("the backups to one URL have replaced the base of another")
	} else {
		other.expectExport(t, created.ID, model)
	}
	if listed := target.listIDs(t); !slices.Equal(listed, ids) {
		t.Fatalf("the listing has %q, expected %q", listed, ids)
	}
	for _, id := range ids {
		target.expectExport(t, id, append(make([]byte, 59<<20), kept[id]...))
		target.tryCommand("delete", id, "--yes").requireOutput(t)
	}
	if paths := target.listFiles(t, ""); len(paths) > 0 {
		t.Errorf("the deletion of every backup has left %q", paths)
	}
	// The base outlives its backup, and must neither revive it nor serve as a parent.
	created := c.createBackup(target, "db")
	if listed := target.listIDs(t); created.ParentID != "" || !slices.Equal(listed, []string{created.ID}) {
		t.Errorf("the backup is %+v and the listing %q, expected one full backup", created, listed)
	}
	c.runCommand(target.buildArguments("restore", created.ID, "--region", "west", "--as", "copy")...)
	c.expectVolumeContent("copy", model)
}

type restoredSettings struct {
	Name, Group, Tenant, Mode string
	SizeBytes                 uint64 `json:"size_bytes"`
	MaxIOPS                   uint64 `json:"max_iops"`
	MaxBandwidthBytes         uint64 `json:"max_bandwidth_bytes"`
	HasOwnMaxIOPS             bool   `json:"has_own_max_iops"`
	HasOwnMaxBandwidth        bool   `json:"has_own_max_bandwidth"`
	LocalCopies               int    `json:"local_copies"`
	RemoteCopies              int    `json:"remote_copies"`
}

func TestBackupRestoresAGroupIntoANewCluster(t *testing.T) {
	flags := []string{"--tls", "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms"}
	c := startCluster(t, flags...)
	c.runCommand("tenant", "create", "acme", "--quota", "1GiB", "--max-iops", "9000")
	common := []string{"--group", "shop", "--tenant", "acme", "--local-copies", "1"}
	c.createVolume("data", "8MiB", "east", append(common, "--max-bandwidth", "200MiB")...)
	c.createVolume("wal", "2MiB", "east", append(common, "--mode", "sync", "--max-iops", "5000")...)
	data, wal := make([]byte, 8<<20), make([]byte, 2<<20)
	c.writeRandomBytes("data", data, 4096, 3<<20)
	c.writeRandomBytes("wal", wal, 0, 512)
	expectedVolumes, expectedTenants := runJSON[[]restoredSettings](c, "volume", "list"), c.runCommand("tenant", "list")

	keyFile, wrongKeyFile := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	c.runCommand("backup", "create-key", keyFile)
	c.runCommand("backup", "create-key", wrongKeyFile)
	withoutKey := createDirectoryTarget(t)
	target := withoutKey.addFlags("--key-file", keyFile)
	id := c.createBackup(target, "wal").ID
	c.tryCommand(withoutKey.buildArguments("create", "shop")...).expectError(t, "are encrypted: pass --key-file")
	c.tryCommand(withoutKey.addFlags("--key-file", "").buildArguments("create", "shop")...).expectError(t,
		"--key-file is empty")
	tryRestore := func(target backupTarget, flags ...string) commandResult {
		return c.tryCommand(target.buildArguments("restore", append([]string{id, "--region", "west"}, flags...)...)...)
	}
	tryRestore(target).expectError(t, "volume data already exists")
	tryRestore(target, "--as", "shop").expectError(t, "group shop already exists")
	tryRestore(target, "--as", "second").requireOutput(t) // The tenant is that of the backup.
	c.expectVolumeContent("second-wal", wal)
	tryRestore(target, "--as", "second").expectError(t, "already exists")

	c.replaceCluster(flags...)
	tryRestore(withoutKey).expectError(t, "is encrypted: pass --key-file")
	tryRestore(withoutKey.addFlags("--key-file", wrongKeyFile)).expectError(t, "wrong key")
	layerPath := target.listFiles(t, "layers")[1] // The layer of wal, which is restored last.
	layer, err := os.ReadFile(layerPath)
	requireSuccess(t, err)
	requireSuccess(t, os.Remove(layerPath))
	tryRestore(target).expectError(t, filepath.Base(layerPath)+" is missing")
	if volumes := c.listVolumes(); len(volumes) > 0 {
		t.Errorf("refused restores have created %v", volumes)
	}
	requireSuccess(t, os.WriteFile(layerPath, append(bytes.Clone(layer[:len(layer)-1]), layer[len(layer)-1]+1), 0o600))
	target.tryCommand("verify", id).expectError(t, filepath.Base(layerPath)+" is corrupt")
	tryRestore(target).expectError(t, "is corrupt")
	if device, err := c.openClient().OpenDevice(t.Context(), "data"); err == nil {
		device.Close()
		t.Error("a volume is served before its whole group is restored")
	}
	requireSuccess(t, os.WriteFile(layerPath, layer, 0o600))
	tryRestore(target).requireOutput(t)

	if actual := runJSON[[]restoredSettings](c, "volume", "list"); !slices.Equal(actual, expectedVolumes) {
		t.Errorf("the restored volumes are %+v, expected %+v", actual, expectedVolumes)
	}
	tenant, err := c.openClient().GetTenant(t.Context(), "acme")
	if tenant.GetQuotaBytes() != 1<<30 || tenant.GetMaxIops() != 9000 {
		t.Errorf("the restored tenant is %v (error: %v), expected %s", tenant, err, expectedTenants)
	}
	c.expectVolumeContent("data", data)
	c.expectVolumeContent("wal", wal)
	tryRestore(target, "--as", "third").expectError(t, "pass --tenant acme")
	tryRestore(target, "--as", "third", "--tenant", "acme").requireOutput(t)
	target.tryCommand("export", id, "--output", filepath.Join(t.TempDir(), "image")).expectError(t, "data, wal")
	target.expectExport(t, id, wal, "--volume", "wal")
}

// The target is a tmpfs in a private mount namespace.
func TestBackupToAFullDirectoryKeepsEarlierBackups(t *testing.T) {
	prerequisites.RequireSuccess(t, executeProgram(nil, "unshare", "--mount", "true").err)
	c := startCluster(t, "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms")
	for name, sizeBytes := range map[string]int64{"small": 1 << 20, "large": 8 << 20} {
		c.createVolume(name, "8MiB", "east")
		c.writeRandomBytes(name, make([]byte, sizeBytes), 0, sizeBytes)
	}
	const script = `mount -t tmpfs -o size=4M tmpfs "$1" && url=file://$1
		id=$("$0" backup create small --to "$url")
		! "$0" backup create large --to "$url" || exit 1
		"$0" backup verify "$id" --from "$url"
		mount -o remount,size=32M "$1"
		"$0" backup verify "$("$0" backup create large --to "$url")" --from "$url"`
	result := executeProgram([]string{"EPOCHVOL_CONFIG=" + c.configPath}, "unshare", "--mount", "sh", "-ec", script,
		binaryPath, t.TempDir())
	if result.err != nil || !strings.Contains(result.stderr, "no space left on device") {
		t.Errorf("expected one backup to fail for lack of space: %s", result)
	}
	c.expectSnapshotCount("large", 1)
}
