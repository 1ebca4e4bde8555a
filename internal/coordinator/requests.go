package coordinator

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A client sends a request to several controllers, and a copy can arrive long after the call has
// returned. The quorum therefore stores each request's outcome, which every later copy receives.

const (
	// The outcomes of the last retainedRequestCount requests are kept.
	retainedRequestCount = 32768
	// Older ones are deleted once there are requestEvictionCount of them.
	requestEvictionCount = 512
)

// identifiedRequest is a request that changes the cluster. With ID 0, its outcome is not recorded.
type identifiedRequest interface {
	proto.Message
	GetRequestId() uint64
}

type requestOutcome struct {
	record   *wire.RequestRecord
	revision int64
}

// requestTable is the cache of quorum.TableRequests, by key.
type requestTable map[string]requestOutcome

func (t requestTable) applyEvent(event quorum.Event) error {
	if event.IsDelete {
		delete(t, event.Key)
		return nil
	}
	outcome := requestOutcome{record: &wire.RequestRecord{}, revision: event.Revision}
	t[event.Key] = outcome
	return proto.Unmarshal(event.Value, outcome.record)
}

func (t requestTable) hasOutcome(key string) bool { return t[key].record != nil }

// planEvictions returns the transactions that delete all but the last retainedRequestCount outcomes.
func (t requestTable) planEvictions() (transactions []quorum.Transaction) {
	entries := make([]quorum.Condition, 0, len(t))
	for key, outcome := range t {
		entries = append(entries, quorum.Condition{Key: key, Revision: outcome.revision})
	}
	slices.SortFunc(entries, func(a, b quorum.Condition) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Key, b.Key))
	})
	for _, entry := range entries[:max(0, len(entries)-retainedRequestCount)] {
		transactions = append(transactions, createDelete(entry.Key, entry.Revision))
	}
	return transactions
}

// startRequestEviction deletes the oldest outcomes in the background, if that is due. At most one
// eviction runs, so concurrent requests share its cost. A later request repeats one that fails.
func (c *Coordinator) startRequestEviction() {
	if c.isEvictingRequests || len(c.requests) < retainedRequestCount+requestEvictionCount {
		return
	}
	c.isEvictingRequests = true
	c.SpawnTask(func(task *eventloop.Task) {
		c.commitTransactions(task, c.requests.planEvictions()...)
		c.isEvictingRequests = false
	})
}

// computeRequestDigest covers the whole request, so that another command with the same ID is no copy of it.
func computeRequestDigest(request proto.Message) []byte {
	digest := sha256.Sum256(wire.MarshalAppend([]byte(proto.MessageName(request)), request))
	return digest[:16]
}

func getRequestKey(request identifiedRequest) string {
	return quorum.TableRequests.GetKey(fmt.Sprintf("%x", computeRequestDigest(request)))
}

// ComputeRequestTag returns the value, never 0, by which a record names the request that changed it.
func ComputeRequestTag(request proto.Message) uint64 {
	return max(1, binary.LittleEndian.Uint64(computeRequestDigest(request)))
}

// executeOnce returns the recorded outcome of request. If there is none, it calls execute and records
// the result, unless that is `unavailable`. A refusal is recorded too, or a copy could succeed later.
func (c *Coordinator) executeOnce(task *eventloop.Task, request identifiedRequest, execute func() error) error {
	if request.GetRequestId() == 0 {
		return execute()
	}
	key, outcome := getRequestKey(request), &wire.RequestRecord{}
	if !c.requests.hasOutcome(key) {
		if err := execute(); err != nil {
			refusal, isRefusal := errors.AsType[*connect.Error](err)
			if !isRefusal || refusal.Code() == connect.CodeUnavailable {
				return err
			}
			outcome.ErrorCode, outcome.ErrorMessage = uint32(refusal.Code()), truncateText(refusal.Message())
		}
	}
	err := c.applyChanges(task, func() ([]quorum.Transaction, error) {
		if c.requests.hasOutcome(key) {
			return nil, nil
		}
		return []quorum.Transaction{c.createOutcomePut(request, outcome)}, nil
	})
	if err != nil {
		return err
	}
	c.startRequestEviction()
	// A concurrent copy may have recorded its outcome first.
	if recorded := c.requests[key].record; recorded.GetErrorCode() != 0 {
		return connect.NewError(connect.Code(recorded.ErrorCode), errors.New(recorded.ErrorMessage))
	}
	return nil
}

// applyRequest is applyChanges for a request that takes effect at most once. None of its
// transactions can commit after its outcome, not even one that has timed out.
func (c *Coordinator) applyRequest(
	task *eventloop.Task, request identifiedRequest, plan func() ([]quorum.Transaction, error),
) error {
	if request.GetRequestId() == 0 {
		return c.applyChanges(task, plan)
	}
	key := getRequestKey(request)
	planUnfinished := func() ([]quorum.Transaction, error) {
		if c.requests.hasOutcome(key) {
			return nil, nil
		}
		transactions, err := plan()
		guard := quorum.Transaction{Conditions: []quorum.Condition{{Key: key}}}
		if len(transactions) == 1 {
			guard = c.createOutcomePut(request, &wire.RequestRecord{}) // The change and its outcome are atomic.
		}
		for index := range transactions {
			transactions[index] = joinTransactions(transactions[index], guard)
		}
		return transactions, err
	}
	return c.executeOnce(task, request, func() error { return c.applyChanges(task, planUnfinished) })
}
