package e2e_test

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRebootCopiesOnlyChangedBlocks(t *testing.T) {
	markParallel(t)
	const (
		changedBytes, dataBytes = 2 * mebibyte, 40 * mebibyte
		maxCopyFactor           = 1.2
		nodeTimeout             = 6 * time.Second
	)
	for role, getNode := range map[string]func(*volume) string{
		"owner": (*volume).GetNode, "mirror": (*volume).GetMirrorNode, "standby": (*volume).GetStandbyNode,
	} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t, "--nodes-per-region", "3", "--node-timeout", nodeTimeout.String())
			isComplete := func(v *volume) bool { return hasCompleteStandby(v) && v.GetIsMirrorComplete() }
			c.createVolume("db", "200GiB", "east", "--standby", "west")
			c.writeRandomData(mebibyte, rand.Perm(dataBytes/mebibyte))
			rebooted := getNode(c.waitForVolume("db", "complete copies", isComplete))
			sumOtherNodes := func(series string) float64 {
				sum := -c.readMetric(rebooted, series)
				for _, region := range c.config.Regions {
					sum += c.sumMetric(region, series)
				}
				return sum
			}
			initialBytes := sumOtherNodes("epochvol_backfilled_bytes_total")

			c.runLocal("kill", rebooted)
			time.Sleep(2 * nodeTimeout)
			// Each block changes twice, so that a replay of the log would exceed the limit.
			changedBlocks := rand.Perm(dataBytes / blockBytes)[:changedBytes/blockBytes]
			for range 2 {
				c.writeRandomData(blockBytes, changedBlocks)
			}
			time.Sleep(nodeTimeout)
			c.runLocal("start", rebooted)
			c.waitForVolume("db", "a complete copy on "+rebooted, func(v *volume) bool {
				return isComplete(v) && (v.GetMirrorNode() == rebooted || getNode(v) == rebooted)
			})

			copyFactor := c.readMetric(rebooted, "epochvol_backfilled_bytes_total") / changedBytes
			wanFactor := c.readMetric(rebooted, "epochvol_wan_received_bytes_total") / changedBytes
			otherBytes := sumOtherNodes("epochvol_backfilled_bytes_total") - initialBytes
			t.Logf("copyFactor=%.3f wanFactor=%.3f", copyFactor, wanFactor)
			if copyFactor < 1 || copyFactor > maxCopyFactor || otherBytes != 0 {
				t.Errorf("copyFactor=%.3f otherBytes=%.0f, expected 1 to %g and 0", copyFactor, otherBytes, maxCopyFactor)
			}
			maxWANFactor := 0.1 // Handshakes and heartbeats.
			if role == "standby" {
				maxWANFactor = maxCopyFactor
			}
			if wanFactor > maxWANFactor {
				t.Errorf("wanFactor=%.3f, expected at most %g", wanFactor, maxWANFactor)
			}
			c.verifyVolumes()
		})
	}
}
