package wire

import (
	"errors"
	"fmt"

	"github.com/epochvol/epochvol/internal/receipt"
)

// Log batches and their replies hold one item for each write. As messages of their own, the items cost two or three
// allocations at each end, so they are rows of one packed list of integers.

// Fragment is a piece of one group's log: a horizon, the start of a record, or more of that record's data.
type Fragment struct {
	GroupID, Epoch uint64
	// Versions that are overwritten at or below Horizon may be discarded. It is at most `confirmed`.
	Horizon uint64
	// PayloadBytes of the message's payload belong to the fragment.
	PayloadBytes uint64

	// The remaining fields are those of store.Record. Sequence is 0 unless the fragment starts a record.
	Sequence, RecordEpoch, Kind, VolumeID, Offset, Length uint64
	UnixNanoseconds                                       int64
	Checksums                                             []uint32
	Origin                                                receipt.Origin
}

// Confirmation is what a follower holds of one group.
type Confirmation struct {
	GroupID, Epoch, FollowerNumber uint64
	// RangeBounds is the follower's ranges as start, end pairs, and is not empty. They are durable, except on a mirror.
	RangeBounds []uint64
	// IsStopped means that the follower takes no more records until the next StreamStart.
	IsStopped, IsMirrorSynchronized, IsMirrorComplete bool
	Backfill                                          *BackfillProgress
}

// The usual lengths of a row, and of its parts.
const (
	FragmentIntegerCount     = fragmentPrefixCount + recordFieldCount
	ConfirmationIntegerCount = confirmationPrefixCount + 2

	fragmentPrefixCount     = 5
	recordFieldCount        = 7
	confirmationPrefixCount = 5
	originIntegerCount      = 4
)

const (
	flagStopped = 1 << iota
	flagMirrorSynchronized
	flagBackfill
	flagMirrorComplete
)

var errTruncatedRow = errors.New("the last row is incomplete")

// AppendFragment adds f to the batch.
func (b *LogBatch) AppendFragment(f *Fragment) {
	if origin := f.Origin; origin.SessionID != 0 {
		b.Origins = append(b.Origins, uint64(len(b.Fragments)), origin.SessionID, origin.Number, origin.Number-origin.OldestUnanswered)
	}
	b.Fragments = append(b.Fragments, f.GroupID, f.Epoch, f.Horizon, f.PayloadBytes, f.Sequence)
	if f.Sequence != 0 {
		b.Fragments = append(b.Fragments, f.RecordEpoch, f.Kind, f.VolumeID, f.Offset, f.Length, uint64(f.UnixNanoseconds), uint64(len(f.Checksums)))
		b.Checksums = append(b.Checksums, f.Checksums...)
	}
}

// VisitFragments calls visit for each fragment in order, until it returns an error. b may be nil.
func (b *LogBatch) VisitFragments(visit func(Fragment) error) error {
	checksums, origins := b.GetChecksums(), b.GetOrigins()
	for rows := b.GetFragments(); len(rows) > 0; {
		if len(rows) < fragmentPrefixCount || rows[fragmentPrefixCount-1] != 0 && len(rows) < FragmentIntegerCount {
			return fmt.Errorf("decode fragments: %w", errTruncatedRow)
		}
		f := Fragment{GroupID: rows[0], Epoch: rows[1], Horizon: rows[2], PayloadBytes: rows[3], Sequence: rows[4]}
		if len(origins) >= originIntegerCount && origins[0] == uint64(len(b.Fragments)-len(rows)) {
			f.Origin = receipt.Origin{SessionID: origins[1], Number: origins[2], OldestUnanswered: origins[2] - origins[3]}
			origins = origins[originIntegerCount:]
		}
		if rows = rows[fragmentPrefixCount:]; f.Sequence != 0 {
			f.RecordEpoch, f.Kind, f.VolumeID, f.Offset, f.Length, f.UnixNanoseconds = rows[0], rows[1], rows[2], rows[3], rows[4], int64(rows[5])
			checksumCount := rows[6]
			if checksumCount > uint64(len(checksums)) {
				return fmt.Errorf("decode fragments: checksumCount=%d exceeds the remaining %d", checksumCount, len(checksums))
			}
			f.Checksums, checksums, rows = checksums[:checksumCount:checksumCount], checksums[checksumCount:], rows[recordFieldCount:]
		}
		if err := visit(f); err != nil {
			return err
		}
	}
	if len(origins) > 0 {
		return fmt.Errorf("decode fragments: %d integers of origins belong to no row", len(origins))
	}
	return nil
}

// AppendConfirmation adds c to the reply.
func (r *LogReply) AppendConfirmation(c *Confirmation) {
	var flags uint64
	if c.IsStopped {
		flags |= flagStopped
	}
	if c.IsMirrorSynchronized {
		flags |= flagMirrorSynchronized
	}
	if c.IsMirrorComplete {
		flags |= flagMirrorComplete
	}
	if c.Backfill != nil {
		flags |= flagBackfill
		r.Backfills = append(r.Backfills, c.Backfill)
	}
	r.Confirmations = append(append(r.Confirmations, c.GroupID, c.Epoch, c.FollowerNumber, flags, uint64(len(c.RangeBounds)/2)), c.RangeBounds...)
}

// VisitConfirmations calls visit for each confirmation in order, up to the first invalid one. r may be nil.
func (r *LogReply) VisitConfirmations(visit func(Confirmation)) error {
	backfills := r.GetBackfills()
	for rows := r.GetConfirmations(); len(rows) > 0; {
		if len(rows) < ConfirmationIntegerCount {
			return fmt.Errorf("decode confirmations: %w", errTruncatedRow)
		}
		flags, rangeCount := rows[3], rows[4]
		c := Confirmation{GroupID: rows[0], Epoch: rows[1], FollowerNumber: rows[2], IsStopped: flags&flagStopped != 0, IsMirrorSynchronized: flags&flagMirrorSynchronized != 0}
		c.IsMirrorComplete = flags&flagMirrorComplete != 0
		if rows = rows[confirmationPrefixCount:]; rangeCount == 0 || rangeCount > uint64(len(rows)/2) || flags&flagBackfill != 0 && len(backfills) == 0 {
			return fmt.Errorf("decode confirmations: rangeCount=%d flags=%#x, with %d integers and %d backfills remaining", rangeCount, flags, len(rows), len(backfills))
		}
		if c.RangeBounds, rows = rows[:2*rangeCount], rows[2*rangeCount:]; flags&flagBackfill != 0 {
			c.Backfill, backfills = backfills[0], backfills[1:]
		}
		visit(c)
	}
	return nil
}
