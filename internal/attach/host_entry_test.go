package attach

import (
	"log/slog"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// A release would remove the reservation that a rebuild of the quorum leaves for this host.
func TestFencedEntryStartsNoRelease(t *testing.T) {
	controller := nbdtest.StartController(t)
	controller.EditVolume("db", func(*epochvolv1.Volume) {})
	clusterClient, err := client.NewClient(controller.Cluster)
	nbdtest.RequireSuccess(t, err)
	defer clusterClient.Close()
	opener := &Opener{client: clusterClient, logger: slog.New(slog.DiscardHandler)}
	host := &Host{opener: opener, directory: t.TempDir()}
	for _, cause := range []error{client.ErrFenced, client.ErrOutcomeUnknown} {
		e := &entry{record: record{Target: Target{Name: "db"}}, host: host}
		e.recordFailure(cause)
		e.completeRelease(t.Context())
		hasListed := controller.GetCallCount() > 0 // A release begins with a listing.
		if expected := e.Failure != client.ErrFenced.Error(); hasListed != expected {
			t.Errorf("hasListed=%t after %q, expected %t", hasListed, cause, expected)
		}
	}
}
