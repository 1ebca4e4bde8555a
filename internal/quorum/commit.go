package quorum

import (
	"context"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/clock"
)

const (
	maxTransactionOperationCount = 8192
	maxTransactionBytes          = 32 << 20
	// operationOverheadBytes bounds the encoding of a condition or change, without its key and value.
	operationOverheadBytes = 32
	// A request takes no further transaction beyond these limits. It is one entry, which must cross a slow link between two elections.
	maxPackedTransactionCount = 512
	maxPackedBytes            = 64 << 10

	// maxRequestsPerCommit keeps a large CommitTransactions from delaying the others by more than 4 MiB.
	maxRequestsPerCommit = 64
	maxRequestsInFlight  = 512
	// requestTimeout is short because a proposal that is lost in a change of leader gets no answer.
	requestTimeout = 3 * time.Second
	// minRequestBytesPerSecond extends the timeout by the time to replicate the request.
	minRequestBytesPerSecond = 1 << 20
)

// packedRequest is one Raft proposal, which holds independent transactions as nested ones.
type packedRequest struct {
	// indexes selects the transactions.
	indexes   []int
	sizeBytes int
}

// CommitTransactions evaluates each transaction atomically, in no particular order, and returns their outcomes.
// Transactions that are evaluated together share a revision.
func (m *Member) CommitTransactions(ctx context.Context, transactions []Transaction) []Outcome {
	outcomes := make([]Outcome, len(transactions))
	var group errgroup.Group
	group.SetLimit(maxRequestsPerCommit)
	for _, request := range packTransactions(transactions, outcomes) {
		group.Go(func() error {
			if err := m.sendRequest(ctx, request, transactions, outcomes); err != nil {
				revision := m.waitForBacklog(ctx)
				for _, index := range request.indexes {
					outcomes[index] = Outcome{Revision: revision, Err: fmt.Errorf("commit %d transactions: %w", len(request.indexes), err)}
				}
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are in outcomes.
	return outcomes
}

// waitForBacklog returns the revision after this leader's present log, or 0 once it does not lead or ctx is done.
// A proposal that timed out is still in that log, and each retry before then would add a copy for the slow link to carry.
func (m *Member) waitForBacklog(ctx context.Context) int64 {
	server := m.server.Load()
	if server == nil {
		return 0
	}
	lastIndex := getMatchIndex(server, uint64(server.MemberID()))
	for server.isLeader() && clock.SleepFor(ctx, statePollInterval) {
		if server.AppliedIndex() >= lastIndex {
			return server.KV().Rev()
		}
	}
	return 0
}

// packTransactions groups the valid transactions into requests, and sets the outcome of each invalid one.
// etcd evaluates every condition of a request before it applies any change, so no transaction may
// name a key that an earlier one in its request changes.
func packTransactions(transactions []Transaction, outcomes []Outcome) []packedRequest {
	var requests []packedRequest
	changedKeys := map[string]bool{}
	for index, transaction := range transactions {
		sizeBytes, err := validateTransaction(transaction)
		if err != nil {
			outcomes[index].Err = err
			continue
		}
		last := len(requests) - 1
		if last < 0 || len(requests[last].indexes) == maxPackedTransactionCount || requests[last].sizeBytes+sizeBytes > maxPackedBytes ||
			namesAnyKey(transaction, changedKeys) {
			requests = append(requests, packedRequest{})
			last++
			clear(changedKeys)
		}
		requests[last].indexes = append(requests[last].indexes, index)
		requests[last].sizeBytes += sizeBytes
		for _, change := range transaction.Changes {
			changedKeys[change.Key] = true
		}
	}
	return requests
}

func namesAnyKey(transaction Transaction, keys map[string]bool) bool {
	for _, condition := range transaction.Conditions {
		if keys[condition.Key] {
			return true
		}
	}
	for _, change := range transaction.Changes {
		if keys[change.Key] {
			return true
		}
	}
	return false
}

// validateTransaction returns a bound on the encoded size of transaction.
func validateTransaction(transaction Transaction) (sizeBytes int, err error) {
	sizeBytes = operationOverheadBytes
	for _, condition := range transaction.Conditions {
		if !strings.HasPrefix(condition.Key, schemaPrefix) {
			return 0, fmt.Errorf("invalid transaction: condition key %q lacks the prefix %s", condition.Key, schemaPrefix)
		}
		sizeBytes += operationOverheadBytes + len(condition.Key)
	}
	changedKeys := make(map[string]bool, len(transaction.Changes))
	for _, change := range transaction.Changes {
		if !strings.HasPrefix(change.Key, schemaPrefix) {
			return 0, fmt.Errorf("invalid transaction: changed key %q lacks the prefix %s", change.Key, schemaPrefix)
		}
		if changedKeys[change.Key] {
			return 0, fmt.Errorf("invalid transaction: key %q is changed twice", change.Key)
		}
		changedKeys[change.Key] = true
		sizeBytes += operationOverheadBytes + len(change.Key) + len(change.Value) + trailerBytes
	}
	if operationCount := len(transaction.Conditions) + len(transaction.Changes); operationCount > maxTransactionOperationCount || sizeBytes > maxTransactionBytes {
		return 0, fmt.Errorf("invalid transaction: %d operations in %d bytes exceed the limit of %d operations or %d bytes",
			operationCount, sizeBytes, maxTransactionOperationCount, maxTransactionBytes)
	}
	return sizeBytes, nil
}

func (m *Member) sendRequest(ctx context.Context, request packedRequest, transactions []Transaction, outcomes []Outcome) error {
	server := m.server.Load()
	if server == nil {
		return ErrNotRunning
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(request.sizeBytes)*time.Second/minRequestBytesPerSecond)
	defer cancel()
	select {
	case m.requestSlots <- struct{}{}:
		defer func() { <-m.requestSlots }()
	case <-ctx.Done():
		return fmt.Errorf("wait for one of %d requests in flight: %w", maxRequestsInFlight, ctx.Err())
	}
	proposal := &etcdserverpb.TxnRequest{Success: make([]*etcdserverpb.RequestOp, len(request.indexes))}
	for position, index := range request.indexes {
		proposal.Success[position] = &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: encodeTransaction(transactions[index])}}
	}
	startTime := time.Now()
	response, err := server.Txn(ctx, proposal)
	m.metrics.commitSeconds.Observe(time.Since(startTime).Seconds())
	if err != nil {
		m.metrics.proposals.WithLabelValues("error").Inc()
		return err
	}
	committedCount := 0
	for position, index := range request.indexes {
		outcomes[index] = Outcome{IsCommitted: response.Responses[position].GetResponseTxn().Succeeded, Revision: response.Header.Revision}
		if outcomes[index].IsCommitted {
			committedCount++
		}
	}
	m.metrics.proposals.WithLabelValues("applied").Inc()
	m.metrics.transactions.WithLabelValues("committed").Add(float64(committedCount))
	m.metrics.transactions.WithLabelValues("conflict").Add(float64(len(request.indexes) - committedCount))
	return nil
}

func encodeTransaction(transaction Transaction) *etcdserverpb.TxnRequest {
	encoded := &etcdserverpb.TxnRequest{}
	for _, condition := range transaction.Conditions {
		encoded.Compare = append(encoded.Compare, &etcdserverpb.Compare{
			Key: []byte(condition.Key), Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: condition.Revision},
		})
	}
	for _, change := range transaction.Changes {
		operation := &etcdserverpb.RequestOp{}
		if change.IsDelete {
			operation.Request = &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: []byte(change.Key)}}
		} else {
			operation.Request = &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(change.Key), Value: appendChecksum(change.Key, change.Value)}}
		}
		encoded.Success = append(encoded.Success, operation)
	}
	return encoded
}
