package coordinator

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A cluster keeps its format version until every process supports wire.FormatVersion, since any
// controller can become the leader. Version 1 excludes what its processes would misread or leave
// outdated: mirrors that hold a copy or are uncounted, optional standbys, moved lists of lost writes,
// slow and stopping nodes, stored detections and automatic returns. Once the version has risen, an
// earlier controller refuses the records and an earlier node refuses every request.

// maxListedProcessCount bounds the names in the warning about an upgrade.
const maxListedProcessCount = 10

func (c *Coordinator) getFormatVersion() uint32 {
	return cmp.Or(c.cluster.GetFormatVersion(), wire.FormatVersion)
}

// hasFormatVersion reports whether every process supports what version has introduced.
func (c *Coordinator) hasFormatVersion(version uint32) bool { return c.getFormatVersion() >= version }

// isUpgrading reports whether the records must stay valid for a process of format version 1.
func (c *Coordinator) isUpgrading() bool { return !c.hasFormatVersion(2) }

// listOutdatedProcesses returns the processes that are not known to support wire.FormatVersion.
// A node that has never registered has no role, and is omitted.
func (c *Coordinator) listOutdatedProcesses(now time.Duration) (names []string) {
	if c.options.ListOutdatedControllers != nil {
		names = c.options.ListOutdatedControllers()
	}
	for _, n := range c.nodeList {
		// The node must first remove the groups that an earlier controller deleted without a tombstone.
		isUpgraded := n.hasReplied(now) && n.status.MaxFormatVersion >= wire.FormatVersion && c.hasApplied(n, c.snapshotRevision)
		if n.record.StoreId != 0 && !isUpgraded {
			names = append(names, n.record.Name)
		}
	}
	return names
}

func (c *Coordinator) raiseFormatVersion(task *eventloop.Task) {
	// The term is in the same record, so it is committed before the copy is made.
	if c.commitTerm(task) != nil {
		return
	}
	next := proto.CloneOf(c.cluster)
	next.FormatVersion = wire.FormatVersion
	if c.commitTransactions(task, createPut(quorum.TableCluster.GetKey(""), c.clusterRevision, next))[0] == nil {
		c.logger.Info("raised the cluster's format version", "format_version", next.FormatVersion)
	}
}

func (c *Coordinator) listUpgradeWarnings(now time.Duration) []string {
	names := c.listOutdatedProcesses(now)
	if c.hasFormatVersion(wire.FormatVersion) || len(names) == 0 {
		return nil
	}
	warning := fmt.Sprintf(
		"the upgrade to format version %d waits for processes that run an earlier release or are down: %d, including %s",
		wire.FormatVersion, len(names), strings.Join(names[:min(len(names), maxListedProcessCount)], ", "))
	if c.isUpgrading() {
		warning += ". Until then no mirror gets a full copy, and no drain moves an owner"
	}
	warnings := []string{warning}
	for _, n := range c.nodeList {
		if text := describeOutdatedStandby(n); text != "" {
			warnings = append(warnings, text)
		}
	}
	return warnings
}
