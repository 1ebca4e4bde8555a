package fullsize

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

const (
	// trimBytes is the largest request of fstrim on ext4.
	trimBytes = 128 << 20
	// The other volume gets the load of one node of the fleet: 19,000 blocks a second.
	commitInterval        = time.Millisecond
	otherCommitBlockCount = 19
	// otherSizeRatio is the size of the removed volume, relative to the other one.
	otherSizeRatio = 8
)

func trimVolume(f *fixture, v *volume) {
	sizeBytes := uint64(len(v.tags)) * blockBytes
	for offset := uint64(0); offset < sizeBytes; offset += trimBytes {
		length := min(trimBytes, sizeBytes-offset)
		f.appendRecord(v, &store.Record{Kind: store.KindZero, Offset: offset, Length: length})
	}
}

func deleteVolume(f *fixture, v *volume) {
	f.store.DeleteReplica(v.group)
	v.isDeleted = true
}

// commitOnSchedule is an open loop of writes to v. A latency counts from the commit's due time.
func (f *fixture) commitOnSchedule(v *volume, startTime time.Time, isDone func() bool) []time.Duration {
	var latencies []time.Duration
	for dueTime := startTime; len(latencies) == 0 || !isDone(); dueTime = dueTime.Add(commitInterval) {
		time.Sleep(time.Until(dueTime))
		for range otherCommitBlockCount {
			f.writeBlocks(v, f.random.IntN(len(v.tags)), 1)
		}
		f.commitWrites()
		latencies = append(latencies, time.Since(dueTime))
	}
	return latencies
}

func (f figures) addLatencies(name string, latencies []time.Duration) {
	slices.Sort(latencies)
	f[name+"-p99-ms"] = latencies[len(latencies)*99/100].Seconds() * 1e3
	f[name+"-max-ms"] = latencies[len(latencies)-1].Seconds() * 1e3
}

// measureRemoval frees a full volume beside another that is written, until 7/8 of it is free.
// If isKilled is true, it restarts the store right after the removal and then at doubling intervals.
func measureRemoval(tb testing.TB, sizeBytes uint64, remove func(*fixture, *volume), isKilled bool) figures {
	f := newFixture(tb, sizeBytes, sizeBytes/otherSizeRatio)
	removed, other, result := f.volumes[0], f.volumes[1], figures{}
	commitFor := func(duration time.Duration) []time.Duration {
		startTime := time.Now()
		return f.commitOnSchedule(other, startTime, func() bool { return time.Since(startTime) > duration })
	}
	if !isKilled {
		commitFor(time.Second) // The load's backlog drains.
		result.addLatencies("before", commitFor(3*time.Second))
	}
	// LiveBytes may include overwritten blocks of the other volume that the index has not yet merged.
	isFreed := func() bool { return f.store.GetUsage().LiveBytes <= 2*sizeBytes/otherSizeRatio }
	clear(removed.tags)
	startTime := time.Now()
	remove(f, removed)
	f.commitWrites()
	if isKilled {
		for interval := 50 * time.Millisecond; len(result) == 0 || !isFreed(); interval *= 2 {
			result["max-s/restart"] = max(result["max-s/restart"], f.restartStore().Seconds())
			commitFor(interval)
		}
	} else {
		latencies := f.commitOnSchedule(other, startTime, isFreed)
		result["freed-s"] = time.Since(startTime).Seconds()
		// The store now frees the rest, and removes the empty files.
		result.addLatencies("during", append(latencies, commitFor(3*time.Second+time.Since(startTime)/4)...))
	}
	f.verifyRandomBlocks(min(readCount, f.blockCount/overwrittenBlockRatio))
	return result
}

// BenchmarkRemoval reports the latency of another volume's commits, or the restart time, while a
// full volume is trimmed or deleted.
func BenchmarkRemoval(b *testing.B) {
	runCase := func(name string, remove func(*fixture, *volume), isKilled bool) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				measureRemoval(b, uint64(storedBytes), remove, isKilled).reportMetrics(b)
			}
		})
	}
	runCase("trim-latency", trimVolume, false)
	runCase("trim-restart", trimVolume, true)
	runCase("delete-latency", deleteVolume, false)
	runCase("delete-restart", deleteVolume, true)
}
