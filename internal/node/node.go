// Package node wires the store, the replication engine, the transport and the NBD server into a process.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/transport"
)

// minReplacementInterval ends the process, instead of a loop, on a disk that also corrupts an empty store.
const minReplacementInterval = time.Minute

// Options configures RunNode.
type Options struct {
	Cluster     *config.Cluster
	Name        string
	Compression transport.Compression
	Logger      *slog.Logger
}

// process holds what outlives the replacement of a corrupt store.
type process struct {
	Options
	settings  config.Node
	network   *network.Network
	clock     *clock.Clock
	directory *dataDirectory
	// replacementCount counts the corrupt stores that this process has moved aside.
	replacementCount int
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

	var replacementTime time.Time
	for {
		err := p.runInstance(ctx)
		if !errors.Is(err, store.ErrCorrupt) {
			return err
		}
		if time.Since(replacementTime) < minReplacementInterval {
			return fmt.Errorf("the store that replaced a corrupt one is corrupt too; check the disk of %s: %w", p.settings.DataDirectory, err)
		}
		if moveErr := p.directory.moveStoreAside(); moveErr != nil {
			return errors.Join(err, moveErr)
		}
		p.Logger.Error("the store is corrupt and was moved aside; the node continues with an empty one and is rebuilt from other replicas",
			"corrupt_store", p.directory.getCorruptStorePath(), "error", err)
		replacementTime = time.Now()
		p.replacementCount++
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
