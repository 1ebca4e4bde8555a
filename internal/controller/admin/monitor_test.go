package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
)

type lostWriteService struct {
	epochvolv1connect.UnimplementedAdminServiceHandler
}

func (lostWriteService) ListLostWrites(
	context.Context, *epochvolv1.ListLostWritesRequest,
) (*epochvolv1.ListLostWritesResponse, error) {
	return &epochvolv1.ListLostWritesResponse{LostWrites: []*epochvolv1.LostWrite{{Length: 1, Checksum: 7}}}, nil
}

func callAsMonitor(t *testing.T, method, body string) *httptest.ResponseRecorder {
	path, handler := newAdminHandler(lostWriteService{})
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path+method, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	chain := []*x509.Certificate{{Subject: pkix.Name{CommonName: "monitor:prometheus"}}}
	request.TLS = &tls.ConnectionState{PeerCertificates: chain, VerifiedChains: [][]*x509.Certificate{chain}}
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response
}

func TestMonitorReachesOnlyStatusAndListings(t *testing.T) {
	methods := epochvolv1.File_epochvol_v1_admin_proto.Services().ByName("AdminService").Methods()
	for index := range methods.Len() {
		method := string(methods.Get(index).Name())
		isReadOnly := method == "GetStatus" || method == "GetVolumeCounters" || strings.HasPrefix(method, "List")
		if code := callAsMonitor(t, method, "{}").Code; (code == http.StatusForbidden) == isReadOnly {
			t.Errorf("%s: the status is %d with isReadOnly=%t", method, code, isReadOnly)
		}
	}
}

func TestMonitorGetsNoDataOfLostWrites(t *testing.T) {
	if code := callAsMonitor(t, "ListLostWrites", `{"includeData": true}`).Code; code != http.StatusForbidden {
		t.Errorf("the status is %d with include_data, expected 403", code)
	}
	body := callAsMonitor(t, "ListLostWrites", "{}").Body.String()
	if !strings.Contains(body, "length") || strings.Contains(body, "checksum") {
		t.Errorf("the response is %s, expected a length without a checksum", body)
	}
}
