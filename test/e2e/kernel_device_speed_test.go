package e2e_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/test/guest"
)

// Emulation sets the rates, so only their ratio has a meaning.
func TestKernelDeviceIsAsFastAsNBDClient(t *testing.T) {
	if !*checksTargets {
		t.Skip("this measurement needs -targets")
	}
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "2GiB")
	c.createVolume("db", "64MiB", "east")
	c.createVolume("reference", "64MiB", "east")
	h := c.startGuestHost(guest.Linux61, "fio", "nbd-client")
	paths := []string{h.addDevice("db"), "/dev/nbd9"}
	h.RunScript(`epochvol attachment add reference --listen /run/epochvol/reference.sock
		nbd-client -nonetlink -name reference@1 -unix /run/epochvol/reference.sock /dev/nbd9`)
	h.waitForSuccess("[ $(blockdev --getsize64 /dev/nbd9) != 0 ]")
	runJob := func(path, options string) float64 {
		type direction struct{ IOPS float64 }
		output := h.RunScript(fmt.Sprintf("fio --name job --filename %s --direct 1 --ioengine libaio %s "+
			"--output-format json --output /run/fio.json; cat /run/fio.json", path, options))
		job := decodeJSON[struct {
			Jobs []struct{ Read, Write direction }
		}](t, output).Jobs[0]
		return job.Read.IOPS + job.Write.IOPS
	}
	const pattern = " --verify pattern --verify_pattern 0x5a17 --verify_state_save 0"
	for _, path := range paths {
		runJob(path, "--rw write --bs 1M"+pattern)
	}
	for _, workload := range []string{
		"randwrite --bs 4k --iodepth 1", "randwrite --bs 4k --iodepth 32", "write --bs 1M --iodepth 4",
		"randread --bs 4k --iodepth 32", "read --bs 1M --iodepth 4",
	} {
		var rates [2][]float64
		for range 3 {
			for index, path := range paths {
				rates[index] = append(rates[index], runJob(path, "--time_based --runtime 4 --rw "+workload+" --buffer_pattern 0x5a17"))
			}
		}
		t.Logf("%s: requests per second: device=%.0f nbd-client=%.0f", workload, rates[0], rates[1])
		if slices.Max(rates[0]) < 0.8*slices.Min(rates[1]) {
			t.Errorf("%s: every run of the device has under 80%% of nbd-client's rate", workload)
		}
	}
	for _, path := range paths {
		runJob(path, "--rw read --bs 1M"+pattern)
	}
}
