package network

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/security"
)

func TestUnreadResponsesOfATenantAreBounded(t *testing.T) {
	networks := createTLSNetworks(t)
	message := make([]byte, 64<<20)
	url := startHTTPServer(t, networks[security.RoleController], http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(message)
	}))
	requireStatus := func(role security.Role, expectedStatus int) io.Reader {
		t.Helper()
		response, err := networks[role].NewHTTPClient(security.GetControllerIdentity("test"), "east").Get(url)
		requireSuccess(t, err)
		t.Cleanup(func() { response.Body.Close() })
		if response.StatusCode != expectedStatus {
			t.Fatalf("the %s got %s, expected %d", role, response.Status, expectedStatus)
		}
		return response.Body
	}
	unreadBody := requireStatus(security.RoleTenant, http.StatusOK)
	refusal, _ := io.ReadAll(requireStatus(security.RoleTenant, http.StatusServiceUnavailable))
	if !strings.Contains(string(refusal), "tenant:test has reached its limit") {
		t.Errorf("the refusal is %q, expected the limit", refusal)
	}
	requireStatus(security.RoleAdministrator, http.StatusOK)
	_, err := io.Copy(io.Discard, unreadBody)
	requireSuccess(t, err)
	requireStatus(security.RoleTenant, http.StatusOK)
}

func TestServedConnectionHasAStallTimeout(t *testing.T) {
	networks := createTLSNetworks(t)
	url := startHTTPServer(t, networks[security.RoleController], http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		milliseconds, err := getTCPOption(request.Context().Value(connectionKey{}).(net.Conn), unix.TCP_USER_TIMEOUT)
		if err != nil || int64(milliseconds) != responseStallTimeout.Milliseconds() {
			t.Errorf("TCP_USER_TIMEOUT=%d err=%v, expected %s", milliseconds, err, responseStallTimeout)
		}
	}))
	_, err := fetchBody(t.Context(), networks[security.RoleTenant].NewHTTPClient(security.GetControllerIdentity("test"), "east"), url)
	requireSuccess(t, err)
}

func TestTenantsShareATotalOfConnections(t *testing.T) {
	limiter := &tenantLimiter{connections: newUsageCounter(usageLimits{perIdentity: 4, total: 6, reserved: 1})}
	var connections []net.Conn
	requireAdmittedCount := func(name string, expectedCount int) {
		t.Helper()
		admittedCount := 0
		for range 10 {
			connection := &net.TCPConn{}
			connections = append(connections, connection)
			if limiter.addConnection(security.Identity{Role: security.RoleTenant, Name: name}, connection) == nil {
				admittedCount++
			}
		}
		if admittedCount != expectedCount {
			t.Errorf("tenant %s got %d connections, expected %d", name, admittedCount, expectedCount)
		}
	}
	requireAdmittedCount("a", 4)
	requireAdmittedCount("b", 2)
	requireAdmittedCount("c", 1)
	for _, connection := range connections {
		limiter.removeConnection(connection)
	}
	requireAdmittedCount("c", 4)
}
