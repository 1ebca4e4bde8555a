package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestBadInputSendsNoRequest(t *testing.T) {
	mock := startMockAdminCluster(t)
	const create = "volume create --region east "
	for commandLine, expectedError := range map[string]string{
		"volumes":                               "did you mean volume",
		"volume lst":                            `unknown command "lst"`,
		"node lst":                              `"lst"`,
		"completion csh":                        `unknown command "csh"`,
		"volume list --colour":                  "unknown flag",
		"volume list --region south":            `unknown region "south"`,
		"volume list --retry-timeout 0":         "not positive",
		"volume uri":                            "missing argument",
		"volume uri a b":                        `unexpected argument "b"`,
		"volume delete db ../db --yes":          "invalid volume name",
		"volume delete a b --count 2":           "exactly one NAME",
		"volume resize db --size 1000":          "multiple of 512",
		"snapshot create db a+b":                `"a+b"`,
		"drill db --duration -1s":               "invalid --duration",
		"node add east-9":                       "configuration file first",
		create + "db":                           `"size"`,
		create + "db@2 --size 1G":               "invalid volume name",
		create + "db --size 0":                  "positive multiple",
		create + "db --size 65TiB":              "at most 64TiB",
		create + "db --size large":              "--size",
		create + "db --size 1G --mode fast":     "async or sync",
		create + "db --size 1G --tenant a/b":    "invalid tenant name",
		create + "db --size 1G --count 0":       "invalid --count",
		create + "db --size 1G --count 1000000": "invalid --count",
		create + "--size 1G --count 10 " + strings.Repeat("a", 61): "invalid volume name",
	} {
		mock.expectFailure(commandLine, expectedError)
	}
	if requests := getRequests[proto.Message](mock); len(requests) != 0 {
		t.Fatalf("sent %v, expected no request", requests)
	}
}

func TestConfigComesFromEnvironment(t *testing.T) {
	for path, expectedStatus := range map[string]int{"": 1, startMockAdminCluster(t).configPath: 0} {
		t.Setenv(configEnvironmentVariable, path)
		var output strings.Builder
		if status := RunCommandLine(t.Context(), []string{"region", "list"}, strings.NewReader(""), &output, &output); status != expectedStatus {
			t.Errorf("%s=%q: status=%d, expected %d: %s", configEnvironmentVariable, path, status, expectedStatus, &output)
		}
	}
}

func TestVolumeListFormats(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.ListVolumesRequest](mock, &epochvolv1.ListVolumesResponse{})
	mock.expectJSON("volume list", "[]")
	answerCall[epochvolv1.ListVolumesRequest](mock, &epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{
		{Name: "a", Uri: "nbd://host/a", Region: "east", Node: "east-1", StandbyRegion: "west", Epoch: 1<<60 + 1, Generation: 2, Mode: "sync", SizeBytes: 200 << 30, Protection: "unknown"},
		{Name: "b", Region: "west", LagSeconds: new(0.0)},
	}})
	mock.expectJSON("volume list", `[{"name":"a","uri":"nbd://host/a","region":"east","node":"east-1","standby_region":"west","epoch":1152921504606846977,`+
		`"generation":2,"mode":"sync","size_bytes":214748364800,"protection":"unknown","lag_seconds":null,`,
		`"epoch":0,`, `"lag_seconds":0,`, `"forks":[]`, `"backfill":null`)
	mock.expectJSON("volume list --region west", `[{"name":"b"`)
	mock.expectSuccess("volume list", "200 GiB", "nbd://host/a")
	t.Setenv(configEnvironmentVariable, mock.configPath)
	var completions strings.Builder
	RunCommandLine(t.Context(), []string{"__complete", "volume", "uri", "b"}, strings.NewReader(""), &completions, io.Discard)
	if !strings.HasPrefix(completions.String(), "b\n:") {
		t.Errorf("completions=%q, expected only b", &completions)
	}
}

func TestServerTextIsEscaped(t *testing.T) {
	mock := startMockAdminCluster(t)
	const controlText = "a\x1b[2J\r\u009b\u202eb"
	mock.answerVolumeStates(&epochvolv1.Volume{Name: controlText, Uri: controlText, BlockedReason: controlText})
	handleCall(mock, func(*epochvolv1.ResizeVolumeRequest) (*epochvolv1.ResizeVolumeResponse, error) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New(controlText))
	})
	for commandLine, expectedStatus := range map[string]int{"volume list": 0, "volume show db": 0, "volume uri db": 0, "volume resize db --size 1G": 1} {
		if stdout, stderr := mock.runCommand(commandLine, "", expectedStatus, `a\x1b[2J\r\u009b\u202eb`); strings.ContainsAny(stdout+stderr, "\x1b\r\u009b\u202e") {
			t.Errorf("%s printed a control character: %q", commandLine, stdout+stderr)
		}
	}
	if stdout := mock.expectSuccess("volume list --json", `a\u001b[2J\r\u009b\u202eb`); strings.ContainsAny(stdout, "\x1b\r\u009b\u202e") {
		t.Errorf("volume list --json printed a control character: %q", stdout)
	}
}

func TestCreateAndResizeWaitUntilServed(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.CreateVolumesRequest](mock, &epochvolv1.CreateVolumesResponse{})
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db"}, &epochvolv1.Volume{Name: "db"}, &epochvolv1.Volume{Name: "db", Uri: "nbd://host/db", IsServing: true})
	if stdout := mock.expectSuccess("volume create db --size 200GiB --region east --standby west --mode sync --group g --tenant t"); stdout != "nbd://host/db\n" {
		t.Errorf("stdout=%q, expected only the URI", stdout)
	}
	request := getRequests[*epochvolv1.CreateVolumesRequest](mock)[0]
	expected := &epochvolv1.CreateVolumesRequest{
		RequestId: request.GetRequestId(), Names: []string{"db"}, SizeBytes: 200 << 30, Region: "east", StandbyRegion: "west", Mode: "sync", Group: "g", Tenant: "t",
	}
	if !proto.Equal(request, expected) {
		t.Errorf("request=%v, expected %v", request, expected)
	}

	answerCall[epochvolv1.ResizeVolumeRequest](mock, &epochvolv1.ResizeVolumeResponse{})
	mock.expectSuccess("volume resize db --size 300GiB", "Resized db to 300GiB")
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db", BlockedReason: "east-1 is down"})
	mock.expectFailure("volume resize db --size 400GiB --wait-timeout 1s", "no progress", "east-1 is down", "is recorded")
}

func TestCreateSeriesUsesBatches(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.CreateVolumesRequest](mock, &epochvolv1.CreateVolumesResponse{})
	handleCall(mock, func(request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
		if len(request.GetNames()) == 0 {
			return &epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{{Name: "used-4001"}}}, nil
		}
		response := &epochvolv1.ListVolumesResponse{}
		for _, name := range request.GetNames() {
			response.Volumes = append(response.Volumes, &epochvolv1.Volume{Name: name, Uri: name, IsServing: true})
		}
		return response, nil
	})
	mock.expectFailure("volume create used --size 1G --region east --count 4001", `"used-4001" already exists`)
	lines := strings.Fields(mock.expectSuccess("volume create db --size 1G --region east --count 4001"))
	if len(lines) != 4001 || lines[0] != "db-1" || lines[4000] != "db-4001" {
		t.Fatalf("printed %d URIs, expected db-1 to db-4001", len(lines))
	}
	requests := getRequests[*epochvolv1.CreateVolumesRequest](mock)
	if len(requests) != 2 || len(requests[0].GetNames()) != 4000 || fmt.Sprint(requests[1].GetNames()) != "[db-4001]" || requests[0].GetRequestId() == requests[1].GetRequestId() {
		t.Fatalf("sent %d requests, expected one of 4000 names and one of 1, with different IDs", len(requests))
	}
}

func TestDeleteRequiresConfirmation(t *testing.T) {
	mock := startMockAdminCluster(t)
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "a"})
	answerCall[epochvolv1.DeleteVolumesRequest](mock, &epochvolv1.DeleteVolumesResponse{})
	answerCall[epochvolv1.ListSnapshotsRequest](mock, &epochvolv1.ListSnapshotsResponse{Snapshots: []*epochvolv1.Snapshot{
		{Volume: "a", Name: "daily"}, {Volume: "b", Name: "hourly"}, {Volume: "other", Name: "daily"},
	}})
	mock.expectFailure("volume delete a b", "2 volumes (a, b) and 2 snapshots (a+daily, b+hourly)", "pass --yes")
	for _, answer := range []string{"\n", "n\n", "yesterday\n"} {
		mock.runCommand("volume delete a b", answer, 1, "nothing was changed")
	}
	if requests := getRequests[*epochvolv1.DeleteVolumesRequest](mock); len(requests) != 0 {
		t.Fatalf("sent %v without confirmation", requests)
	}
	mock.runCommand("volume delete b a b", "Y\r\n", 0)
	mock.expectSuccess("volume delete db --count 2 --yes")
	requests := getRequests[*epochvolv1.DeleteVolumesRequest](mock)
	if len(requests) != 2 || fmt.Sprint(requests[0].GetNames(), requests[1].GetNames()) != "[a b] [db-1 db-2]" {
		t.Fatalf("requests=%v, expected [a b] and [db-1 db-2]", requests)
	}
}

func TestVerifyFailsOnMismatch(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.VerifyVolumeRequest](mock, &epochvolv1.VerifyVolumeResponse{IsIdentical: true, Sequence: 9}, &epochvolv1.VerifyVolumeResponse{Sequence: 10})
	mock.expectSuccess("volume verify db", "identical", "sequence 9")
	mock.expectFailure("volume verify db", "differ at sequence 10")
	if stdout, _ := mock.runCommand("volume verify db --json", "", 1); !strings.Contains(stdout, `"is_identical": false`) {
		t.Errorf("stdout=%q, expected the result", stdout)
	}
}

func TestMovesCheckTheFinalRegion(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.MoveVolumesRequest](mock, &epochvolv1.MoveVolumesResponse{Names: []string{"db"}})
	mock.answerVolumeStates(
		&epochvolv1.Volume{Name: "db", Region: "east", StandbyRegion: "west", IsServing: true},
		&epochvolv1.Volume{Name: "db", Region: "east", StandbyRegion: "west", TargetRegion: "west", IsServing: true},
		&epochvolv1.Volume{Name: "db", Region: "west", IsServing: true})
	mock.expectSuccess("volume switchover db", "served in west")
	if region := getRequests[*epochvolv1.MoveVolumesRequest](mock)[0].GetTargetRegion(); region != "west" {
		t.Errorf("target_region=%q, expected west", region)
	}
	mock.expectFailure("volume switchover db --to north", "db is in west")
	mock.expectSuccess("region failback west", "Moved 1 volume to west")
	mock.expectFailure("region failback east", "db is in west")
	mock.expectSuccess("region evacuate east", "Moved 1 volume out of east")
	mock.expectFailure("region evacuate west", "db is in west")
	answerCall[epochvolv1.MoveVolumesRequest](mock, &epochvolv1.MoveVolumesResponse{})
	mock.expectSuccess("region failback east", "Moved 0 volumes")
}

func TestMoveFailsIfAFailoverMayHaveLostWrites(t *testing.T) {
	mock := startMockAdminCluster(t)
	for _, commandLine := range []string{"volume switchover db", "region evacuate east", "region failback west"} {
		volume := &epochvolv1.Volume{Name: "db", Region: "east", StandbyRegion: "west", Generation: 1, IsServing: true}
		handleCall(mock, func(*epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
			return &epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{volume}}, nil
		})
		handleCall(mock, func(*epochvolv1.MoveVolumesRequest) (*epochvolv1.MoveVolumesResponse, error) {
			volume = &epochvolv1.Volume{Name: "db", Region: "west", Generation: 2, IsServing: true}
			return &epochvolv1.MoveVolumesResponse{Names: []string{"db"}}, nil
		})
		mock.expectFailure(commandLine, "db failed over to west and may have lost writes")
	}
}

func TestFailbackWaitsForAReturningRegion(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.ListVolumesRequest](mock, &epochvolv1.ListVolumesResponse{})
	states := []string{"failed", "resyncing", "active"}
	state := states[0]
	handleCall(mock, func(*epochvolv1.GetStatusRequest) (*epochvolv1.GetStatusResponse, error) {
		if len(states) > 0 {
			state, states = states[0], states[1:]
		}
		return &epochvolv1.GetStatusResponse{Regions: []*epochvolv1.Region{{Name: "east", State: state}, {Name: "west", State: "failed"}}}, nil
	})
	handleCall(mock, func(*epochvolv1.MoveVolumesRequest) (*epochvolv1.MoveVolumesResponse, error) {
		if state != "active" {
			return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("region east is %s", state))
		}
		return &epochvolv1.MoveVolumesResponse{}, nil
	})
	mock.expectFailure("region failback east --no-wait", "region east is failed")
	mock.expectSuccess("region failback east", "Moved 0 volumes")
}

func TestForcedPromotionPreviewsAndAsks(t *testing.T) {
	mock := startMockAdminCluster(t)
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db", Epoch: 3, IsServing: true})
	answerCall[epochvolv1.PromoteVolumeRequest](mock, &epochvolv1.PromoteVolumeResponse{Failover: &epochvolv1.Failover{
		Volume: "db", NewEpoch: 4, IsLossPossible: true, LastSurvivingSequence: 41, LastKnownSequence: 50, VoidGuarantees: []string{"synchronous flushes"},
	}})
	mock.expectFailure("volume promote db --force", "after sequence 41", "up to 50", "Void guarantee: synchronous flushes", "not confirmed")
	if requests := getRequests[*epochvolv1.PromoteVolumeRequest](mock); len(requests) != 1 || !requests[0].GetIsPreview() {
		t.Fatalf("requests=%v, expected only a preview", requests)
	}
	mock.expectJSON("volume promote db --force --yes", `"new_epoch":4`)
	mock.expectSuccess("volume promote db", "epoch 4")
	requests := getRequests[*epochvolv1.PromoteVolumeRequest](mock)
	for _, request := range requests[1:] {
		if request.GetRequestId() == 0 {
			t.Errorf("request=%v, expected a request_id", request)
		}
		request.RequestId = 0
	}
	if len(requests) != 3 || !proto.Equal(requests[1], &epochvolv1.PromoteVolumeRequest{Name: "db", Epoch: 3, Force: true}) ||
		!proto.Equal(requests[2], &epochvolv1.PromoteVolumeRequest{Name: "db", Epoch: 3}) {
		t.Fatalf("requests=%v, expected a preview, a forced and a plain promotion of epoch 3", requests)
	}
}

func TestVerifyNamesDifferingSnapshot(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.VerifyVolumeRequest](mock, &epochvolv1.VerifyVolumeResponse{
		Differences: []*epochvolv1.CopyDifference{{Node: "east-2", Snapshot: "nightly"}},
	})
	mock.expectFailure("volume verify db", "snapshot nightly on east-2 differs")
}
