package simulation

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

// appendBlocks commits records until the replica ends at end. Block N holds the byte N+1.
func appendBlocks(t *testing.T, target *store.Store, end uint64) {
	for block := getReplicaEnd(target.GetReplica(1)); block < end; block++ {
		data := bytes.Repeat([]byte{byte(block + 1)}, store.BlockSizeBytes)
		target.AppendRecord(1, &store.Record{
			Sequence: store.Sequence(block + 1), Kind: store.KindWrite, Volume: 1, Offset: block * store.BlockSizeBytes, Length: store.BlockSizeBytes,
			Data: data, Checksums: store.ComputeBlockChecksums(data),
		})
		_, err := target.CommitMutations()
		if err == nil {
			_, err = target.RunIndexStep()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func requireDurableBlocks(t *testing.T, s *simulation, disk *vfs.Memory, end uint64) {
	reopened, err := s.openStore(disk.CloneAfterCrash(0, 0))
	if err != nil {
		t.Fatal(err)
	}
	for block := range end {
		if data, err := reopened.ReadBlocks(1, 1, block, 1, store.Sequence(end)); err != nil || data[0] != byte(block+1) {
			t.Fatalf("after a power loss, block %d of %d is lost: error=%v", block, end, err)
		}
	}
}

// A killed process leaves unsynced writes, which the next one reads and then reports to other nodes as durable.
func TestPowerLossAfterKillKeepsWhatTheRestartFound(t *testing.T) {
	t.Parallel()
	const blockCount = 24
	s := &simulation{settings: settings{capacityBytes: smallCapacityBytes, checkpointBytes: 64 << 10}}
	type kill struct {
		disk   *vfs.Memory
		before vfs.Operation
	}
	var kills []kill
	disk := vfs.NewMemory()
	disk.SetFaultInjector(func(operation vfs.Operation) error {
		kills = append(kills, kill{disk.Clone(), operation})
		return nil
	})
	first, err := s.openStore(disk)
	if err != nil {
		t.Fatal(err)
	}
	appendBlocks(t, first, blockCount)

	for index, k := range kills {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			// Two unsynced copies of the superblock could both be damaged by one power loss.
			isUnsynced := k.before.Kind == vfs.OperationSync && strings.HasSuffix(k.before.Path, "superblock")
			k.disk.SetFaultInjector(func(operation vfs.Operation) error {
				if operation.Path == k.before.Path && isUnsynced && operation.Kind == vfs.OperationWrite && operation.Offset > 0 {
					t.Error("the second copy of the superblock is written while the first is unsynced")
				}
				isUnsynced = isUnsynced && (operation.Path != k.before.Path || operation.Kind != vfs.OperationSync)
				return nil
			})
			second, err := s.openStore(k.disk)
			if err != nil {
				t.Fatal(err)
			}
			foundEnd := getReplicaEnd(second.GetReplica(1))
			for end := foundEnd; end <= foundEnd+blockCount/2; end++ {
				appendBlocks(t, second, end)
				requireDurableBlocks(t, s, k.disk, end)
			}
		})
	}
}
