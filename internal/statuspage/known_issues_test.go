package statuspage

import (
	"fmt"
	"strings"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/statuspage/browsertest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// checkText returns an error unless an element of selector contains expected now, in any case.
func checkText(b *browsertest.Browser, selector, expected string) error {
	actual := b.EvaluateScript(fmt.Sprintf("[...document.querySelectorAll(%q)].map((e) => e.textContent).join(' ')", selector))
	if !strings.Contains(strings.ToLower(actual), expected) {
		return fmt.Errorf("%s lacks %q: %s", selector, expected, actual)
	}
	return nil
}

// The region's incident ends when its loss becomes known, while a node's later incident goes on.
func TestPageShowsLossOfRegionBesideLaterIncident(t *testing.T) {
	newLosses := func(count uint64) []*epochvolv1.TenantLoss {
		return []*epochvolv1.TenantLoss{{Tenant: "acme", LostWriteCount: new(count), LostBytes: new(count * 4096)}}
	}
	b := openMockPage(t, &mockService{incidents: []*epochvolv1.Incident{
		{Id: 1, Reason: "region_loss", Region: "west", StartTime: getMockTime(0), EndTime: getMockTime(28000), Losses: newLosses(263)},
		{Id: 2, Reason: "node_loss", Region: "east", Node: "east-1", StartTime: getMockTime(14000), Losses: newLosses(0)},
	}})
	b.WaitForText("#incidents", "Incident 2")
	knownissue.ExpectFailure(t, "The status page hides a region's loss behind a later incident",
		checkText(b, "#incidents, #losses", "263"), `lacks "263".*Lost writesnone`)
}

func TestSummaryCountsVolumesThatAreNotServing(t *testing.T) {
	b := openMockPage(t, &mockService{})
	b.WaitForText("#summary", "Volumes4,000")
	b.WaitForText("#volumes tbody tr", "not serving")
	knownissue.ExpectFailure(t, "The status page does not count the volumes that are down",
		checkText(b, "#summary", "not serving"), `lacks "not serving": Volumes4,000`)
}

func TestPageShowsCloneInProgressAsCloning(t *testing.T) {
	b := openMockPage(t, &mockService{extraVolume: &epochvolv1.Volume{
		Name: "staging", Region: "west", HomeRegion: "west", Protection: "exposed", IsCloning: true,
	}})
	b.WaitForText("#volumes .range", "of 4,001")
	b.TypeText("#volumes input", "staging")
	b.WaitForText("#volumes .range", "1–1 of 1")
	knownissue.ExpectFailure(t, "The status page shows a clone in progress as an outage",
		checkText(b, "#volumes tbody tr", "cloning"), `lacks "cloning".*exposednot serving`)
}
