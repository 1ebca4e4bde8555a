package coordinator

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// createPut returns a transaction that replaces the value that key had at revision.
func createPut(key string, revision int64, value proto.Message) quorum.Transaction {
	return quorum.Transaction{
		Conditions: []quorum.Condition{{Key: key, Revision: revision}},
		Changes:    []quorum.Change{{Key: key, Value: wire.MarshalMessage(value)}},
	}
}

func createDelete(key string, revision int64) quorum.Transaction {
	return quorum.Transaction{
		Conditions: []quorum.Condition{{Key: key, Revision: revision}},
		Changes:    []quorum.Change{{Key: key, IsDelete: true}},
	}
}

// createGroupPut returns a transaction that replaces the record of which next is a changed copy.
func createGroupPut(next *wire.GroupRecord) quorum.Transaction {
	revision := next.Revision
	next.Revision = 0
	next.Version++
	return createPut(quorum.GetGroupKey(next.Id), revision, next)
}

func joinTransactions(first, second quorum.Transaction) quorum.Transaction {
	first.Conditions, first.Changes = append(first.Conditions, second.Conditions...), append(first.Changes, second.Changes...)
	return first
}

var errConflict = errors.New("a concurrent change to the quorum came first")

// commitTransactions commits independent transactions, and waits until the cache shows their results.
// The error at each index is nil if that transaction committed; after any other but errConflict it may still commit.
func (c *Coordinator) commitTransactions(task *eventloop.Task, transactions ...quorum.Transaction) []error {
	err := c.checkQuorum()
	if err == nil && len(transactions) > 0 {
		err = c.commitTerm(task)
	}
	if err != nil {
		return slices.Repeat([]error{err}, len(transactions))
	}
	return c.commitUnchecked(task, transactions...)
}

// proposeTransactions returns the quorum's outcomes, and does not wait for the cache.
func (c *Coordinator) proposeTransactions(task *eventloop.Task, transactions ...quorum.Transaction) (outcomes []quorum.Outcome) {
	if len(transactions) > 0 {
		task.AwaitCallback(func(wake func()) {
			c.options.Commit(transactions, func(result []quorum.Outcome) {
				outcomes = result
				wake()
			})
		})
	}
	return outcomes
}

// commitUnchecked is commitTransactions without checkQuorum, for the rebuild.
func (c *Coordinator) commitUnchecked(task *eventloop.Task, transactions ...quorum.Transaction) []error {
	outcomes := c.proposeTransactions(task, transactions...)
	errs := make([]error, len(outcomes))
	var revision int64
	for index, outcome := range outcomes {
		revision = max(revision, outcome.Revision)
		if errs[index] = outcome.Err; outcome.Err == nil && !outcome.IsCommitted {
			errs[index] = errConflict
		}
	}
	if err := c.awaitRevision(task, revision); err != nil {
		return slices.Repeat([]error{err}, len(errs))
	}
	return errs
}
