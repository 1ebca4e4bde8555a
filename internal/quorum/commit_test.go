package quorum

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/raft/v3"
)

func newCreations(prefix string, count, valueBytes int) []Transaction {
	transactions := make([]Transaction, count)
	for index := range transactions {
		key := fmt.Sprintf("%s%s/%06d", schemaPrefix, prefix, index)
		transactions[index] = Transaction{Conditions: []Condition{{Key: key}}, Changes: []Change{{Key: key, Value: bytes.Repeat([]byte{byte(index)}, valueBytes)}}}
	}
	return transactions
}

func countCommitted(t *testing.T, outcomes []Outcome) (committedCount int) {
	t.Helper()
	for _, outcome := range outcomes {
		if outcome.Err != nil {
			t.Fatal(outcome.Err)
		}
		if outcome.IsCommitted {
			committedCount++
		}
	}
	return committedCount
}

func (c *testCluster) readKeyRevisions(index int) map[string]int64 {
	revisions := map[string]int64{}
	for _, event := range c.readSnapshot(index).Events {
		revisions[event.Key] = event.Revision
	}
	return revisions
}

// isOutcomeUnknown reports whether err is a timeout or a change of leader, which a loaded machine can cause.
func isOutcomeUnknown(err error) bool {
	return slices.ContainsFunc([]error{
		context.DeadlineExceeded, raft.ErrProposalDropped, etcderrors.ErrTimeout,
		etcderrors.ErrTimeoutDueToLeaderFail, etcderrors.ErrTimeoutDueToConnectionLost,
	}, func(target error) bool { return errors.Is(err, target) })
}

// commitUntilDecided uses member 0, and repeats the transactions whose outcome is unknown. After a conflict, the
// first key shows whether an earlier attempt committed. Each transaction must falsify its own conditions.
func (c *testCluster) commitUntilDecided(transactions ...Transaction) []Outcome {
	c.Helper()
	member, revisionsBefore := c.members[0], c.readKeyRevisions(0)
	outcomes := member.CommitTransactions(c.Context(), transactions)
	var repeatedIndexes []int
	c.waitUntil("every transaction has an outcome", func() bool {
		var indexes []int
		var repetitions []Transaction
		for index, outcome := range outcomes {
			if isOutcomeUnknown(outcome.Err) {
				indexes, repetitions = append(indexes, index), append(repetitions, transactions[index])
			}
		}
		for position, outcome := range member.CommitTransactions(c.Context(), repetitions) {
			outcomes[indexes[position]] = outcome
		}
		repeatedIndexes = append(repeatedIndexes, indexes...)
		return len(indexes) == 0
	})
	if len(repeatedIndexes) == 0 {
		return outcomes
	}
	c.Logf("%d transactions were repeated", len(repeatedIndexes))
	revisions := c.readKeyRevisions(0)
	for _, index := range repeatedIndexes {
		key, outcome := transactions[index].Changes[0].Key, &outcomes[index]
		if !outcome.IsCommitted && revisions[key] != revisionsBefore[key] {
			outcome.IsCommitted, outcome.Revision = true, cmp.Or(revisions[key], outcome.Revision)
		}
	}
	return outcomes
}

func TestCommitAndWatch(t *testing.T) {
	c := startTestCluster(t)
	c.putKey(0, "first")
	var mutex sync.Mutex
	var revision int64
	revisions := map[string]int64{}
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		c.members[1].WatchRecords(ctx, func(update Update) {
			mutex.Lock()
			defer mutex.Unlock()
			if update.IsSnapshot {
				clear(revisions)
			}
			for _, event := range update.Events {
				if !update.IsSnapshot && (revision == 0 || event.Revision <= revision || event.Revision > update.Revision) {
					t.Errorf("event has revision %d, expected one in (%d, %d] after a snapshot", event.Revision, revision, update.Revision)
				}
				if revisions[event.Key] = event.Revision; event.IsDelete {
					delete(revisions, event.Key)
				}
			}
			revision = update.Revision
		})
	})

	const count = 4000
	transactions := newCreations("many", count, 300)
	countCommitted(t, c.commitUntilDecided(transactions[:10]...))
	outcomes := c.commitUntilDecided(transactions...)
	if actual := countCommitted(t, outcomes); actual != count-10 || outcomes[9].IsCommitted {
		t.Fatalf("%d transactions committed, expected all %d whose key was absent", actual, count-10)
	}
	var deletion Transaction
	for index := 10; index < 2010; index++ {
		key := transactions[index].Changes[0].Key
		deletion.Conditions = append(deletion.Conditions, Condition{Key: key, Revision: outcomes[index].Revision})
		deletion.Changes = append(deletion.Changes, Change{Key: key, IsDelete: true})
	}
	deletion.Conditions[1999].Revision++
	if countCommitted(t, c.commitUntilDecided(deletion)) != 0 {
		t.Fatal("a transaction with one false condition committed")
	}
	deletion.Conditions[1999].Revision--
	last := c.commitUntilDecided(deletion)
	if countCommitted(t, last) != 1 {
		t.Fatal("the transaction with 2000 true conditions did not commit")
	}
	c.waitUntil("the watch reaches the last revision", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return revision == last[0].Revision
	})
	snapshot := c.readSnapshot(2)
	mutex.Lock()
	defer mutex.Unlock()
	if expected := count + 1 - 2000; len(revisions) != expected || len(snapshot.Events) != expected {
		t.Fatalf("the watch has %d keys and the snapshot %d, expected %d", len(revisions), len(snapshot.Events), expected)
	}
	for _, event := range snapshot.Events {
		if revisions[event.Key] != event.Revision {
			t.Fatalf("key %s has revision %d in the watch, expected %d", event.Key, revisions[event.Key], event.Revision)
		}
	}
}

// Each of two transactions requires the absence of the key that the other creates.
func TestDependentTransactionsAreSerializable(t *testing.T) {
	c := startTestCluster(t)
	first, second := schemaPrefix+"first", schemaPrefix+"second"
	outcomes := c.members[0].CommitTransactions(t.Context(), []Transaction{
		{Conditions: []Condition{{Key: second}}, Changes: []Change{{Key: first}}},
		{Conditions: []Condition{{Key: first}}, Changes: []Change{{Key: second}}},
	})
	if actual := countCommitted(t, outcomes); actual != 1 {
		t.Fatalf("%d transactions committed, expected 1", actual)
	}
}

func TestInvalidTransactionFailsAlone(t *testing.T) {
	key := schemaPrefix + "key"
	for expected, transaction := range map[string]Transaction{
		"lacks the prefix": {Changes: []Change{{Key: "/other"}}},
		"changed twice":    {Changes: []Change{{Key: key}, {Key: key, IsDelete: true}}},
		"exceed the limit": {Changes: []Change{{Key: key, Value: make([]byte, maxTransactionBytes)}}},
	} {
		outcomes := make([]Outcome, 2)
		requests := packTransactions([]Transaction{transaction, {Changes: []Change{{Key: key}}}}, outcomes)
		if outcomes[0].Err == nil || !strings.Contains(outcomes[0].Err.Error(), expected) || len(requests) != 1 || len(requests[0].indexes) != 1 {
			t.Errorf("error is %v with requests %v, expected %q and one request of one transaction", outcomes[0].Err, requests, expected)
		}
	}
}

// TestLoad takes three minutes and 1.5 GB of disk. It logs the figures of journal/quorum.md.
func TestLoad(t *testing.T) {
	if os.Getenv("EPOCHVOL_LONG_TESTS") == "" {
		t.Skip("set EPOCHVOL_LONG_TESTS=1")
	}
	c := startTestCluster(t)
	member := c.members[c.findLeader()]
	var records []Transaction
	for round, valueBytes := range []int{300, 300, 300, 1600} {
		transactions, startTime := newCreations(fmt.Sprint("record", round), 40000, valueBytes), time.Now()
		committedCount := countCommitted(t, member.CommitTransactions(t.Context(), transactions))
		t.Logf("%d transactions of %d bytes: %s", committedCount, valueBytes, time.Since(startTime))
		records = append(records, transactions...)
	}
	startTime := time.Now()
	t.Logf("snapshot of %d keys: %s", len(c.readSnapshot(0).Events), time.Since(startTime))
	floors := newCreations("floor", 300, 4096)
	var sizes []uint64
	for second := range 120 {
		var puts sync.WaitGroup
		latencies := make([]time.Duration, len(floors))
		for index, floor := range floors {
			sendTime := startTime.Add(time.Duration(second+1)*time.Second + time.Duration(index)*time.Second/300)
			time.Sleep(time.Until(sendTime))
			puts.Go(func() {
				if err := member.CommitTransactions(t.Context(), []Transaction{{Changes: floor.Changes}})[0].Err; err != nil {
					t.Error(err)
				}
				latencies[index] = time.Since(sendTime)
			})
		}
		puts.Wait()
		if sizes = append(sizes, member.GetState().Raft.DatabaseBytes); second%20 == 19 {
			slices.Sort(latencies)
			t.Logf("second %d: database %d MiB, median %s, maximum %s", second+1, sizes[second]>>20, latencies[150], latencies[299])
		}
	}
	// Without compaction, the last minute would add more than 70 MiB.
	if sizes[119] > sizes[59]+35<<20 {
		t.Errorf("the database grew from %d to %d bytes in the last minute", sizes[59], sizes[119])
	}
	index := (c.findLeader() + 1) % 3
	c.stopMembers(index)
	c.wipeDirectory(index)
	startTime = time.Now()
	c.startMembers(false, index)
	c.waitUntilReady(index)
	t.Logf("a wiped member is a voter after %s", time.Since(startTime))
	for index, record := range records {
		records[index] = Transaction{Changes: []Change{{Key: record.Changes[0].Key, IsDelete: true}}}
	}
	countCommitted(t, member.CommitTransactions(t.Context(), records))
	c.waitUntil("the database is defragmented", func() bool { return member.GetState().Raft.DatabaseBytes < sizes[119]/2 })
}
