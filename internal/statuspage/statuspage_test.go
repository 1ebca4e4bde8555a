package statuspage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/statuspage/browsertest"
)

const (
	markupText = `<img src=x onerror="document.title='changed'">`
	// lastSurvivingSequence cannot be represented as a JavaScript number.
	lastSurvivingSequence = 1<<53 + 1
	lostWriteCount        = 130
)

// mockService describes 4,000 volumes after the region east failed and returned.
type mockService struct {
	epochvolv1connect.UnimplementedAdminServiceHandler
	isUnavailable, isHung, isNorthDown atomic.Bool
	hasSavedWrites                     atomic.Bool
	isNorthIsolated                    bool
	extraVolumeCount                   int
	extraVolume                        *epochvolv1.Volume
	editStatus                         func(*epochvolv1.GetStatusResponse)
	incidents                          []*epochvolv1.Incident
}

func (s *mockService) checkAvailable() error {
	if s.isUnavailable.Load() {
		return connect.NewError(connect.CodeUnavailable, errors.New("the quorum has no leader"))
	}
	return nil
}

func (s *mockService) GetStatus(context.Context, *epochvolv1.GetStatusRequest) (*epochvolv1.GetStatusResponse, error) {
	status := &epochvolv1.GetStatusResponse{
		ActiveController: "west-controller", VolumeCount: 4000, ThrottledVolumeCount: 40, MaxLagSeconds: new(1.4), OpenFailoverCount: 650,
		ProtectionCounts: map[string]uint32{"protected": 3996, "degraded": 3, "unknown": 1},
		Backfill:         &epochvolv1.Backfill{TransferredBytes: 310 << 30, EstimatedTotalBytes: 480 << 30, EstimatedRemainingSeconds: new(400.0)},
		Warnings:         []string{"node north-2 is down: " + markupText},
		LagBreachCount:   new(uint64(12)),
		LagBreaches:      []*epochvolv1.LagBreach{{Time: getMockTime(0), Volume: markupText, Node: "east-1"}},
		Regions: []*epochvolv1.Region{
			{Name: "east", State: "resyncing", AwayVolumeCount: 1300, HomeVolumeCount: 1333, PendingReplicaCount: 3},
			{Name: "west", State: "active", OwnedVolumeCount: 2000}, {Name: "north", State: "active", OwnedVolumeCount: 2000},
		},
		Links: []*epochvolv1.Link{
			{FromRegion: "east", ToRegion: "west", IsUp: true, RoundTripSeconds: new(0.04)}, {FromRegion: "east", ToRegion: "north"},
			{FromRegion: "west", ToRegion: "east", IsUp: true, RoundTripSeconds: new(0.041)},
			{FromRegion: "west", ToRegion: "north", IsUp: true, RoundTripSeconds: new(0.08)},
			{FromRegion: "north", ToRegion: "west", IsUp: true, RoundTripSeconds: new(0.08)},
		},
	}
	for index := range 6 {
		region := status.Regions[index/2]
		status.Nodes = append(status.Nodes, &epochvolv1.Node{
			Name: fmt.Sprintf("%s-%d", region.Name, index%2+1), Region: region.Name, State: "up",
			CapacityBytes: 64 << 40, LiveBytes: new(uint64(20+5*index) << 40), OwnerCount: region.OwnedVolumeCount / 2, StandbyCount: 660,
		})
	}
	status.Nodes[5].State = "down"
	if s.isNorthDown.Load() || s.isNorthIsolated {
		status.Nodes[4].State = "down"
	}
	if s.isNorthDown.Load() {
		status.Nodes[4].HealthCause, status.Nodes[5].HealthCause = "silent", "silent"
	}
	if s.editStatus != nil {
		s.editStatus(status)
	}
	return status, s.checkAvailable()
}

func (s *mockService) ListVolumes(context.Context, *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	volumes := make([]*epochvolv1.Volume, 4000+s.extraVolumeCount)
	for index := range volumes {
		volumes[index] = &epochvolv1.Volume{
			Name: fmt.Sprintf("db-%d", index+1), Tenant: fmt.Sprintf("tenant-%d", index%37), Region: "west", HomeRegion: "west", Node: "west-1",
			StandbyNode: "east-2", Epoch: 1, Mode: "async", SizeBytes: 200 << 30, Protection: "protected", IsServing: true,
			Uri:           fmt.Sprintf("nbd://192.0.2.1:10809/db-%d@1", index+1),
			FullCopyCount: new(uint32(3)), IsThrottled: index%100 == 7, LagSeconds: new(float64(index%15) / 10),
		}
	}
	for _, volume := range volumes[:3] {
		volume.Protection, volume.Backfill = "degraded", &epochvolv1.Backfill{TransferredBytes: 3, EstimatedTotalBytes: 5, EstimatedRemainingSeconds: new(95.0)}
	}
	last := volumes[3999]
	last.Protection, last.LagSeconds, last.IsServing, last.BlockedReason = "unknown", nil, false, markupText
	if s.extraVolume != nil {
		volumes = append(volumes, s.extraVolume)
	}
	return &epochvolv1.ListVolumesResponse{Volumes: volumes}, s.checkAvailable()
}

func getMockTime(milliseconds int) *timestamppb.Timestamp {
	return timestamppb.New(time.Date(2026, 3, 2, 14, 0, 0, 0, time.UTC).Add(time.Duration(milliseconds) * time.Millisecond))
}

func (s *mockService) ListFailovers(context.Context, *epochvolv1.ListFailoversRequest) (*epochvolv1.ListFailoversResponse, error) {
	failovers := make([]*epochvolv1.Failover, 1300)
	for index := range failovers {
		failovers[index] = &epochvolv1.Failover{
			Volume: fmt.Sprintf("db-%d", index+1), OldEpoch: 1, NewEpoch: 2, OldRegion: "east", NewRegion: "west", OldNode: "east-1", NewNode: "west-1",
			Reason: "region_loss", State: "open", IsLossPossible: true, LastSurvivingSequence: lastSurvivingSequence,
			LastContactTime: getMockTime(0), DetectedTime: getMockTime(10200), SealedTime: getMockTime(10450), LastSurvivingWriteTime: getMockTime(-60),
			SurvivedBeforeTime: getMockTime(-500), AcknowledgedUntilTime: getMockTime(3750), AreFlushedWritesPreserved: index == 3,
			MayExceedLossWindow: new(index == 1), HasSavedWrites: index == 1 && s.hasSavedWrites.Load(),
		}
		if index == 3 {
			failovers[index].MinLostWriteCount, failovers[index].ReportingClientCount = new(uint64(lostWriteCount)), 1
		}
		if index%2 == 0 {
			failovers[index].State, failovers[index].LostWriteCount, failovers[index].LostBytes = "complete", new(uint64(lostWriteCount)), new(uint64(lostWriteCount*4096))
		}
	}
	return &epochvolv1.ListFailoversResponse{Failovers: failovers}, s.checkAvailable()
}

func (s *mockService) ListLostWrites(_ context.Context, request *epochvolv1.ListLostWritesRequest) (*epochvolv1.ListLostWritesResponse, error) {
	response := &epochvolv1.ListLostWritesResponse{}
	for sequence := max(request.AfterSequence, lastSurvivingSequence) + 1; sequence <= lastSurvivingSequence+lostWriteCount; sequence++ {
		response.LostWrites = append(response.LostWrites, &epochvolv1.LostWrite{
			Sequence: sequence, Epoch: 1, Kind: "write", Offset: sequence % 977 * 4096, Length: 4096, Time: getMockTime(-20), Checksum: uint32(sequence * 2654435761),
		})
	}
	return response, nil
}

// openMockPage serves each of services as one controller, and opens the page of the first.
func openMockPage(t *testing.T, services ...*mockService) *browsertest.Browser {
	var controllers []Controller
	var muxes []*http.ServeMux
	for index, service := range services {
		mux := http.NewServeMux()
		mux.Handle(epochvolv1connect.NewAdminServiceHandler(service))
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if service.isHung.Load() {
				<-request.Context().Done()
				return
			}
			writer.Header().Set("Access-Control-Allow-Origin", request.Header.Get("Origin"))
			writer.Header().Set("Access-Control-Allow-Credentials", "true")
			mux.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		region := []string{"east", "west"}[index]
		controllers, muxes = append(controllers, Controller{region + "-controller", region, server.URL}), append(muxes, mux)
	}
	muxes[0].Handle("/", NewHandler(controllers))
	b := browsertest.StartBrowser(t, nil)
	b.OpenPage(controllers[0].Origin)
	return b
}

func TestPageInBrowser(t *testing.T) {
	service := &mockService{}
	b := openMockPage(t, service)

	b.WaitForText("#volumes .range", "1–15 of 4,000")
	b.WaitForText("#failovers .range", "1–10 of 1,300")
	b.WaitForText("#summary", "Worst lag1.4 sunknown for 1 of 4,000")
	b.WaitForText("#links tbody", "from eastup40 msdown")
	b.WaitForText("#links tbody", "from northunknown")
	b.WaitForText("#nodes tbody tr", "north-2northdownunknown")
	b.WaitForText("#resynchronization", "310 GiB of about 480 GiB")
	b.WaitForText("#lag-plot", "5 s loss window")
	b.WaitForText("#volumes tbody tr", "unknownnot servingunknown")
	b.WaitForText("#volumes tbody tr", markupText)
	b.WaitForText("#notices", markupText)
	if actual := b.EvaluateScript("[document.querySelectorAll('main img').length, document.querySelectorAll('.lag-line').length]"); actual != "0,1" {
		t.Errorf("the counts of images and plotted lines are %s, expected 0,1", actual)
	}
	b.SaveScreenshot("overview.png")

	b.ClickElement("#volumes .next")
	b.WaitForText("#volumes .range", "16–30 of 4,000")
	b.SelectOption("#volumes select", "Throttled")
	b.WaitForText("#volumes .range", "1–15 of 40")
	b.TypeText("#volumes input", "DB-3908")
	b.WaitForText("#volumes .range", "1–1 of 1")
	b.TypeText("#volumes input", "db-3909")
	b.WaitForText("#volumes .range", "No match")

	b.ClickElement("#failovers tbody tr:nth-child(2) button")
	b.WaitForText("#lost-writes", "Every write after sequence 9,007,199,254,740,993 is lost")
	b.WaitForText("#report-summary", "Lost writesunknownSurvivedevery write acknowledged before 2026-03-02 13:59:59.500 UTC")
	b.WaitForText("#report-summary", "no write sent after 2026-03-02 14:00:03.751 UTCFlushed writesmay be lost")
	b.WaitForText("#report-summary", "The loss window may be exceeded")
	service.hasSavedWrites.Store(true)
	b.WaitForText("#lost-writes tbody tr", "9,007,199,254,740,994"+"1write")
	b.ClickElement("#report-close")
	b.ClickElement("#failovers tbody tr:nth-child(4) button")
	b.WaitForText("#report-summary", "Lost writesat least 130")
	b.WaitForText("#report-summary", "Flushed writesnone was lostLists from clients1")
	b.WaitForText("#lost-writes tbody tr", "9,007,199,254,740,994")
	b.ClickElement("#report-close")
	b.ClickElement("#failovers tbody button")
	b.WaitForText(".timeline", "Failure detected+10.2 s")
	b.WaitForText(".timeline", "Standby completeunknown")
	b.WaitForText("#lost-writes tbody tr", "9,007,199,254,740,994")
	b.ClickElement("#lost-writes .next")
	b.WaitForText("#lost-writes tbody tr", "9,007,199,254,741,094")
	b.SaveScreenshot("report.png")
	b.ClickElement("#report-close")

	service.isUnavailable.Store(true)
	b.WaitForText("#notices", "the quorum has no leader")
	b.WaitForText("#summary", "Worst lagunknown")
	b.WaitForText("#volumes .notice", "Outdated")
	b.SetViewport(420, 900)
	if b.EvaluateScript("document.documentElement.scrollWidth <= innerWidth") != "true" {
		t.Error("the page is wider than a viewport of 420 pixels")
	}
	b.SaveScreenshot("unavailable.png")
	service.isUnavailable.Store(false)
	b.WaitForText("#summary", "Worst lag1.4 s")
	if actual := b.EvaluateScript("document.querySelectorAll('.lag-line').length"); actual == "1" {
		t.Error("the plot has one line, expected a gap for the outage")
	}
}

func TestHandlerServesOnlyThePage(t *testing.T) {
	for request, expectedStatus := range map[string]int{
		"GET /": http.StatusOK, "GET /assets/page.js": http.StatusOK, "POST /": http.StatusMethodNotAllowed,
		"GET /assets/": http.StatusNotFound, "GET /statuspage.go": http.StatusNotFound,
	} {
		method, path, _ := strings.Cut(request, " ")
		recorder := httptest.NewRecorder()
		NewHandler(nil).ServeHTTP(recorder, httptest.NewRequest(method, path, nil))
		if policy := recorder.Header().Get("Content-Security-Policy"); recorder.Code != expectedStatus || policy != contentSecurityPolicy {
			t.Errorf("%s: status is %d with policy %q, expected %d with the page's policy", request, recorder.Code, policy, expectedStatus)
		}
	}
}
