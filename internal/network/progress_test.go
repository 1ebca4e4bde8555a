package network

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
)

const (
	testProgressTimeout = 2 * time.Second
	slowBodyStepCount   = int(testProgressTimeout * 3 / 2 / progressInterval)
)

func writeSlowBody(writer io.Writer) {
	for range slowBodyStepCount {
		time.Sleep(progressInterval)
		_, _ = writer.Write(make([]byte, progressStepBytes))
	}
}

func postBody(ctx context.Context, n *Network, url string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	response, err := n.NewHTTPClient(testNode, "").Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// The request is slow on the first hop and the response on the second. Each takes longer than the timeout.
func TestForwardedCallWithProgressOutlastsItsTimeout(t *testing.T) {
	t.Parallel()
	n := &Network{cluster: &config.Cluster{}}
	serverURL := startHTTPServer(t, n, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writeSlowBody(writer) }))
	relayURL := startHTTPServer(t, n, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		body, _ := postBody(request.Context(), n, serverURL, nil)
		_, _ = writer.Write(body)
	}))
	reader, writer := io.Pipe()
	go func() {
		writeSlowBody(writer)
		_ = writer.Close()
	}()
	ctx, cancel := WithProgressTimeout(t.Context(), testProgressTimeout)
	defer cancel()
	if body, err := postBody(ctx, n, relayURL, reader); err != nil || len(body) != slowBodyStepCount*progressStepBytes {
		t.Fatalf("received %d bytes and error %v, expected %d bytes", len(body), err, slowBodyStepCount*progressStepBytes)
	}
}

func TestCallTimesOutOnceItsProgressEnds(t *testing.T) {
	t.Parallel()
	n := &Network{cluster: &config.Cluster{}}
	url := startHTTPServer(t, n, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write(make([]byte, 4*progressStepBytes))
		<-request.Context().Done()
	}))
	ctx, cancel := WithProgressTimeout(t.Context(), testProgressTimeout)
	defer cancel()
	if _, err := postBody(ctx, n, url, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the call returned %v, expected a timeout", err)
	}
}
