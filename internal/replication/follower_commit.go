package replication

import "time"

const (
	// followerCommitDelay is how long a remote follower's records wait for a commit that an owner
	// starts. A commit of their own would make the owners' next writes wait for it.
	followerCommitDelay = 5 * time.Millisecond
	// maxDelayedFollowerBytes bounds what the delay adds to an owner's commit.
	maxDelayedFollowerBytes = 512 << 10
)

// followerCommit decides when the remote followers' records need a commit of their own.
type followerCommit struct {
	// deadline is followerCommitDelay after the start of the last commit with an owner's record.
	// A node whose owners do not write therefore delays nothing.
	deadline time.Duration
	timer    workTimer
	// pendingBytes and hasSynchronousRecord describe the records for the next commit.
	pendingBytes         int
	hasSynchronousRecord bool
}

func (f *followerCommit) isDue(now time.Duration) bool {
	return now >= f.deadline || f.hasSynchronousRecord || f.pendingBytes >= maxDelayedFollowerBytes
}

// recordCommitStart keeps hasSynchronousRecord if a receiver's reply must wait for the next commit.
func (f *followerCommit) recordCommitStart(hasOwnerRecord, defersReply bool, now time.Duration) {
	f.pendingBytes, f.hasSynchronousRecord = 0, f.hasSynchronousRecord && defersReply
	if hasOwnerRecord {
		f.deadline = now + followerCommitDelay
	}
}

// delayFollowerCommit returns false if the commit is due, and otherwise schedules another attempt.
func (e *Engine) delayFollowerCommit(now time.Duration) bool {
	f := &e.commit.follower
	if f.isDue(now) {
		return false
	}
	e.scheduleWorkAfter(&f.timer, f.deadline-now)
	return true
}
