package e2e_test

import "testing"

// A script may read only the URI, as `head -1` does. attach prints its error after the upload of its lost writes.
func TestAttachWithClosedOutputFinishesItsLossReport(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", shortRegionTimeout)
	c.createVolume("db", "1GiB", "east")
	c.waitUntilProtected()
	a := c.startAttachment("db")
	requireSuccess(t, a.stdoutPipe.Close())
	c.runLocal("kill", "east")
	a.waitForExit().expectError(t, "discard the caches of its clients")
}
