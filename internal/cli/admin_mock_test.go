package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/config"
)

// mockAdminCluster serves AdminService from handlers that a test sets with handleCall, and records every request.
type mockAdminCluster struct {
	t          *testing.T
	configPath string

	mutex    sync.Mutex // Also held while a handler runs.
	handlers map[string]func(request any) (connect.AnyResponse, error)
	requests []proto.Message
}

func startMockAdminCluster(t *testing.T) *mockAdminCluster {
	t.Helper()
	mock := &mockAdminCluster{t: t, configPath: filepath.Join(t.TempDir(), "cluster.yaml"), handlers: map[string]func(any) (connect.AnyResponse, error){}}
	_, handler := epochvolv1connect.NewAdminServiceHandler(epochvolv1connect.UnimplementedAdminServiceHandler{},
		connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				mock.mutex.Lock()
				defer mock.mutex.Unlock()
				mock.requests = append(mock.requests, request.Any().(proto.Message))
				if handler := mock.handlers[fmt.Sprintf("%T", request.Any())]; handler != nil {
					return handler(request.Any())
				}
				return next(ctx, request)
			}
		})))
	cluster := config.NewCluster()
	cluster.ClusterID, cluster.Regions = "test", []string{"east", "west", "north"}
	for index, region := range cluster.Regions {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		// No test connects to the addresses with a low port.
		formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", 10*index+offset) }
		cluster.Controllers = append(cluster.Controllers, config.Controller{
			Name: region + "-controller", Region: region, DataDirectory: region + "-controller",
			APIAddress: server.Listener.Addr().String(), QuorumAddress: formatAddress(1),
		})
		cluster.Nodes = append(cluster.Nodes, config.Node{
			Name: region + "-1", Region: region, DataDirectory: region + "-1", Capacity: 1 << 30,
			NBDAddress: formatAddress(2), PeerAddress: formatAddress(3), ControlAddress: formatAddress(4),
		})
	}
	if err := cluster.SaveFile(mock.configPath); err != nil {
		t.Fatal(err)
	}
	answerCall[epochvolv1.GetStatusRequest](mock, &epochvolv1.GetStatusResponse{})
	answerCall[epochvolv1.ListSnapshotsRequest](mock, &epochvolv1.ListSnapshotsResponse{})
	return mock
}

func handleCall[Request, Response any](mock *mockAdminCluster, handler func(*Request) (*Response, error)) {
	mock.mutex.Lock()
	defer mock.mutex.Unlock()
	mock.handlers[fmt.Sprintf("%T", new(Request))] = func(request any) (connect.AnyResponse, error) {
		response, err := handler(request.(*Request))
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(response), nil
	}
}

// answerCall returns the responses in order, and then repeats the last.
func answerCall[Request, Response any](mock *mockAdminCluster, responses ...*Response) {
	handleCall(mock, func(*Request) (*Response, error) {
		response := responses[0]
		if len(responses) > 1 {
			responses = responses[1:]
		}
		return response, nil
	})
}

// answerVolumeStates makes successive ListVolumes calls return successive states of one volume.
func (m *mockAdminCluster) answerVolumeStates(states ...*epochvolv1.Volume) {
	var responses []*epochvolv1.ListVolumesResponse
	for _, state := range states {
		responses = append(responses, &epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{state}})
	}
	answerCall[epochvolv1.ListVolumesRequest](m, responses...)
}

// getRequests returns the distinct requests of one type, since the client may hedge a request.
func getRequests[Request proto.Message](mock *mockAdminCluster) []Request {
	mock.mutex.Lock()
	defer mock.mutex.Unlock()
	var requests []Request
	for _, recorded := range mock.requests {
		if request, ok := recorded.(Request); ok && !slices.ContainsFunc(requests, func(earlier Request) bool { return proto.Equal(earlier, request) }) {
			requests = append(requests, request)
		}
	}
	return requests
}

// runCommand checks the exit status, and that the standard output (or, on failure, the standard error) holds each expected text.
func (m *mockAdminCluster) runCommand(commandLine, input string, expectedStatus int, expectedTexts ...string) (stdout, stderr string) {
	m.t.Helper()
	var stdoutBuffer, stderrBuffer bytes.Buffer
	status := RunCommandLine(m.t.Context(), append(strings.Fields(commandLine), "--config", m.configPath), strings.NewReader(input), &stdoutBuffer, &stderrBuffer)
	stdout, stderr = stdoutBuffer.String(), stderrBuffer.String()
	if status != expectedStatus {
		m.t.Fatalf("%s: status=%d, expected %d; stdout=%q stderr=%q", commandLine, status, expectedStatus, stdout, stderr)
	}
	output := stdout
	if status != 0 {
		output = stderr
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			m.t.Errorf("%s: the output lacks %q:\n%s", commandLine, expected, output)
		}
	}
	return stdout, stderr
}

func (m *mockAdminCluster) expectSuccess(commandLine string, expectedTexts ...string) string {
	m.t.Helper()
	stdout, _ := m.runCommand(commandLine, "", 0, expectedTexts...)
	return stdout
}

func (m *mockAdminCluster) expectFailure(commandLine string, expectedTexts ...string) {
	m.t.Helper()
	if stdout, _ := m.runCommand(commandLine, "", 1, expectedTexts...); stdout != "" {
		m.t.Errorf("%s: stdout=%q, expected none", commandLine, stdout)
	}
}

// expectJSON checks that the output is one JSON document whose compact form holds each expected text.
func (m *mockAdminCluster) expectJSON(commandLine string, expectedTexts ...string) {
	m.t.Helper()
	var compact bytes.Buffer
	if err := json.Compact(&compact, []byte(m.expectSuccess(commandLine+" --json"))); err != nil {
		m.t.Fatalf("%s: %v", commandLine, err)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(compact.String(), expected) {
			m.t.Errorf("%s: the output lacks %s: %s", commandLine, expected, &compact)
		}
	}
}
