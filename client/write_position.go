package client

import "fmt"

// WritePosition identifies an acknowledged write of a volume. It can be stored as JSON.
// The zero value is no write.
type WritePosition struct {
	Generation uint64 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
	Sequence   uint64 `json:"sequence"`
}

// GetNewestWrite returns the last write that the device has acknowledged or inherited.
func (d *Device) GetNewestWrite() WritePosition {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var newest WritePosition
	for _, records := range [][]writeRecord{{d.journal.inherited, d.journal.newestDiscarded}, d.journal.records} {
		for _, record := range records {
			if record.sequence > newest.Sequence {
				newest = WritePosition{Generation: d.generation, Epoch: record.epoch, Sequence: record.sequence}
			}
		}
	}
	return newest
}

// WatchWrites makes the device call notify before it acknowledges each write, trim or write-zeroes.
// The calls are serialized, but their sequences can descend. notify must neither block nor call the
// device.
func (d *Device) WatchWrites(notify func(WritePosition)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.notifyWrite = notify
}

// InheritWrite is for a caller whose cache has outlived an earlier device of the volume, and takes
// that device's GetNewestWrite. A restored disk can lose the write without a new generation. If it
// has, the result is ErrGenerationChanged. If it does later, the device ends with that error.
// A position of another generation has no effect.
func (d *Device) InheritWrite(position WritePosition) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if position.Generation != d.generation {
		return nil
	}
	d.journal.inherited = writeRecord{epoch: position.Epoch, sequence: position.Sequence}
	if d.journal.inherited.isLost(d.forks) {
		return fmt.Errorf("%w: epoch %d of volume %q lacks the acknowledged sequence %d",
			ErrGenerationChanged, d.epoch, d.name, position.Sequence)
	}
	return nil
}
