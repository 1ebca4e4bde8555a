package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// The administration methods, in the files admin_*.go, implement epochvolv1.AdminService. Each runs through
// ExecuteCommand, and one that changes the quorum uses applyRequest to be safe to retry.
// This file holds what they share.

// maxConflictCount bounds the attempts of a change whose record keeps changing.
const maxConflictCount = 8

func createError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// checkReady returns an error unless the cache describes a usable cluster.
func (c *Coordinator) checkReady() error {
	if err := c.checkQuorum(); err != nil {
		return convertQuorumError(err)
	}
	isUnpolled := func(n *node) bool { return !n.wasPolled }
	if c.cluster == nil || c.isProbingNodes() && slices.ContainsFunc(c.nodeList, isUnpolled) {
		return createError(connect.CodeUnavailable, "the quorum is being initialized")
	}
	return nil
}

// applyChanges commits the transactions that plan returns, and plans again after a conflict.
// plan must return none for what is already done.
func (c *Coordinator) applyChanges(task *eventloop.Task, plan func() ([]quorum.Transaction, error)) error {
	var commitErr error
	for range maxConflictCount {
		if err := c.checkReady(); err != nil {
			return err
		}
		transactions, err := plan()
		if err != nil {
			return err
		}
		commitErr = nil
		for _, err := range c.commitTransactions(task, transactions...) {
			if err != nil && (commitErr == nil || errors.Is(commitErr, errConflict)) {
				commitErr = err
			}
		}
		if commitErr == nil {
			return nil
		}
		if !errors.Is(commitErr, errConflict) {
			break
		}
	}
	return connect.NewError(connect.CodeUnavailable, commitErr)
}

func validateName(kind, name string) error {
	if err := config.ValidateName(kind, name); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

func (c *Coordinator) findRegion(name string) (*region, error) {
	if r := c.regions[name]; r != nil {
		return r, nil
	}
	return nil, createError(connect.CodeInvalidArgument, "unknown region %q: the regions are %s", name, strings.Join(c.options.Cluster.Regions, ", "))
}

func (c *Coordinator) findActiveRegion(name string) (*region, error) {
	r, err := c.findRegion(name)
	if err == nil && !r.isActive() {
		return nil, createError(connect.CodeFailedPrecondition, "region %s is %s, and gets no volume until it is active", name, regionStateNames[r.state])
	}
	return r, err
}

func (c *Coordinator) findByName(table quorum.Table, name string) *group {
	return c.groups[c.names[table.GetKey(name)].record.GetGroupId()]
}

func (c *Coordinator) findVolume(name string) (*group, *wire.VolumeRecord, error) {
	if err := c.checkReady(); err != nil {
		return nil, nil, err
	}
	return c.findVolumeUnchecked(name, "")
}

// findVolumeUnchecked is findVolume without checkReady, which visits every node.
// If tenant is not empty, another tenant's volume gives the same error as an unknown one.
func (c *Coordinator) findVolumeUnchecked(name, tenant string) (*group, *wire.VolumeRecord, error) {
	if g := c.findByName(quorum.TableVolumeNames, name); g != nil && (tenant == "" || tenant == g.record.Tenant) {
		return g, g.record.FindVolume(name), nil
	}
	if err := c.checkNameAbsent(name, tenant); err != nil {
		return nil, nil, err
	}
	return nil, nil, createError(connect.CodeNotFound, "volume %q does not exist", name)
}

func (c *Coordinator) formatURI(node, exportName string) string {
	n := c.nodes[node]
	if n == nil {
		return ""
	}
	return nbd.URI{IsTLS: c.options.NBDScheme == "nbds", Address: n.record.NbdAddress, ExportName: exportName}.String()
}
