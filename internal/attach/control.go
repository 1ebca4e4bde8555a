package attach

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// The control protocol is HTTP over a Unix socket: a POST of JSON, answered with JSON or with the
// text of an error.
const (
	addPath        = "/v1/add"
	disconnectPath = "/v1/disconnect"
	endStalledPath = "/v1/end-stalled-devices"
	hasDataPath    = "/v1/has-data"
	listPath       = "/v1/list"
	removePath     = "/v1/remove"

	maxControlRequestBytes = 16 << 10
	controlReadTimeout     = 10 * time.Second
)

// AddRequest has a Target and the fields of client.AttachOptions.
type AddRequest struct {
	Target
	IsShared     bool   `json:"is_shared"`
	IsTakeover   bool   `json:"is_takeover"`
	Host         string `json:"host"`
	VolumeID     string `json:"volume_id"`
	IsHostUnique bool   `json:"is_host_unique"`
}

// RemoveRequest names an attachment. IsForced removes it even if it is in use.
type RemoveRequest struct {
	Name     string `json:"name"`
	IsForced bool   `json:"is_forced"`
}

type disconnectRequest struct {
	Name string `json:"name"`
}

func listenForControl(directory string) (net.Listener, error) {
	path := filepath.Join(directory, controlSocketName)
	listener, err := listenUnix(path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// serveControl returns once ctx has ended and no handler runs.
func (h *Host) serveControl(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("POST "+addPath, createHandler(h.addAttachment))
	mux.Handle("POST "+disconnectPath, createHandler(h.disconnectClients))
	mux.Handle("POST "+endStalledPath, createHandler(h.endStalledDevices))
	mux.Handle("POST "+hasDataPath, createHandler(h.hasData))
	mux.Handle("POST "+listPath, createHandler(h.listAttachments))
	mux.Handle("POST "+removePath, createHandler(h.removeAttachment))
	server := &http.Server{
		Handler: mux, ReadTimeout: controlReadTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	err := server.Serve(listener)
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, server.Shutdown(context.WithoutCancel(ctx)))
}

func createHandler[Request, Response any](execute func(context.Context, Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var response Response
		body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxControlRequestBytes))
		if err == nil {
			err = json.Unmarshal(body, &request)
		}
		if err == nil {
			response, err = execute(httpRequest.Context(), request)
		}
		if err == nil {
			err = json.NewEncoder(writer).Encode(response)
		}
		if err != nil {
			writer.Header().Set(errorCodeHeader, getErrorCode(err))
			http.Error(writer, err.Error(), http.StatusBadRequest)
		}
	}
}

// AddAttachment returns once the host of directory serves the target, and has saved that.
func AddAttachment(ctx context.Context, directory string, request AddRequest) (Status, error) {
	// The host has another working directory.
	if path, isUnix := getSocketPath(request.Address); isUnix && path != "" {
		var err error
		if request.Address, err = filepath.Abs(path); err != nil {
			return Status{}, fmt.Errorf("resolve socket path: %w", err)
		}
	}
	return callHost[Status](ctx, directory, addPath, request)
}

// ListAttachments returns the attachments of the host of directory, sorted by name.
func ListAttachments(ctx context.Context, directory string) ([]Status, error) {
	return callHost[[]Status](ctx, directory, listPath, struct{}{})
}

// FindAttachment returns the zero Status if the host of directory has no attachment of that name.
func FindAttachment(ctx context.Context, directory, name string) (Status, error) {
	statuses, err := ListAttachments(ctx, directory)
	for _, status := range statuses {
		if status.Name == name {
			return status, nil
		}
	}
	return Status{}, err
}

// RemoveAttachment makes the host of directory release a volume, and returns its last status.
func RemoveAttachment(ctx context.Context, directory string, request RemoveRequest) (Status, error) {
	return callHost[Status](ctx, directory, removePath, request)
}

// DisconnectClients closes the NBD connections of a volume, which stays attached and served.
func DisconnectClients(ctx context.Context, directory, name string) (Status, error) {
	return callHost[Status](ctx, directory, disconnectPath, disconnectRequest{Name: name})
}

func callHost[Response any](ctx context.Context, directory, path string, request any) (response Response, _ error) {
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+path, bytes.NewReader(body))
	if err != nil {
		return response, err
	}
	transport := http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(directory, controlSocketName))
		},
	}
	httpResponse, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return response, fmt.Errorf("`epochvol attachment serve` does not answer in %s: %w", directory, err)
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil {
		return response, fmt.Errorf("read the response of the host in %s: %w", directory, err)
	}
	if httpResponse.StatusCode != http.StatusOK {
		return response, hostError{string(bytes.TrimSpace(body)), httpResponse.Header.Get(errorCodeHeader)}
	}
	err = json.Unmarshal(body, &response)
	return response, err
}
