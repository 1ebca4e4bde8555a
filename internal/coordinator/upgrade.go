package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A cluster keeps its format version until every process supports wire.FormatVersion, since any
// controller can become the leader. Once the version has risen, an earlier controller refuses the
// records and an earlier node refuses every request.
//
// Records below wire.MinLiveFormatVersion come from a cluster that was stopped for its upgrade.
// They get that version at once, also while a region is down.

// maxListedProcessCount bounds the names in the warning about an upgrade.
const maxListedProcessCount = 10

func (c *Coordinator) getFormatVersion() uint32 {
	return max(cmp.Or(c.cluster.GetFormatVersion(), wire.FormatVersion), wire.MinLiveFormatVersion)
}

// hasFormatVersion reports whether every process supports what version has introduced.
func (c *Coordinator) hasFormatVersion(version uint32) bool { return c.getFormatVersion() >= version }

// needsConversion reports whether the records are those of a release that cannot run beside this one.
func (c *Coordinator) needsConversion() bool {
	return c.cluster != nil && c.cluster.FormatVersion < wire.MinLiveFormatVersion
}

// convertRecords first ends every node's incarnation. A process of the earlier release that still runs
// behind a partition then gets no session with an upgraded node.
func (c *Coordinator) convertRecords(task *eventloop.Task) {
	var transactions []quorum.Transaction
	for _, n := range c.nodeList {
		next := proto.CloneOf(n.record)
		next.MinIncarnation = max(next.MinIncarnation, next.Incarnation+1)
		transactions = append(transactions, createPut(quorum.TableNodes.GetKey(next.Name), n.revision, next))
	}
	if errors.Join(c.commitTransactions(task, transactions...)...) == nil {
		c.commitFormatVersion(task, wire.MinLiveFormatVersion)
	}
}

// getFormatVersion returns the version of the last assignment that n has applied. A node of version 3
// only reports whether that is lower.
func (n *node) getFormatVersion() uint32 {
	if n.status.HasEarlierFormat {
		return wire.MinFormatVersion
	}
	return cmp.Or(n.status.FormatVersion, wire.MinLiveFormatVersion)
}

// listOutdatedProcesses returns the processes that are not known to support wire.FormatVersion.
// A node that has never registered has no role, and is omitted.
func (c *Coordinator) listOutdatedProcesses(now time.Duration) (names []string) {
	if c.options.ListOutdatedControllers != nil {
		names = c.options.ListOutdatedControllers()
	}
	for _, n := range c.nodeList {
		isUpgraded := n.hasReplied(now) && n.status.MaxFormatVersion >= wire.FormatVersion
		if n.record.StoreId != 0 && !isUpgraded {
			names = append(names, n.record.Name)
		}
	}
	return names
}

func (c *Coordinator) commitFormatVersion(task *eventloop.Task, version uint32) {
	// The term is in the same record, so it is committed before the copy is made.
	if c.commitTerm(task) != nil {
		return
	}
	next := proto.CloneOf(c.cluster)
	next.FormatVersion = version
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
	return []string{warning}
}
