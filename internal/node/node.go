// Package node wires the store, the replication engine, the transport and the NBD server into a process.
package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/hugepages"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/slowdown"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

// Options configures RunNode.
type Options struct {
	Cluster *config.Cluster
	Name    string
	Logger  *slog.Logger
	// IndexMemoryBytes is the result of ChooseIndexMemory. 0 selects the store's default.
	IndexMemoryBytes uint64
}

// process holds what outlives the replacement of a corrupt store.
type process struct {
	Options
	settings  config.Node
	network   *network.Network
	clock     *clock.Clock
	directory *dataDirectory
	slowdown  *slowdown.Injector
	// replacementCount counts the corrupt stores that this process has moved aside.
	replacementCount int
	// savedStoreCount is the number of saved stores when the store was opened.
	savedStoreCount int
	// The last replacement, and the last reopening after a temporary read failure.
	replacementTime, reopenTime time.Time
}

// RunNode serves the node until ctx is done, and then returns nil after a graceful shutdown.
// It replaces a corrupt store with an empty one, which the cluster then rebuilds.
func RunNode(ctx context.Context, options Options) error {
	p := &process{Options: options}
	if err := p.checkConfiguration(); err != nil {
		return err
	}
	// An emulated clock must also advance during the shutdown.
	clockContext, stopClock := context.WithCancel(context.WithoutCancel(ctx))
	defer stopClock()
	var err error
	if p.clock, err = clock.StartClock(clockContext, p.Cluster, p.Name); err != nil {
		return err
	}
	if p.directory, err = lockDataDirectory(p.settings.DataDirectory); err != nil {
		return err
	}
	defer p.directory.Close()
	if err := p.waitUntilStoreMayOpen(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	p.slowdown = slowdown.StartInjector(ctx, p.Cluster, p.Name)
	go hugepages.CollapseHeap(clockContext)

	for {
		err := p.runInstance(ctx)
		if errors.Is(err, replication.ErrIncarnationEnded) {
			p.Logger.Warn("reopening the store", "cause", err)
			continue
		}
		if vfs.IsOutOfSpace(err) || errors.Is(err, store.ErrNoSpace) {
			// Other files took the space of records that were admitted, and not yet acknowledged.
			p.Logger.Error("the filesystem is full; reopening the store", "cause", err)
			if clock.SleepFor(ctx, rereadDelay) {
				continue
			}
		}
		cause, isReadError := errors.AsType[*store.ReadError](err)
		if !isReadError {
			return err
		}
		if err := p.resolveReadError(ctx, cause); err != nil {
			return err
		}
	}
}

// checkConfiguration loads the node's settings and certificate. It has no side effect.
func (p *process) checkConfiguration() (err error) {
	if p.settings, err = p.Cluster.FindNode(p.Name); err != nil {
		return err
	}
	if p.network, err = network.NewNetwork(p.Cluster, security.Identity{Role: security.RoleNode, Name: p.Name}, p.settings.Region); err != nil {
		return err
	}
	for _, address := range []string{p.settings.PeerAddress, p.settings.ControlAddress} {
		if _, err := p.network.ResolveListenAddress(address, p.settings.ListenHost); err != nil {
			return err
		}
	}
	_, err = p.network.ResolveNBDListenAddress(p.settings.NBDAddress, p.settings.ListenHost)
	return err
}
