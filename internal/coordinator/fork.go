package coordinator

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// sealedReplica is one node's answer to a seal.
type sealedReplica struct {
	// member is the store that answered. It differs from the record's if the node's disk was replaced or restored.
	member *wire.Member
	*wire.SealResult
	// isRestored means that another node has heard a later state of the store.
	isRestored bool
	// isUnreadable means that the candidate cannot read the replica, so the fork does not include it.
	isUnreadable bool
	// isSnapshotFork means that the fork is SnapshotSequence, and that no chain of ranges reaches it.
	isSnapshotFork bool
	// hasInvalidRanges means that computeFork has removed the replica's unpinned ranges.
	hasInvalidRanges bool
}

// canReachFork reports whether a fetch can give the replica the state at fork. Its invalid ranges have
// later versions instead of that state, so the cut to the fork would empty it.
func (s *sealedReplica) canReachFork(fork uint64) bool {
	return !s.hasInvalidRanges || s.isSnapshotFork || fork == 0
}

func (s *sealedReplica) getEnd() uint64 { return s.Ranges[len(s.Ranges)-1].End }

func (s *sealedReplica) getCompleteEnd() uint64 {
	if s.isSnapshotFork {
		return s.SnapshotSequence
	}
	return wire.GetChainEnd(s.Ranges)
}

// forkChoice is what a set of sealed replicas proves.
type forkChoice struct {
	fork uint64
	// lastKnownSequence is the highest sequence that is known to have been confirmed.
	lastKnownSequence   uint64
	forkUnixNanoseconds int64
	// With hasOmittedWrites, forkUnixNanoseconds is the time of a write after the fork.
	hasOmittedWrites bool
	// intactOwner is the old owner if its store holds every acknowledged write, and otherwise nil.
	intactOwner *sealedReplica
	isLossless  bool
	// isOwnerRestored means that the old owner's store lacks confirmed writes, and so cannot list the lost ones.
	isOwnerRestored bool
	// leaseRemaining is how long the old owner may still pass a lease check.
	leaseRemaining time.Duration
	// unsealedNodes are the remote followers that are needed and did not answer.
	unsealedNodes []string
	// isEndUnproven means that an unrecognized restore of a remote follower could have cost confirmed writes.
	isEndUnproven bool
}

// isRemote reports whether the owner may have counted the follower's leases and confirmations since the floor was raised.
func isRemote(follower *wire.Follower) bool {
	return follower.Role != wire.Role_ROLE_MIRROR &&
		(follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED || follower.State == wire.FollowerState_FOLLOWER_STATE_REMOVING)
}

func findReplica(replicas []*sealedReplica, member *wire.Member) *sealedReplica {
	for _, replica := range replicas {
		if replica.member.Node == member.GetNode() && replica.member.StoreId == member.StoreId {
			return replica
		}
	}
	return nil
}

// computeFork returns the end of the longest valid chain of ranges from 0. It removes from the
// replicas the unpinned ranges that are invalid because the chain ends below their horizon.
func computeFork(replicas []*sealedReplica) uint64 {
	var ranges []*wire.SequenceRange
	for _, replica := range replicas {
		if !replica.isUnreadable {
			ranges = append(ranges, replica.Ranges...)
		}
	}
	fork := wire.GetChainEnd(ranges)
	for _, replica := range replicas {
		if replica.HasUnpinnedRanges && replica.Horizon > fork {
			replica.Ranges, replica.HasUnpinnedRanges = replica.Ranges[len(replica.Ranges)-1:], false
			replica.hasInvalidRanges = true
			return computeFork(replicas)
		}
	}
	return fork
}

// selectSnapshotFork returns the latest snapshot in a remote replica's unpinned ranges, if that exceeds chainEnd.
// No range may continue it, since the replica's fetch would start at the end of its unpinned range.
func selectSnapshotFork(record *wire.GroupRecord, replicas []*sealedReplica, chainEnd uint64) uint64 {
	fork := chainEnd
	for _, replica := range replicas {
		if replica.SnapshotSequence > fork && replica.member.Region != record.Owner.Region {
			fork = replica.SnapshotSequence
		}
	}
	for _, replica := range replicas {
		replica.isSnapshotFork = fork > chainEnd && replica.SnapshotSequence == fork
	}
	return fork
}

// chooseFork evaluates the replicas, which have adopted record and so are cut to its history. The epoch has
// ended once every remote follower is sealed and its lease has expired, or once the old owner's intact store
// and one remote follower are sealed. stalled are the remote followers that supply no write.
func chooseFork(record *wire.GroupRecord, floor uint64, replicas []*sealedReplica, stalled ...*sealedReplica) forkChoice {
	choice := forkChoice{lastKnownSequence: floor, fork: selectSnapshotFork(record, replicas, computeFork(replicas))}
	for _, replica := range replicas {
		choice.lastKnownSequence = max(choice.lastKnownSequence, replica.OwnerConfirmed)
		if replica.getEnd() == choice.fork && replica.EndUnixNanoseconds != 0 {
			choice.forkUnixNanoseconds = replica.EndUnixNanoseconds
		}
	}
	sealedRemoteCount := 0
	for _, follower := range record.Followers {
		if !isRemote(follower) {
			continue
		}
		replica := cmp.Or(findReplica(replicas, follower.Member), findReplica(stalled, follower.Member))
		// A stalled follower may have confirmed any write that it holds.
		if replica == nil || replica.isRestored || replica.IsVolatile && replica.getEnd() > choice.fork {
			choice.unsealedNodes = append(choice.unsealedNodes, follower.Member.Node)
			continue
		}
		sealedRemoteCount++
		choice.isEndUnproven = choice.isEndUnproven || replica.IsEndUnproven
		// An earlier attempt may have fetched writes from the mirror that never became durable on the owner.
		if !replica.IsVolatile {
			choice.lastKnownSequence = max(choice.lastKnownSequence, replica.getEnd()-replica.FetchedRecordCount)
		}
		choice.lastKnownSequence = max(choice.lastKnownSequence, replica.OwnerConfirmed)
		choice.leaseRemaining = max(choice.leaseRemaining, time.Duration(replica.LeaseRemainingNanoseconds))
	}
	owner := findReplica(replicas, record.Owner)
	includesOwner := owner != nil && (!owner.isUnreadable || owner.getEnd() <= choice.fork)
	if includesOwner && !owner.isRestored && owner.getCompleteEnd() == owner.getEnd() && owner.getEnd() >= choice.lastKnownSequence {
		choice.intactOwner, choice.isLossless, choice.leaseRemaining = owner, true, 0
		if sealedRemoteCount > 0 {
			choice.unsealedNodes = nil
		}
		return choice
	}
	choice.isOwnerRestored = owner != nil && (owner.isRestored || owner.getEnd() < choice.lastKnownSequence)
	mirror := findReplica(replicas, record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember())
	choice.isLossless = mirror != nil && mirror.IsMirrorSynchronized && choice.fork >= max(mirror.getEnd(), choice.lastKnownSequence) && len(choice.unsealedNodes) == 0
	return choice
}

// listVoidGuarantees returns what a recovery at this fork would no longer promise. Only a forced one goes on if there is any.
func (f *forkChoice) listVoidGuarantees() []string {
	var guarantees []string
	if len(f.unsealedNodes) > 0 {
		guarantees = append(guarantees, describeUnsealed(f.unsealedNodes))
	}
	if f.fork < f.lastKnownSequence {
		guarantees = append(guarantees, fmt.Sprintf("the reachable replicas end at sequence %d, and writes through sequence %d were confirmed: "+
			"writes older than the loss window and synchronous flushes are lost", f.fork, f.lastKnownSequence))
	}
	return guarantees
}

func describeUnsealed(nodes []string) string {
	return "the store of follower " + strings.Join(nodes, " and ") + " is unreachable or lost, and cannot be sealed: the old owner may " +
		"still acknowledge writes, and writes older than the loss window and synchronous flushes may be lost"
}
