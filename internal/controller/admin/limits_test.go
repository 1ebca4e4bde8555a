package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
)

func TestOversizedListingsOfTenantsAndMonitorsAreRefused(t *testing.T) {
	for _, identity := range []string{"tenant:alpha", "monitor:prometheus"} {
		_, handler := newAdminHandler(&twoTenantService{})
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: identity}}}}}
			handler.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		client := epochvolv1connect.NewAdminServiceClient(server.Client(), server.URL, connect.WithSendGzip())
		for expectedCode, names := range map[connect.Code][]string{
			connect.CodeResourceExhausted: {strings.Repeat("a", 1<<20)},
			connect.CodeInvalidArgument:   slices.Repeat([]string{"a"}, 16000),
		} {
			if _, err := client.ListVolumes(t.Context(), &epochvolv1.ListVolumesRequest{Names: names}); connect.CodeOf(err) != expectedCode {
				t.Errorf("%s with %d names got the code %s, expected %s", identity, len(names), connect.CodeOf(err), expectedCode)
			}
		}
	}
}

func TestListingsOfOneCallerDoNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemCount = 4000
		pacer, startTime := newListingPacer(), time.Now()
		listAs := func(caller string) error {
			return pacer.runListing(context.WithValue(t.Context(), callerContextKey{}, caller), itemCount, func() int { return itemCount })
		}
		for range 100 {
			go func() { _ = listAs("tenant:alpha") }()
		}
		synctest.Wait()
		checkError(t, listAs("tenant:beta"))
		if delay, maxDelay := time.Since(startTime), 2*itemCount*listingTimePerItem; delay > maxDelay {
			t.Errorf("the other tenant waited %s, expected at most %s", delay, maxDelay)
		}
	})
}
