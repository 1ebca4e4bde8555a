package quorum

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	snapshotTimeout    = 10 * time.Second
	snapshotRetryDelay = 100 * time.Millisecond
)

// Watch calls apply with a linearizable snapshot and then with every later revision, in order,
// until ctx is done. If the member restarts or history is compacted first, it calls apply with
// another snapshot. It calls apply on its own goroutine, so apply delays later updates.
func (m *Member) Watch(ctx context.Context, apply func(Update)) {
	for {
		err := m.watchFromSnapshot(ctx, apply)
		if !sleep(ctx, snapshotRetryDelay) {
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshot, err := readSnapshot(ctx, server.client)
	if err != nil {
		return err
	}
	responses := server.client.Watch(ctx, schemaPrefix, clientv3.WithPrefix(), clientv3.WithRev(snapshot.Revision+1))
	apply(snapshot)
	// Without the option WithFragment, etcd never splits a revision over two responses.
	for response := range responses {
		if err := response.Err(); err != nil {
			return fmt.Errorf("watch: %w", err)
		}
		if len(response.Events) == 0 {
			continue
		}
		update := Update{Revision: response.Events[len(response.Events)-1].Kv.ModRevision, Events: make([]Event, len(response.Events))}
		for index, event := range response.Events {
			update.Events[index] = Event{
				Change:   Change{Key: string(event.Kv.Key), Value: event.Kv.Value, IsDelete: event.Type == clientv3.EventTypeDelete},
				Revision: event.Kv.ModRevision,
			}
		}
		apply(update)
	}
	return ErrNotRunning
}

func readSnapshot(ctx context.Context, client *clientv3.Client) (Update, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	response, err := client.Get(ctx, schemaPrefix, clientv3.WithPrefix())
	if err != nil {
		return Update{}, fmt.Errorf("read snapshot: %w", err)
	}
	snapshot := Update{IsSnapshot: true, Revision: response.Header.Revision, Events: make([]Event, len(response.Kvs))}
	for index, entry := range response.Kvs {
		snapshot.Events[index] = Event{Change: Change{Key: string(entry.Key), Value: entry.Value}, Revision: entry.ModRevision}
	}
	return snapshot, nil
}
