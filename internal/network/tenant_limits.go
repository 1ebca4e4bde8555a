package network

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/security"
)

// This file bounds the connections and the memory that tenants and monitors hold in a server.

const (
	// A message of at most unchargedMessageBytes costs less than its connection, and is never refused.
	unchargedMessageBytes = 16 << 10
	// decodedBytesPerByte is the memory that one byte of a request can take: an empty name has two, and takes 16.
	decodedBytesPerByte = 8
)

// usageLimits bounds the use of one resource by certificate.
type usageLimits struct {
	unit        string
	perIdentity int
	// While all identities together exceed total, each is limited to reserved.
	total, reserved int
}

var (
	tenantConnectionLimits = usageLimits{unit: "connections", perIdentity: 32768, total: 131072, reserved: 64}
	tenantMessageLimits    = usageLimits{
		unit: "bytes of messages in progress", perIdentity: 64 << 20, total: 512 << 20, reserved: 1 << 20,
	}
)

type usageCounter struct {
	limits     usageLimits
	mutex      sync.Mutex
	usages     map[security.Identity]int
	totalUsage int
}

func newUsageCounter(limits usageLimits) *usageCounter {
	return &usageCounter{limits: limits, usages: map[security.Identity]int{}}
}

// acquireAmount admits any amount for an identity that is below its limit, so that no message is too large by itself.
func (c *usageCounter) acquireAmount(identity security.Identity, amount int) (release func(), err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit := c.limits.perIdentity
	if c.totalUsage >= c.limits.total {
		limit = c.limits.reserved
	}
	if c.usages[identity] >= limit {
		return nil, fmt.Errorf("%s has reached its limit of %d %s", identity, limit, c.limits.unit)
	}
	c.usages[identity] += amount
	c.totalUsage += amount
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.totalUsage -= amount
		c.usages[identity] -= amount
		if c.usages[identity] == 0 {
			delete(c.usages, identity)
		}
	}, nil
}

// tenantLimiter refuses a request beyond a limit with 503, which clients retry.
type tenantLimiter struct {
	connections, messages *usageCounter
	// connectionReleases holds the release function of each counted net.Conn.
	connectionReleases sync.Map
}

type connectionKey struct{}

// attachConnection is the http.Server.ConnContext that limitHandler requires.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func hasTenantLimits(identity security.Identity) bool {
	return identity.Role == security.RoleTenant || identity.Role == security.RoleMonitor
}

func (l *tenantLimiter) limitHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, _ := GetPeerIdentity(request)
		if !hasTenantLimits(identity) {
			handler.ServeHTTP(writer, request)
			return
		}
		if err := l.addConnection(identity, request.Context().Value(connectionKey{}).(net.Conn)); err != nil {
			writer.Header().Set("Connection", "close")
			writeRefusal(writer, request, err)
			return
		}
		release, err := l.acquireMessage(identity, estimateDecodedBytes(request))
		if err != nil {
			writeRefusal(writer, request, err)
			return
		}
		defer release()
		handler.ServeHTTP(&chargedWriter{ResponseWriter: writer, limiter: l, identity: identity, request: request}, request)
	})
}

// addConnection counts connection at its first request, when its identity is known.
func (l *tenantLimiter) addConnection(identity security.Identity, connection net.Conn) error {
	if _, isCounted := l.connectionReleases.Load(connection); isCounted {
		return nil
	}
	release, err := l.connections.acquireAmount(identity, 1)
	if err == nil {
		l.connectionReleases.Store(connection, release)
	}
	return err
}

func (l *tenantLimiter) removeConnection(connection net.Conn) {
	if release, isCounted := l.connectionReleases.LoadAndDelete(connection); isCounted {
		release.(func())()
	}
}

func (l *tenantLimiter) acquireMessage(identity security.Identity, sizeBytes int) (release func(), err error) {
	if sizeBytes <= unchargedMessageBytes {
		return func() {}, nil
	}
	return l.messages.acquireAmount(identity, sizeBytes)
}

// estimateDecodedBytes assumes the largest message unless the request shows its size.
func estimateDecodedBytes(request *http.Request) int {
	isCompressed := request.Header.Get("Content-Encoding") != "" || request.Header.Get("Grpc-Encoding") != "" ||
		request.URL.Query().Has("compression")
	if isCompressed || request.ContentLength < 0 {
		return decodedBytesPerByte * MaxTenantBodyBytes
	}
	return decodedBytesPerByte * (int(request.ContentLength) + len(request.URL.RawQuery))
}

func writeRefusal(writer http.ResponseWriter, request *http.Request, cause error) {
	writer.Header().Del("Content-Encoding")
	// This fails only on a closed socket.
	_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, cause))
}

// chargedWriter charges each write for as long as it blocks. A response's message is one write.
type chargedWriter struct {
	http.ResponseWriter
	limiter   *tenantLimiter
	identity  security.Identity
	request   *http.Request
	isStarted bool
}

// Unwrap lets an http.ResponseController set deadlines.
func (w *chargedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *chargedWriter) WriteHeader(statusCode int) {
	w.isStarted = statusCode >= http.StatusOK
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *chargedWriter) Write(data []byte) (int, error) {
	wasStarted := w.isStarted
	w.isStarted = true
	release, err := w.limiter.acquireMessage(w.identity, len(data))
	if err != nil {
		if wasStarted {
			panic(http.ErrAbortHandler) // net/http closes the connection.
		}
		writeRefusal(w.ResponseWriter, w.request, err)
		return 0, err
	}
	defer release()
	return w.ResponseWriter.Write(data)
}
