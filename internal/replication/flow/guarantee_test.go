package flow

import (
	"testing"
	"time"
)

const shareRate, shareBytes = 8_192_000, 20_480_000

func newGuaranteedNode() *Node {
	node := &Node{}
	node.GetRegion("west")
	node.SetGuarantee(Guarantee{BytesPerSecond: shareRate, HomeRegion: "home"})
	return node
}

func TestGuaranteeIsOneTotalForAllLinksOfANode(t *testing.T) {
	node := newGuaranteedNode()
	mirror := newLinkModel(node.GetRegion("home"), 100e6)
	mirror.runFor(5*time.Second, true)
	var exposedBytes, logBytes uint64
	for _, name := range []string{"west", "north", "west", "north"} {
		m := newLinkModel(node.GetRegion(name), 0)
		exposedBytes += m.fillBudget(false)
		for m.hasGuaranteedLogRoom(writeBytes, 0) {
			m.ReplaceShare(Share{}, Share{UnconfirmedBytes: writeBytes})
			logBytes += writeBytes
		}
	}
	if exposedBytes != shareBytes || logBytes != shareBytes {
		t.Errorf("exposedBytes=%d logBytes=%d, expected %d", exposedBytes, logBytes, shareBytes)
	}
}

func TestGuaranteeLeavesTheMeasuredBudgetOfAnotherRegion(t *testing.T) {
	node := newGuaranteedNode()
	busy := newLinkModel(node.GetRegion("west"), 50e6)
	busy.runFor(10*time.Second, true)
	exposedBytes := newLinkModel(node.GetRegion("north"), 0).fillBudget(false)
	exposedBytes += busy.fillBudget(false)
	if exposedBytes > shareBytes {
		t.Errorf("exposedBytes=%d, expected at most %d", exposedBytes, shareBytes)
	}
}

func TestWithheldShareHasNoMinimumBudget(t *testing.T) {
	node := &Node{}
	node.SetGuarantee(Guarantee{BytesPerSecond: shareRate, IsWithheld: true})
	if exposedBytes := newLinkModel(node.GetRegion("west"), 0).fillBudget(false); exposedBytes != 0 {
		t.Errorf("exposedBytes=%d, expected 0", exposedBytes)
	}
}

func TestSaturatedLinkKeepsTheGuaranteeForLightGroups(t *testing.T) {
	m := newLinkModel(newGuaranteedNode().GetRegion("west"), shareRate)
	m.runFor(5*time.Second, true)
	m.ReplaceShare(Share{}, Share{ExposedBytes: shareBytes / 2, UnsentBytes: shareBytes / 2})
	for groupBytes, isExpected := range map[uint64]bool{writeBytes: true, 4 << 20: false} {
		if m.CanAcknowledge(Write{UnsentBytes: writeBytes, GroupBytes: groupBytes}, m.now) != isExpected {
			t.Errorf("groupBytes=%d isPermitted=%t, expected %t", groupBytes, !isExpected, isExpected)
		}
	}
}

func TestSaturatedLinkKeepsItsMeasuredBudgetForAHeavyGroup(t *testing.T) {
	m := newLinkModel(newGuaranteedNode().GetRegion("west"), shareRate)
	m.runFor(5*time.Second, true)
	// The smallest log that is not light gets the largest budget among the heavy groups.
	write := Write{UnsentBytes: writeBytes, GroupBytes: m.GetUnconfirmedLimitBytes()/4 + 1}
	for m.CanAcknowledge(write, m.now) {
		m.ReplaceShare(Share{}, Share{ExposedBytes: writeBytes, UnsentBytes: writeBytes})
	}
	if exposedBytes := m.load.ExposedBytes; exposedBytes > m.getAverageBudgetBytes() {
		t.Errorf("exposedBytes=%d, expected at most %d", exposedBytes, m.getAverageBudgetBytes())
	}
}

func TestLightGroupsExposeAtMostTheShareOnASaturatedLink(t *testing.T) {
	m := newLinkModel(newGuaranteedNode().GetRegion("west"), shareRate)
	m.runFor(5*time.Second, true)
	if exposedBytes := m.fillBudget(false); exposedBytes > shareBytes {
		t.Errorf("exposedBytes=%d, expected at most %d", exposedBytes, shareBytes)
	}
}
