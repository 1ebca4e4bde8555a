package quorum

import (
	"cmp"
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/epochvol/epochvol/internal/clock"
)

const (
	snapshotTimeout    = 10 * time.Second
	snapshotRetryDelay = 100 * time.Millisecond
	// Beyond maxPendingResponseCount, etcd holds the responses. An update takes no further one beyond maxUpdateEventCount.
	maxPendingResponseCount = 4096
	maxUpdateEventCount     = 1 << 16
)

// WatchRecords calls apply with a linearizable snapshot and then with every later revision, in order,
// until ctx is done. If the member restarts or history is compacted first, it calls apply with
// another snapshot. It calls apply on its own goroutine, and one update may hold several revisions.
func (m *Member) WatchRecords(ctx context.Context, apply func(Update)) {
	for {
		err := m.watchFromSnapshot(ctx, apply)
		if !clock.SleepFor(ctx, snapshotRetryDelay) {
			return
		}
		m.logger.Debug("restarting the watch", "error", err)
	}
}

func (m *Member) watchFromSnapshot(ctx context.Context, apply func(Update)) error {
	server := m.server.Load()
	if server == nil {
		return ErrNotRunning
	}
	if server.isCorrupt.Load() {
		return errCorruptDatabase
	}
	if !server.isVerified() {
		return errUnverifiedDatabase
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshot, err := m.readSnapshot(ctx, server, 0)
	if err != nil {
		return err
	}
	// The responses that arrive during one call of apply become one update. Otherwise a busy
	// caller that takes one revision at a time falls behind without bound.
	responses := make(chan clientv3.WatchResponse, maxPendingResponseCount)
	go func() {
		defer close(responses)
		for response := range server.client.Watch(ctx, schemaPrefix, clientv3.WithPrefix(), clientv3.WithRev(snapshot.Revision+1)) {
			select {
			case responses <- response:
			case <-ctx.Done():
				return
			}
		}
	}()
	apply(snapshot)
	var update Update
	// Without the option WithFragment, etcd never splits a revision over two responses.
	for response := range responses {
		if err := response.Err(); err != nil {
			return fmt.Errorf("watch: %w", err)
		}
		for _, event := range response.Events {
			decoded, err := m.decodeEntry(server, event.Kv, event.Type == clientv3.EventTypeDelete, snapshot.Revision)
			if err != nil {
				return err
			}
			update.Revision, update.Events = decoded.Revision, append(update.Events, decoded)
		}
		if len(update.Events) >= maxUpdateEventCount || len(update.Events) > 0 && len(responses) == 0 {
			apply(update)
			update = Update{}
		}
	}
	return ErrNotRunning
}

// readSnapshot returns the records at revision, or the latest ones if that is 0.
func (m *Member) readSnapshot(ctx context.Context, server *runningServer, revision int64) (Update, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	// All keys are read, because a corrupt one may have lost schemaPrefix.
	response, err := server.client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	if err != nil {
		return Update{}, fmt.Errorf("read snapshot: %w", err)
	}
	snapshot := Update{IsSnapshot: true, Revision: cmp.Or(revision, response.Header.Revision), Events: make([]Event, len(response.Kvs))}
	firstCheckedRevision := findFirstCheckedRevision(response.Kvs)
	for index, entry := range response.Kvs {
		if snapshot.Events[index], err = m.decodeEntry(server, entry, false, firstCheckedRevision); err != nil {
			return Update{}, err
		}
	}
	return snapshot, nil
}
