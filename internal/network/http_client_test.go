package network

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestDialThatOutlastsItsCallServesTheNext(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	firstContext, cancelFirst := context.WithCancel(t.Context())
	defer cancelFirst()
	var dialCount atomic.Int32
	secondDialStarted := make(chan struct{})
	client := &http.Client{Timeout: 30 * time.Second, Transport: &hostTransports{
		transports: map[string]*http.Transport{},
		dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if dialCount.Add(1) > 1 {
				close(secondDialStarted)
				<-t.Context().Done()
				return nil, context.Canceled
			}
			cancelFirst()
			<-secondDialStarted
			return (&net.Dialer{}).DialContext(ctx, network, address)
		},
	}}
	for index, ctx := range []context.Context{firstContext, t.Context()} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
		if err != nil {
			t.Fatal(err)
		}
		response, err := client.Do(request)
		if err == nil {
			err = response.Body.Close()
		}
		if !errors.Is(err, ctx.Err()) {
			t.Fatalf("call %d returned %v, expected %v", index, err, ctx.Err())
		}
	}
}
