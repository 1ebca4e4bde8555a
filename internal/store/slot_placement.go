package store

import "slices"

// Adjacent blocks of a volume tend to be overwritten and read together. If they also get adjacent
// slots, their slots later form one free run, which one request fills (journal/collector-burst.md).

// maxUnitBlockCount is the size of a database's page of 16 KiB.
const maxUnitBlockCount = 4

// blockUnits holds the reads that have no slot yet, in aligned units of 1, 2 and maxUnitBlockCount blocks.
type blockUnits struct {
	singles, pairs, quadruples []blockRead
	// skipCount single slots may still stay free. Without that limit, one step could use up all targets.
	skipCount int
}

func makeBlockUnits(reads []blockRead) blockUnits {
	u := blockUnits{skipCount: len(reads) / 4}
	for len(reads) > 0 {
		switch {
		case startsWithUnit(reads, maxUnitBlockCount):
			u.quadruples = append(u.quadruples, takeReads(&reads, maxUnitBlockCount)...)
		case startsWithUnit(reads, 2):
			u.pairs = append(u.pairs, takeReads(&reads, 2)...)
		default:
			u.singles = append(u.singles, takeReads(&reads, 1)...)
		}
	}
	return u
}

func startsWithUnit(reads []blockRead, count int) bool {
	if len(reads) < count || reads[0].Block%uint64(count) != 0 {
		return false
	}
	first := &reads[0]
	for index := 1; index < count; index++ {
		if read := &reads[index]; read.Group != first.Group || read.Volume != first.Volume || read.Block != first.Block+uint64(index) {
			return false
		}
	}
	return true
}

func takeReads(reads *[]blockRead, count int) []blockRead {
	taken := (*reads)[:count]
	*reads = (*reads)[count:]
	return taken
}

// takeUnit returns the blocks for a run of slotCount free slots, or nil to skip a single slot.
// u must not be empty.
func (u *blockUnits) takeUnit(slotCount int) []blockRead {
	switch {
	case slotCount >= maxUnitBlockCount && len(u.quadruples) > 0:
		return takeReads(&u.quadruples, maxUnitBlockCount)
	case slotCount >= 2 && len(u.pairs) > 0:
		return takeReads(&u.pairs, 2)
	case slotCount >= 2 && len(u.quadruples) > 0:
		u.pairs = append(u.pairs, takeReads(&u.quadruples, maxUnitBlockCount)...)
		return takeReads(&u.pairs, 2)
	case len(u.singles) > 0:
		return takeReads(&u.singles, 1)
	case u.skipCount > 0:
		u.skipCount--
		return nil
	}
	u.singles = append(u.singles, u.takeUnit(2)...)
	return takeReads(&u.singles, 1)
}

// listRemainingReads sorts them by location.
func (u *blockUnits) listRemainingReads() []blockRead {
	reads := slices.Concat(u.singles, u.pairs, u.quadruples)
	sortReads(reads)
	return reads
}
