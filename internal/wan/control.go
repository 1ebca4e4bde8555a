package wan

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"
)

const (
	maxMessageBytes = 4 << 20
	controlTimeout  = 10 * time.Second
)

// getControlPrefix contains the cluster ID, so that a command never changes the WAN
// of another cluster that has taken over the port.
func getControlPrefix(clusterID string) string { return "/v1/" + clusterID + "/" }

func (s *Server) newControlHandler() http.Handler {
	prefix := getControlPrefix(s.cluster.ClusterID)
	mux := http.NewServeMux()
	mux.Handle("PUT "+prefix+"links", newJSONHandler(func(links []Link) error {
		slog.Info("setting links", "links", fmt.Sprintf("%+v", links))
		return s.SetLinks(links)
	}))
	mux.Handle("PUT "+prefix+"killed-sockets", newJSONHandler(func(sockets []SocketPorts) error {
		s.DiscardUnsent(sockets)
		return nil
	}))
	mux.HandleFunc("GET "+prefix+"counters", func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(s.GetCounters()) // It fails only if the client has left.
	})
	return mux
}

func newJSONHandler[Message any](applyMessage func(Message) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var message Message
		err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxMessageBytes)).Decode(&message)
		if err == nil {
			err = applyMessage(message)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
		}
	}
}

// Client calls the control API of a Server in another process.
type Client struct {
	baseURL    string
	httpClient *http.Client
}

// NewClient returns a client for the control listener at address.
func NewClient(address, clusterID string) *Client {
	return &Client{
		baseURL:    "http://" + address + getControlPrefix(clusterID),
		httpClient: &http.Client{Timeout: controlTimeout, Transport: &http.Transport{DisableKeepAlives: true}},
	}
}

// SetLinks calls Server.SetLinks.
func (c *Client) SetLinks(ctx context.Context, links []Link) error {
	_, err := c.sendRequest(ctx, http.MethodPut, "links", links)
	return err
}

// DiscardUnsent calls Server.DiscardUnsent.
func (c *Client) DiscardUnsent(ctx context.Context, sockets []SocketPorts) error {
	_, err := c.sendRequest(ctx, http.MethodPut, "killed-sockets", sockets)
	return err
}

// GetCounters calls Server.GetCounters.
func (c *Client) GetCounters(ctx context.Context) ([]Counter, error) {
	reply, err := c.sendRequest(ctx, http.MethodGet, "counters", nil)
	if err != nil {
		return nil, err
	}
	var counters []Counter
	if err := json.Unmarshal(reply, &counters); err != nil {
		return nil, fmt.Errorf("decode the counters of the emulated WAN: %w", err)
	}
	return counters, nil
}

func (c *Client) sendRequest(ctx context.Context, method, resource string, message any) ([]byte, error) {
	body, err := json.Marshal(message)
	if err != nil {
		return nil, fmt.Errorf("encode %s for the emulated WAN: %w", resource, err)
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+resource, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("call the emulated WAN: %w", err)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("call the emulated WAN: %w", err)
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
	if err != nil {
		return nil, fmt.Errorf("read the reply of %s: %w", request.URL, err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, bytes.TrimSpace(reply))
	}
	return reply, nil
}
