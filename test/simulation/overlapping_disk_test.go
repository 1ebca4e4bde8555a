package simulation

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

// overlappingDisk gives a process's files the vfs.DurableWriter of a real disk, so that its store uses
// frame copies and two commits in flight. Each write has two steps at random times: it reaches the disk's
// cache, from where a power loss keeps, drops or tears it, and later it alone becomes durable.
type overlappingDisk struct {
	*vfs.Memory
	instance *instance
	// writes are those in flight.
	writes []*durableWrite
}

type overlappingFile struct {
	vfs.File
	disk    *overlappingDisk
	isFrame bool
}

type durableWrite struct {
	file   overlappingFile
	data   vfs.Vector
	offset int64
	done   func(error)

	isCached bool
}

func (w *durableWrite) isFrame() bool { return w.file.isFrame }

// openStore opens the store of a new process on its node's disk.
func (i *instance) openStore() (*store.Store, error) {
	s := i.simulation
	options := s.getStoreOptions(i.node.disk)
	if s.hasOverlappingDisks {
		disk := &overlappingDisk{Memory: i.node.disk, instance: i}
		options.Filesystem, options.BeforeCommitWait = disk, disk.completeWrites
	}
	return store.OpenStore(options)
}

func (d *overlappingDisk) OpenFile(path string) (vfs.File, error) {
	file, err := d.Memory.OpenFile(path)
	if err != nil {
		return nil, err
	}
	return overlappingFile{file, d, path != store.GetSuperblockPath(storeDirectory)}, nil
}

func (f overlappingFile) StartDurableWrite(data vfs.Vector, offset int64, done func(error)) {
	d, i := f.disk, f.disk.instance
	if f.isFrame && slices.ContainsFunc(d.writes, (*durableWrite).isFrame) {
		i.simulation.countPath("two commits in flight")
		if d.shouldCutPower() {
			i.crashCountdown = 1 + i.simulation.random.IntN(6)
		}
	}
	write := &durableWrite{file: f, data: data, offset: offset, done: done}
	d.writes = append(d.writes, write)
	d.scheduleStep(write, i.reserveDisk(i.simulation.now))
}

// scheduleStep delays one write in eight, so that a later commit often overtakes it.
func (d *overlappingDisk) scheduleStep(write *durableWrite, extraDelay time.Duration) {
	i, s := d.instance, d.instance.simulation
	maxDelay := s.maxDiskLatency / 4
	if s.hasChance(12) {
		maxDelay = s.maxDiskLatency
	}
	i.PostAfter(extraDelay+s.chooseDuration(10*time.Microsecond, maxDelay), func() {
		switch {
		case !slices.Contains(d.writes, write): // completeWrites has taken it.
		case i.diskStallCount > 0:
			d.scheduleStep(write, 50*time.Millisecond)
		case !d.runStep(write):
			transferTime := i.workDelay
			i.workDelay = 0
			d.scheduleStep(write, transferTime)
		}
	})
}

func (d *overlappingDisk) runStep(write *durableWrite) (isComplete bool) {
	i, file := d.instance, write.file.File
	wasInDiskWork := i.isInDiskWork
	i.isInDiskWork = true
	defer func() { i.isInDiskWork = wasInDiskWork }()
	var err error
	if write.isCached {
		err = file.(vfs.RangeSyncer).SyncRange(write.offset, write.data.CountBytes())
	} else if err = file.WriteRange(write.offset, write.data...); err == nil {
		write.isCached = true
		return false
	}
	index := slices.Index(d.writes, write)
	if write.isFrame() && slices.ContainsFunc(d.writes[:index], (*durableWrite).isFrame) {
		i.simulation.countPath("later commit durable first")
		if d.shouldCutPower() {
			i.simulation.countPath("power loss with only the later commit durable")
			i.crashedDisk = i.node.cloneCrashedDisk()
		}
	}
	d.writes = slices.Delete(d.writes, index, index+1)
	write.done(err)
	return true
}

// completeWrites stands for the time in which another thread waits for the started commits.
func (d *overlappingDisk) completeWrites() {
	for len(d.writes) > 0 {
		d.runStep(chooseItem(d.instance.simulation, d.writes...))
	}
}

// shouldCutPower aims power losses at the writes of two commits, which random timing would seldom hit.
func (d *overlappingDisk) shouldCutPower() bool {
	s := d.instance.simulation
	return s.faults.isActive && d.instance.crashedDisk == nil && s.hasChance(s.faultTriggerPercent)
}
