package client

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestLargeLostWriteArrivesOnceThroughASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieceCount, pieceBytes = 32, 64 << 10
		expected := &epochvolv1.ListLostWritesResponse{LostWrites: []*epochvolv1.LostWrite{{Data: make([]byte, pieceCount*pieceBytes)}}}
		body, err := proto.Marshal(expected)
		if err != nil {
			t.Fatal(err)
		}
		var callCount atomic.Int32
		handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			callCount.Add(1)
			writer.Header().Set("Content-Type", "application/proto")
			for piece := range slices.Chunk(body, pieceBytes) {
				_, _ = writer.Write(piece)
				time.Sleep(initialAttemptTimeout * 3 / 2 / pieceCount)
			}
		})
		c := newMockAdminClient(t, initialAttemptTimeout, handler, handler, handler)
		actual, err := c.ListLostWrites(t.Context(), &epochvolv1.ListLostWritesRequest{IncludeData: true})
		if err != nil || !proto.Equal(actual, expected) || callCount.Load() != 1 {
			t.Fatalf("error=%v callCount=%d, expected the whole page from one call", err, callCount.Load())
		}
	})
}
