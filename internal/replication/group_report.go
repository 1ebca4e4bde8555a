package replication

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// reportState describes the last report of all groups. If the coordinator has received that one,
// and no record has changed, the next omits the owners that have been idle since.
type reportState struct {
	id        uint64
	roleIndex *roleIndex
	copies    *wire.CopyReport
}

// reportGroups adds the groups that have changed since the report baseID to status, or all groups.
func (e *Engine) reportGroups(status *wire.NodeStatus, baseID uint64, now time.Duration) {
	e.observePeers(now)
	index := e.getRoleIndex()
	hasBase := baseID != 0 && baseID == e.report.id
	isIncremental := hasBase && index == e.report.roleIndex
	copies := e.describeCopies(index.replicas, now)
	areCopiesUnchanged := hasBase && areCopyReportsEqual(copies, e.report.copies)
	e.report = reportState{id: e.report.id + 1, roleIndex: index, copies: copies}
	status.GroupReport = &wire.GroupReport{
		Id: e.report.id, IsIncremental: isIncremental, LoadNanoseconds: int64(e.loadTime),
		BusiestVolumes: e.usage.busiestVolumes, SlowestVolumes: e.usage.slowestVolumes,
		AreCopiesUnchanged: areCopiesUnchanged,
	}
	if !areCopiesUnchanged {
		status.GroupReport.Copies = copies
	}
	for _, g := range index.namedOwners {
		o := g.owner
		if isIncremental && o != nil && o.isReported {
			if e.options.ChecksIdleGroups {
				o.checkOmittedStatus(now)
			}
			continue
		}
		status.Groups = append(status.Groups, g.getStatus(now))
		if o != nil {
			o.isReported = !o.isActive
			if o.isReported && e.options.ChecksIdleGroups {
				o.reportedStatus = g.getStatus(now)
			}
		}
	}
}

// checkOmittedStatus panics unless the status is the one that the coordinator assumes.
func (o *owner) checkOmittedStatus(now time.Duration) {
	if load := o.reportedStatus.Load; load != nil {
		load.MonotonicNanoseconds = int64(o.engine.loadTime)
	}
	if actual := o.group.getStatus(now); !proto.Equal(actual, o.reportedStatus) {
		panic(fmt.Sprintf("group %x: omitted status is {%v}, reported {%v}",
			o.group.id, actual, o.reportedStatus))
	}
}
