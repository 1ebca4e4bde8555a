package replication

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// loadInterval is the least time between two measurements of the groups' sizes and logs.
const loadInterval = 900 * time.Millisecond

// groupLoad is an owner's measurement at Engine.loadTime.
type groupLoad struct {
	isMeasured                                bool
	dataBytes, tailBytes, logBytes, readBytes uint64
	// volumeBytes is immutable, and nil if the group has one volume.
	volumeBytes map[uint32]uint64
}

func (l groupLoad) isEqual(other groupLoad) bool {
	hasSameTraffic := l.logBytes == other.logBytes && l.readBytes == other.readBytes
	hasSameData := l.dataBytes == other.dataBytes && l.tailBytes == other.tailBytes &&
		maps.Equal(l.volumeBytes, other.volumeBytes)
	return l.isMeasured == other.isMeasured && hasSameTraffic && hasSameData
}

// listVolumeBytes returns the last estimate for groupLoad.volumeBytes.
func (g *group) listVolumeBytes() map[uint32]uint64 {
	volumes := g.metadata.Record.GetVolumes()
	if len(volumes) <= 1 {
		return nil
	}
	volumeBytes := make(map[uint32]uint64, len(volumes))
	for _, volume := range volumes {
		volumeBytes[volume.Id] = g.size.volumeBytes[store.VolumeID(volume.Id)]
	}
	return volumeBytes
}

// storeVersion changes with each mutation of the store, and with the progress of its maintenance.
type storeVersion struct {
	position                                store.Position
	liveBytes, unappliedBytes, writtenBytes uint64
}

// sizeEstimate is a group's stored bytes at one version of the store.
type sizeEstimate struct {
	version              storeVersion
	dataBytes, tailBytes uint64
	volumeBytes          map[store.VolumeID]uint64
}

func (e *Engine) getStoreVersion() storeVersion {
	usage := e.store.GetUsage()
	return storeVersion{e.store.GetPosition(), usage.LiveBytes, usage.UnappliedBytes, usage.WrittenBytes}
}

// describeLoad returns nil until the group has been measured.
func (o *owner) describeLoad() *wire.GroupLoad {
	if !o.load.isMeasured {
		return nil
	}
	return &wire.GroupLoad{
		DataBytes: o.load.dataBytes, TailBytes: o.load.tailBytes, LogBytes: o.load.logBytes, ReadBytes: o.load.readBytes,
		MonotonicNanoseconds: int64(o.engine.loadTime), VolumeBytes: o.load.volumeBytes,
	}
}

// startLoadMeasurement measures every served group for the next status.
func (e *Engine) startLoadMeasurement(now time.Duration) {
	if now < e.nextLoadTime {
		return
	}
	owners := slices.DeleteFunc(slices.Clone(e.owners), func(o *owner) bool { return o.isFenced || o.isLoading })
	e.rankVolumes(owners, now)
	if len(e.owners) == 0 {
		return
	}
	e.nextLoadTime = math.MaxInt64
	groups, loads := make([]*group, len(owners)), make([]groupLoad, len(owners))
	for index, o := range owners {
		groups[index] = o.group
		loads[index] = groupLoad{isMeasured: true, logBytes: o.getEndBytes(o.appended), readBytes: o.readBytes}
	}
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		dataBytes, err := e.estimateDataBytes(task, groups)
		e.nextLoadTime = now + loadInterval
		if err != nil {
			return
		}
		e.loadTime = now
		for index, o := range owners {
			loads[index].dataBytes, loads[index].tailBytes = dataBytes[index], o.group.size.tailBytes
			loads[index].volumeBytes = o.group.listVolumeBytes()
			if !o.load.isEqual(loads[index]) {
				o.load, o.isReported = loads[index], false
			}
		}
	})
}

// estimateDataBytes returns the stored bytes of each of groups, with an owner's base. Unless the store is unchanged
// since their last estimate, it takes the index's lock, which may block.
func (e *Engine) estimateDataBytes(task *eventloop.Task, groups []*group) (dataBytes []uint64, err error) {
	dataBytes = make([]uint64, len(groups))
	version, isCurrent := e.getStoreVersion(), true
	for index, g := range groups {
		dataBytes[index] = g.size.dataBytes
		isCurrent = isCurrent && g.size.version == version
	}
	if isCurrent {
		return dataBytes, nil
	}
	volumeBytes, tailBytes := make([]map[store.VolumeID]uint64, len(groups)), make([]uint64, len(groups))
	countsBase := make([]bool, len(groups))
	for index, g := range groups {
		countsBase[index] = g.owner != nil && g.transfer.MayHaveBase()
	}
	task.RunBlocking(func() {
		for index := 0; index < len(groups) && err == nil; index++ {
			tailBytes[index] = e.store.CountTailBytes(groups[index].id)
			dataBytes[index], volumeBytes[index], err = e.store.CountStoredBytes(groups[index].id)
			if err == nil && countsBase[index] {
				dataBytes[index], err = e.addBaseBytes(groups[index].id, volumeBytes[index])
			}
		}
	})
	if err != nil {
		return dataBytes, e.checkStoreError(err)
	}
	for index, g := range groups {
		g.size = sizeEstimate{version, dataBytes[index], min(tailBytes[index], dataBytes[index]), volumeBytes[index]}
	}
	return dataBytes, nil
}
