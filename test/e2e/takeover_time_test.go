package e2e_test

import (
	"fmt"
	"testing"
	"time"
)

// The limit applies to the median of three takeovers, even without -targets. A stall of a busy
// machine lengthens one of them, and a slower mechanism lengthens all.
func TestMirrorTakesOverWithinPromisedTime(t *testing.T) {
	const promisedTime, majorityCount = 6 * time.Second, 2
	markParallel(t)
	for fault, repair := range map[string]string{"kill": "start", "pause": "resume"} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t)
			var pauses []time.Duration
			for timelyCount := 0; timelyCount < majorityCount; {
				name := fmt.Sprint("db-", len(pauses)) // An earlier volume could be returning to its first owner.
				c.createVolume(name, "1GiB", "east")
				attached := c.startAttachment(name)
				c.waitUntilRedundant()
				c.waitForVolumes("a complete mirror", (*volume).GetIsMirrorComplete)
				writer, before := attached.startWriter(), c.getVolume(name)
				c.runLocal(fault, before.GetNode())
				c.waitForVolume(name, "another owner", func(v *volume) bool { return v.GetNode() != before.GetNode() })
				writer.stopAndCheckLossless(attached.uri)
				if pauses = append(pauses, writer.longestPause); writer.longestPause < promisedTime {
					timelyCount++
				} else if len(pauses)-timelyCount == majorityCount {
					t.Fatalf("the client paused for %v, expected a median under %s", pauses, promisedTime)
				}
				c.runLocal(repair, before.GetNode())
			}
			t.Logf("pauses: %v", pauses)
		})
	}
}
