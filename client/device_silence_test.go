package client

import (
	"sync/atomic"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// A reconnection would restart the wait of a request that a limit delays.
func TestReachableOwnerIsSilentOnlyIfRecentListingShowsNoLimit(t *testing.T) {
	uri := startMockOwner(t, "db", nbdtest.NewVolume(deviceTestBytes)).uri
	connection, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	defer connection.Close()
	for name, test := range map[string]struct {
		volume   *epochvolv1.Volume
		age      time.Duration
		expected bool
	}{
		"no limit":         {&epochvolv1.Volume{IsServing: true}, 0, true},
		"limit":            {&epochvolv1.Volume{IsServing: true, MaxIops: 1}, 0, false},
		"event":            {new(epochvolv1.Event).DescribeEpoch(), 0, false},
		"outdated listing": {&epochvolv1.Volume{IsServing: true}, silenceTimeout, false},
	} {
		device := newDevice(nil, test.volume)
		device.connection, device.journal.sharedRecordCount = connection, new(atomic.Int64)
		device.pending.PushBack(&deviceRequest{submitTime: time.Now().Add(-silenceTimeout)})
		device.applyVolume(test.volume)
		device.lastUnlimitedTime = device.lastUnlimitedTime.Add(-test.age)
		if actual := device.isSilent(0); actual != test.expected {
			t.Errorf("%s: isSilent returned %t, expected %t", name, actual, test.expected)
		}
		if device.isSilent(silenceTimeout) { // The handshake's bytes stand for a part of a large reply.
			t.Errorf("%s: a connection with recent traffic is silent", name)
		}
	}
}
