package client

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/socketio"
)

// DefaultRetryTimeout bounds the retries of a call whose context has no deadline.
const DefaultRetryTimeout = 30 * time.Second

// maxResponseBytes accommodates a listing of a million volumes.
const maxResponseBytes = 1 << 30

// Client is a connection to one cluster. It is safe for concurrent use.
type Client struct {
	network     *network.Network
	controllers []controllerEndpoint
	// preferredIndex is the index in controllers of the one that answered last.
	preferredIndex atomic.Int32
	retryTimeout   time.Duration
	wrapConnection socketio.AdoptFunc
	// The keys of lossUploads are the *lossUpload values in progress.
	lossUploads sync.Map
	// closed ends the observation of the ended devices' unconfirmed writes.
	closed    chan struct{}
	closeOnce sync.Once

	attachmentBatchers attachmentBatchers
}

type controllerEndpoint struct {
	name       string
	address    string
	httpClient *http.Client
	service    epochvolv1connect.AdminServiceClient
	// strictService uses the paths with epochvolv1.StrictPathPrefix.
	strictService epochvolv1connect.AdminServiceClient
}

// selectService keeps request from a controller that would ignore one of its fields.
func (e controllerEndpoint) selectService(request any) adminService {
	if version, _ := epochvolv1.FindMinFormatVersion(request.(proto.Message)); version != 0 {
		return e.strictService
	}
	return e.service
}

func newControllerEndpoint(name, address, url string, httpClient *http.Client) controllerEndpoint {
	limit := connect.WithReadMaxBytes(maxResponseBytes)
	return controllerEndpoint{
		name: name, address: address, httpClient: httpClient,
		service:       epochvolv1connect.NewAdminServiceClient(httpClient, url, limit),
		strictService: epochvolv1connect.NewAdminServiceClient(httpClient, url+epochvolv1.StrictPathPrefix, limit),
	}
}

// Option changes a default of OpenClient and NewClient.
type Option func(*settings)

type settings struct {
	retryTimeout   time.Duration
	wrapConnection socketio.AdoptFunc
}

// WithRetryTimeout replaces DefaultRetryTimeout.
func WithRetryTimeout(timeout time.Duration) Option {
	return func(s *settings) { s.retryTimeout = timeout }
}

// WithConnectionWrapper replaces each socket to an owner, before its handshake, with the result of wrap,
// which must close the socket if it fails. `epochvol attach` uses it to poll all sockets on one thread.
func WithConnectionWrapper(wrap func(net.Conn) (net.Conn, error)) Option {
	return func(s *settings) { s.wrapConnection = wrap }
}

// OpenClient returns a client of the cluster that the file configPath describes. It opens no connection yet.
func OpenClient(configPath string, options ...Option) (*Client, error) {
	cluster, err := config.LoadFile(configPath)
	if err != nil {
		return nil, err
	}
	return NewClient(cluster, options...)
}

// NewClient is OpenClient for a configuration that is already loaded.
func NewClient(cluster *config.Cluster, options ...Option) (*Client, error) {
	selected := settings{retryTimeout: DefaultRetryTimeout}
	for _, option := range options {
		option(&selected)
	}
	if selected.retryTimeout <= 0 {
		return nil, fmt.Errorf("create client: retry timeout %s is not positive", selected.retryTimeout)
	}
	if len(cluster.Controllers) == 0 {
		return nil, errors.New("create client: the configuration names no controller")
	}
	// An empty name selects the certificate that this machine holds.
	clusterNetwork, err := network.NewNetwork(cluster, security.Identity{Role: security.RoleAdministrator}, "")
	if err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	c := &Client{network: clusterNetwork, retryTimeout: selected.retryTimeout, wrapConnection: selected.wrapConnection}
	c.closed = make(chan struct{})
	for _, controller := range cluster.Controllers {
		httpClient := clusterNetwork.NewHTTPClient(security.GetControllerIdentity(controller.Name), "")
		url := clusterNetwork.GetURL(controller.APIAddress)
		c.controllers = append(c.controllers, newControllerEndpoint(controller.Name, controller.APIAddress, url, httpClient))
	}
	return c, nil
}

// Close waits until the devices that a failover has ended have added their lost writes to its
// report, and releases the idle connections to the controllers.
func (c *Client) Close() {
	c.closeOnce.Do(func() { close(c.closed) })
	c.waitForLossUploads()
	for _, controller := range c.controllers {
		controller.httpClient.CloseIdleConnections()
	}
}
