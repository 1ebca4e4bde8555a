package controller

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// term is the coordinator of one period of Raft leadership.
type term struct {
	leadership *quorum.Leadership
	loop       *eventloop.Runner
	// coordinator is used only on loop.
	coordinator *coordinator.Coordinator
}

// runTerm runs a new coordinator until leadership ends.
func (c *controller) runTerm(leadership *quorum.Leadership) {
	ctx, cancel := context.WithCancel(context.Background())
	t := &term{leadership: leadership, loop: eventloop.NewRunner(c.clock)}
	// Nothing waits for the loop, so a blocked one cannot prevent the next term. Once ctx is done,
	// its coordinator can neither commit nor call a node.
	go func() {
		t.loop.RunCallbacks(ctx)
		// No callback runs any more, so this goroutine is still the loop.
		if t.coordinator != nil {
			t.coordinator.StopTasks()
		}
	}()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		c.member.WatchRecords(ctx, func(update quorum.Update) {
			isApplied := t.awaitOnLoop(ctx, func(finish func()) {
				if t.coordinator == nil {
					t.coordinator = coordinator.NewCoordinator(c.newCoordinatorOptions(ctx, t.loop))
				}
				t.coordinator.SpawnTask(func(task *eventloop.Task) {
					t.coordinator.ApplyInSlices(task, update)
					finish()
				})
			})
			c.progressCount.Add(1)
			if isApplied && update.IsSnapshot {
				c.activeTerm.Store(t)
				c.Logger.Info("controller is active", "revision", update.Revision, "key_count", len(update.Events))
			}
		})
	})
	<-leadership.Done()
	cancel()
	watcher.Wait()
	c.activeTerm.Store(nil)
	c.Logger.Info("controller is no longer active")
}

// awaitOnLoop calls start on the loop, and returns true once that has caused a call of finish.
// It returns false if ctx is done or the term ends first, and then start may still run.
func (t *term) awaitOnLoop(ctx context.Context, start func(finish func())) bool {
	finished := make(chan struct{})
	t.loop.PostCallback(func() {
		if ctx.Err() == nil {
			start(func() { close(finished) })
		}
	})
	select {
	case <-finished:
		return true
	case <-ctx.Done():
	case <-t.leadership.Done():
	}
	return false
}

// getConfirmedTerm returns the active term if its state may be used for an answer, or else nil.
func (c *controller) getConfirmedTerm() *term {
	if t := c.activeTerm.Load(); t != nil && t.leadership.IsConfirmed() {
		return t
	}
	return nil
}

func (c *controller) newCoordinatorOptions(ctx context.Context, loop eventloop.Loop) coordinator.Options {
	nbdScheme := "nbd"
	if c.network.UsesNBDTLS() {
		nbdScheme = "nbds"
	}
	return coordinator.Options{
		Loop: loop, Logger: c.Logger, Cluster: c.Cluster, ControllerName: c.Name, NBDScheme: nbdScheme,
		Random:         rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		IsRegionVoting: c.member.IsRegionVoting, ListOutdatedControllers: c.member.ListOutdatedPeers,
		ReadRevision: func(done func(int64, error)) {
			var revision int64
			var err error
			loop.RunBlocking(func() { revision, err = c.member.ReadRevision(ctx) }, func() { done(revision, err) })
		},
		Commit: func(transactions []quorum.Transaction, done func([]quorum.Outcome)) {
			var outcomes []quorum.Outcome
			loop.RunBlocking(func() { outcomes = c.member.CommitTransactions(ctx, transactions) }, func() { done(outcomes) })
		},
		CallNode: func(node *wire.NodeRecord, request *wire.NodeRequest, timeout time.Duration, done func(*wire.NodeResponse, error)) {
			call := &wire.RelayRequest{ControlAddress: node.ControlAddress, Region: node.Region, Request: request}
			go func() {
				ctx, cancel := network.WithProgressTimeout(ctx, timeout)
				defer cancel()
				response, err := c.router.callNode(ctx, call)
				c.metrics.countNodeCall(call.Region, err)
				done(response, err)
			}()
		},
	}
}
