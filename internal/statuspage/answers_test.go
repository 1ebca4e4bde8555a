package statuspage

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/statuspage/browsertest"
)

func createLosses(count uint64) []*epochvolv1.TenantLoss {
	return []*epochvolv1.TenantLoss{{Tenant: "acme", LostWriteCount: new(count), LostBytes: new(count * 4096), MinLostWriteCount: count}}
}

// openVolumeRow opens a page whose first row is volume.
func openVolumeRow(t *testing.T, service *mockService, volume *epochvolv1.Volume) *browsertest.Browser {
	volume.Name, volume.Node, volume.Region, volume.HomeRegion = "staging", "west-1", "west", "west"
	service.extraVolume = volume
	b := openMockPage(t, service)
	b.WaitForText("#volumes .range", "of 4,001")
	b.TypeText("#volumes input", "staging")
	b.WaitForText("#volumes .range", "1–1 of 1")
	return b
}

// The region's incident ends when its loss becomes known, while a node's later incident goes on.
func TestPageShowsLossOfRegionBesideLaterIncident(t *testing.T) {
	b := openMockPage(t, &mockService{incidents: []*epochvolv1.Incident{
		{Id: 1, Reason: "region_loss", Region: "west", StartTime: getMockTime(0), EndTime: getMockTime(28000), Losses: createLosses(263)},
		{Id: 2, Reason: "node_loss", Region: "east", Node: "east-1", StartTime: getMockTime(14000), Losses: createLosses(0), WaitingVolumeCount: 3},
	}})
	b.WaitForText("#incidents", "Lost writesnone; unknown for the volumes without a new owner")
	b.WaitForText("#incidents", "Lost writes263")
	b.WaitForText("#losses tbody", "263")
}

func TestPageKeepsIncidentsBehindManyLaterOnes(t *testing.T) {
	const dayMilliseconds = 24 * 3600 * 1000
	incidents := []*epochvolv1.Incident{
		{Id: 1, Reason: "region_loss", Region: "north", StartTime: getMockTime(0), EndTime: getMockTime(1000), Losses: createLosses(263)},
		{Id: 2, Reason: "region_loss", Region: "west", StartTime: getMockTime(2000), Losses: []*epochvolv1.TenantLoss{{Tenant: "acme"}}},
	}
	for id := 3; id < 30; id++ {
		incidents = append(incidents, &epochvolv1.Incident{
			Id: uint64(id), Reason: "node_loss", Region: "east", Node: "east-1", Losses: createLosses(0),
			StartTime: getMockTime(dayMilliseconds + id*1000), EndTime: getMockTime(dayMilliseconds + id*1000 + 500),
		})
	}
	b := openMockPage(t, &mockService{incidents: incidents})
	b.WaitForText("#incidents section:only-child", "Incident 2: region loss, west ongoing")
	b.WaitForText("#losses .range", "1–2 of 2")
	b.WaitForText("#losses tbody", "unknown so far")
	b.WaitForText("#losses tbody", "263")
}

func TestPageCountsAndExplainsVolumesThatAreNotServing(t *testing.T) {
	service := &mockService{editStatus: func(status *epochvolv1.GetStatusResponse) {
		status.UnservedVolumeCount, status.Regions[0].UnservedHomeVolumeCount = new(uint32(1667)), 30
	}}
	b := openVolumeRow(t, service, &epochvolv1.Volume{Protection: "unknown", RecoveryState: "pending"})
	b.WaitForText("#summary", "Not serving1,667")
	b.WaitForText("#volumes tbody tr", "waits for west-1 to return or be replaced")
	b.WaitForText("#failback", "3 of 1,333 volumes are at home in east · 30 more are there and do not serve")
}

// The status has no unserved_volume_count, like that of 77829a80.
func TestPageShowsUnknownCountsAsUnknown(t *testing.T) {
	service := &mockService{editStatus: func(status *epochvolv1.GetStatusResponse) {
		status.UnknownCopiesVolumeCount, status.LagBreachCount, status.MinLagBreachCount = 4001, nil, 2
	}}
	b := openVolumeRow(t, service, &epochvolv1.Volume{Protection: "unknown", MinFullCopyCount: 1})
	b.WaitForText("#summary", "Not servingunknown")
	b.WaitForText("#summary", "Lag breachesunknownat least 2")
	b.WaitForText("#summary", "Under 2 copiesunknownunknown for 4,001")
	b.WaitForText("#volumes tbody tr", "at least 1")
	b.WaitForText("#volumes select", "Under 2 copies (0)")
}

func TestPageShowsCloneInProgressAsCloning(t *testing.T) {
	service := &mockService{editStatus: func(status *epochvolv1.GetStatusResponse) {
		status.UnservedVolumeCount, status.CloningVolumeCount, status.Regions[0].State = new(uint32(1)), 1, "active"
	}}
	b := openVolumeRow(t, service, &epochvolv1.Volume{Protection: "exposed", IsCloning: true, Backfill: &epochvolv1.Backfill{}})
	b.WaitForText("#volumes tbody .badge:only-child", "cloning")
	b.WaitForText("#volumes select", "Not serving (1)Resynchronizing (3)")
	b.WaitForText("#summary", "Not serving1besides 1 cloning")
	b.WaitForText("#resynchronization", "Copies in progressleft to copy: about 170 GiB")
}

func TestPageShowsCopyToWitnessOnItsVolume(t *testing.T) {
	backfill := &epochvolv1.Backfill{TransferredBytes: 1, EstimatedTotalBytes: 2, EstimatedRemainingSeconds: new(7.0)}
	b := openVolumeRow(t, &mockService{}, &epochvolv1.Volume{Protection: "degraded", IsServing: true, WitnessBackfill: backfill})
	b.WaitForText("#volumes tbody tr", "witness: 7.0 s left")
}

func TestPageShowsFaultsOfNodes(t *testing.T) {
	b := openMockPage(t, &mockService{editStatus: func(status *epochvolv1.GetStatusResponse) {
		status.Nodes[1].HealthCause, status.Nodes[2].IsFull = "network_slow", true
		status.Nodes[3].State, status.Nodes[3].BlockedReason = "draining", "no node has room"
	}})
	b.WaitForText("#nodes tbody tr", "east-2eastupnetwork slow")
	b.WaitForText("#nodes tbody", "64 TiB full")
	b.WaitForText("#nodes tbody", "drainingno node has room")
	b.OpenPage(b.EvaluateScript("location.origin") + "?nodes-subset=with+a+fault")
	b.WaitForText("#nodes .range", "1–4 of 4")
}
