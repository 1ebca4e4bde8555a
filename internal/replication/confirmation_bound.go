package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A failover's report states a time before which every acknowledged write survived. The owner's wall
// clock cannot supply it. So each grant carries the follower's clock, and the next lease request
// returns that value with the statement that every write acknowledged before the grant is confirmed.

// maxListedLagCount bounds a lease request. The other groups share the highest lag among them.
const maxListedLagCount = 256

// unconfirmedWrite is the oldest write of an epoch that is acknowledged and not confirmed.
type unconfirmedWrite struct {
	group           *group
	epoch           store.Epoch
	acknowledgeTime time.Duration
}

// grantReceipt is the last grant of a lease session, and the owner's two clocks at its arrival.
type grantReceipt struct {
	grantNanoseconds int64
	time             time.Duration
	unixNanoseconds  int64
}

// receivedBound is the last bound from one incarnation of a peer.
type receivedBound struct {
	incarnation uint64
	bound       *wire.ConfirmationBound
}

// appendUnconfirmedWrite adds the owner's oldest unconfirmed write to writes, if it has one.
func (o *owner) appendUnconfirmedWrite(writes []unconfirmedWrite, now time.Duration) []unconfirmedWrite {
	if o.isFenced || o.acknowledged <= o.confirmed {
		return writes
	}
	return append(writes, unconfirmedWrite{o.group, o.epoch, now - o.getLag(now)})
}

// createConfirmationBound returns nil until the session has delivered a grant with a time.
func (e *Engine) createConfirmationBound(receipt grantReceipt, now time.Duration) *wire.ConfirmationBound {
	e.fencedWrites = slices.DeleteFunc(e.fencedWrites, func(write unconfirmedWrite) bool {
		return write.group.getEpoch() != write.epoch
	})
	if receipt.grantNanoseconds == 0 {
		return nil
	}
	writes := slices.Clone(e.fencedWrites)
	for _, o := range e.activeOwners {
		writes = o.appendUnconfirmedWrite(writes, now)
	}
	return encodeConfirmationBound(receipt, writes)
}

func encodeConfirmationBound(receipt grantReceipt, writes []unconfirmedWrite) *wire.ConfirmationBound {
	writes = slices.DeleteFunc(writes, func(write unconfirmedWrite) bool {
		return write.acknowledgeTime >= receipt.time
	})
	slices.SortFunc(writes, func(a, b unconfirmedWrite) int {
		return cmp.Compare(a.acknowledgeTime, b.acknowledgeTime)
	})
	bound := &wire.ConfirmationBound{
		GrantNanoseconds: receipt.grantNanoseconds, OwnerUnixNanoseconds: receipt.unixNanoseconds,
	}
	for index, write := range writes {
		lagMilliseconds := uint64((receipt.time - write.acknowledgeTime).Milliseconds()) + 1
		if index == maxListedLagCount {
			bound.DefaultLagMilliseconds = lagMilliseconds
			break
		}
		bound.GroupIds = append(bound.GroupIds, uint64(write.group.id))
		bound.LagMilliseconds = append(bound.LagMilliseconds, lagMilliseconds)
	}
	return bound
}

// getConfirmedBefore returns the time on the grantor's clock before which every acknowledged write
// of the group is confirmed.
func getConfirmedBefore(bound *wire.ConfirmationBound, id store.GroupID) int64 {
	lagMilliseconds := bound.DefaultLagMilliseconds
	if index := slices.Index(bound.GroupIds, uint64(id)); index >= 0 {
		lagMilliseconds = bound.LagMilliseconds[index]
	}
	lag := time.Duration(lagMilliseconds) * time.Millisecond
	return bound.GrantNanoseconds - int64(float64(lag)*wire.MaxClockRateRatio)
}

// keepConfirmationBound also keeps the previous incarnation's bound, since its epochs may still fail over.
func (p *peer) keepConfirmationBound(incarnation uint64, bound *wire.ConfirmationBound) {
	if bound == nil || len(bound.GroupIds) != len(bound.LagMilliseconds) {
		return
	}
	if p.bounds[0].incarnation != incarnation {
		p.bounds[1] = p.bounds[0]
	}
	p.bounds[0] = receivedBound{incarnation, bound}
}

// describeSealTimes returns nil on the owner's node.
func (g *group) describeSealTimes(now time.Duration) *wire.SealTimes {
	e, record := g.engine, g.metadata.Record
	if record.Owner.Node == e.options.NodeName {
		return nil
	}
	times := &wire.SealTimes{ProcessId: e.options.ProcessID, NowNanoseconds: int64(now)}
	if g.isSealed() {
		times.LeaseExpiryNanoseconds = new(int64(g.leaseExpiry))
	}
	for _, received := range e.getPeer(record.Owner.Node).bounds {
		if bound := received.bound; bound != nil && received.incarnation == record.GetEpochIncarnation() {
			times.ConfirmedBeforeNanoseconds = new(getConfirmedBefore(bound, g.id))
			times.GrantNanoseconds, times.OwnerUnixNanoseconds = bound.GrantNanoseconds, bound.OwnerUnixNanoseconds
		}
	}
	return times
}
