package network

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/security"
)

const (
	maxHeaderBytes = 32 << 10
	// maxBodyBytes admits a controller's push of every record to one node.
	maxBodyBytes = 128 << 20
	// MaxTenantBodyBytes is smaller because a tenant only looks up volumes.
	MaxTenantBodyBytes = 64 << 10
	// maxConnectionsPerClient admits 4,000 processes behind one address, each with a stream of events and one other call.
	maxConnectionsPerClient = 12288
	headerTimeout           = 5 * time.Second // Also bounds the TLS handshake.
	requestReadTimeout      = 30 * time.Second
	responseStallTimeout    = 30 * time.Second
	serverIdleTimeout       = 90 * time.Second
	shutdownTimeout         = time.Second
)

// GetPeerIdentity returns the identity in the request's verified client certificate, or false in plaintext.
func GetPeerIdentity(request *http.Request) (security.Identity, bool) {
	if request.TLS == nil || len(request.TLS.VerifiedChains) == 0 {
		return security.Identity{}, false
	}
	identity, err := security.GetCertificateIdentity(request.TLS.VerifiedChains[0][0])
	return identity, err == nil
}

// RequireRole refuses a TLS request whose certificate has none of roles. A plaintext listener has no
// identities, and admits every request.
func RequireRole(handler http.Handler, roles ...security.Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity, _ := GetPeerIdentity(request); request.TLS != nil && !slices.Contains(roles, identity.Role) {
			http.Error(writer, fmt.Sprintf("%s is refused: expected a role in %v", identity, roles), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// ServeHTTP serves handler until ctx is done, and then returns nil. It refuses requests that a web page
// of another origin makes, except reads by a controller's status page, and bounds
// the size and duration of what a client sends or leaves unread.
func (n *Network) ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	limiter := NewClientLimiter(maxConnectionsPerClient)
	tenants := &tenantLimiter{connections: newUsageCounter(tenantConnectionLimits), messages: newUsageCounter(tenantMessageLimits)}
	server := &http.Server{
		ConnContext:       attachConnection,
		Handler:           n.guardHandler(tenants.limitHandler(serveWithProgress(handler))),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       requestReadTimeout,
		IdleTimeout:       serverIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
		ConnState: func(connection net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				if !limiter.AddConnection(connection) || SetStallTimeout(connection, responseStallTimeout) != nil {
					_ = connection.Close()
				}
			case http.StateClosed, http.StateHijacked:
				limiter.RemoveConnection(connection)
				tenants.removeConnection(connection)
			}
		},
	}
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	defer func() { _ = server.Close() }()
	select {
	case err := <-result:
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownContext) // Close ends the calls that outlast the timeout.
	if err := <-result; !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

func (n *Network) guardHandler(handler http.Handler) http.Handler {
	hostNames := []string{"localhost"}
	for _, controller := range n.cluster.Controllers {
		hostNames = append(hostNames, getHostName(controller.APIAddress))
	}
	for _, node := range n.cluster.Nodes {
		hostNames = append(hostNames, getHostName(node.ControlAddress))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("X-Frame-Options", "DENY")
		if n.isStatusPageRead(request) {
			writer.Header().Set("Access-Control-Allow-Origin", request.Header.Get("Origin"))
			writer.Header().Set("Access-Control-Allow-Credentials", "true")
			writer.Header().Set("Cache-Control", "no-store")
		} else if err := checkRequestOrigin(request, hostNames); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		limitBytes := int64(maxBodyBytes)
		if identity, _ := GetPeerIdentity(request); hasTenantLimits(identity) {
			limitBytes = MaxTenantBodyBytes
		}
		if request.ContentLength > limitBytes {
			http.Error(writer, fmt.Sprintf("Content-Length=%d exceeds %d", request.ContentLength, limitBytes), http.StatusRequestEntityTooLarge)
			return
		}
		http.MaxBytesHandler(handler, limitBytes).ServeHTTP(writer, request)
	})
}

// checkRequestOrigin is stricter than http.CrossOriginProtection, which admits every GET and any Host.
func checkRequestOrigin(request *http.Request, hostNames []string) error {
	// DNS rebinding needs a name that the page's author controls. Under TLS, the browser refuses the certificate.
	hostName := getHostName(request.Host)
	if _, err := netip.ParseAddr(hostName); err != nil && request.TLS == nil && !slices.Contains(hostNames, hostName) {
		return fmt.Errorf("header Host=%q is refused: expected an IP address, localhost or a configured host", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" && origin != "http://"+request.Host && origin != "https://"+request.Host {
		return fmt.Errorf("cross-origin request is refused: Origin=%q Host=%q", origin, request.Host)
	}
	isStatusPageLink := request.Method == http.MethodGet && request.URL.Path == "/" && request.Header.Get("Sec-Fetch-Dest") == "document"
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" && site != "same-origin" && site != "none" && !isStatusPageLink {
		return fmt.Errorf("cross-origin request is refused: Sec-Fetch-Site=%q", site)
	}
	return nil
}

func getHostName(address string) string {
	host, _, err := net.SplitHostPort(address)
	if err != nil { // The address has no port.
		host = strings.Trim(address, "[]")
	}
	return strings.ToLower(host)
}
