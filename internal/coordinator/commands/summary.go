package commands

import (
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// The totals of all groups take one visit of each, which runs in slices. Statuses and scrapes share
// it. Nodes, regions and links are described anew for each caller.

const (
	// If a visit takes longer than maxVisitWait, its callers get the previous totals, provided that no
	// command has outdated them and their age is below maxTotalsAgeFactor times GetMaxStatusAge.
	// That is a minute for 100,000 groups: a visit yields to the recoveries, however long they take.
	maxVisitWait       = 400 * time.Millisecond
	maxTotalsAgeFactor = 24
	// visitStepGroupCount is the number of groups between two calls of AwaitTurn.
	visitStepGroupCount = 128
)

// totalsCache holds the result of the last visit.
type totalsCache struct {
	last       *groupTotals
	isVisiting bool
	visitCount uint64
	visitEnded eventloop.Signal
	// changeCount counts the calls of OutdateTotals.
	changeCount uint64
}

// OutdateTotals follows a change that the next status must include. The coordinator's own changes of
// groups are none, since a failover or a drain makes them all the time.
func (c *Service) OutdateTotals() { c.totals.changeCount++ }

// areTotalsUsable reports whether the last visit began within maxAge before callTime, and after the
// change with changeCount.
func (t *totalsCache) areTotalsUsable(changeCount uint64, callTime, maxAge time.Duration) bool {
	return t.last != nil && t.last.changeCount >= changeCount && callTime-t.last.startTime < maxAge
}

func (c *Service) hasRecentTotals() bool {
	return c.totals.areTotalsUsable(c.totals.changeCount, c.GetTime(), c.GetMaxStatusAge())
}

// awaitTotals returns recent totals, which the caller must not change. callTime is when the caller began to wait.
func (c *Service) awaitTotals(task *eventloop.Task, callTime time.Duration) *groupTotals {
	t := &c.totals
	changeCount, visitCount, now, maxAge := t.changeCount, t.visitCount, c.GetTime(), c.GetMaxStatusAge()
	isRecent := func() bool {
		return t.last != nil && t.last.visitNumber > visitCount || t.areTotalsUsable(changeCount, now, maxAge)
	}
	for timeout := max(0, callTime+maxVisitWait-now); !isRecent(); timeout = maxVisitWait {
		if !t.isVisiting {
			c.SpawnTask(c.visitGroups)
		}
		hasVisitEnded := task.WaitUntil(&t.visitEnded, timeout, func() bool { return isRecent() || !t.isVisiting })
		if !hasVisitEnded && t.areTotalsUsable(changeCount, now, maxTotalsAgeFactor*maxAge) {
			break
		}
	}
	return t.last
}

// listAgeWarnings returns a warning if totals are so old that a visit must have been too slow to replace them.
func (c *Service) listAgeWarnings(totals *groupTotals, now time.Duration) []string {
	age := now - totals.startTime
	if age < c.GetMaxStatusAge()+clusterstate.ReplyTimeout {
		return nil
	}
	return []string{fmt.Sprintf("the counts of volumes are %s old, since the controller is busy", age.Round(time.Second))}
}

// visitGroups replaces the last totals. Each group counts with its state at the time of its own step.
func (c *Service) visitGroups(task *eventloop.Task) {
	t := &c.totals
	t.isVisiting = true
	t.visitCount++
	totals := newGroupTotals(t.visitCount, t.changeCount, c.GetTime())
	now := totals.startTime
	for index, g := range c.ListGroups() {
		if (index+1)%visitStepGroupCount == 0 && c.Slicer.AwaitTurn(task, clusterstate.PriorityBackground) {
			now = c.GetTime()
		}
		if !g.IsDeleted {
			c.addGroup(totals, g, now)
		}
	}
	t.last, t.isVisiting = totals, false
	t.visitEnded.NotifyWaiters()
}
