package e2e_test

import (
	"strings"
	"testing"

	"github.com/epochvol/epochvol/test/prerequisites"
)

// fleetSteps runs scripts/fleet with loopback addresses as hosts, and a local shell in place of ssh.
const fleetSteps = `
fleet="$PWD/../../scripts/fleet" && cd "$1" && ip link set lo up
for index in 1 2 3; do
  printf '%s region%d 127.0.0.%d\n' storage $index 1$index storage $index 2$index controller $index 1$index
done >hosts
echo "client region1 127.0.0.1" >>hosts
printf '#!/bin/sh\nexec sh -c "$2"\n' >shell && chmod +x shell
"$fleet" init config --hosts hosts --binary "$2" --data-dir data --capacity-mib 512 --fill 0.05 --volumes 10 --rate 500
"$fleet" start config --shell ./shell --output output --bootstrap
"$fleet" load config --shell ./shell --output output --name run --prefill --duration 3 --burst-start 1 --burst-duration 1
"$fleet" check config --shell ./shell --output output --name run
"$fleet" report output/run --boundaries 1 2
"$fleet" report output/run
`

func TestFleetScriptRunsChecksAndMergesALoad(t *testing.T) {
	requirePrograms(t, "unshare", "ip", "python3", "fio")
	runInNamespaces := func(command ...string) commandResult {
		flags := []string{"--net", "--pid", "--fork", "--kill-child", "--mount-proc"}
		return executeProgram(nil, "unshare", append(flags, command...)...)
	}
	prerequisites.RequireSuccess(t, runInNamespaces("true").err)
	acquireClusterSlot(t)
	report := runInNamespaces("bash", "-ec", fleetSteps, "bash", createSocketDirectory(t), binaryPath).requireOutput(t)
	for _, expected := range []string{
		"| main | 7 |", "| sync | 1 |", "| 1 to 2 |", "| not hot | 8 |", "Attached volumes: 2,", " 0 failures",
		"Checked hosts: 1, with a violation: 0",
	} {
		if !strings.Contains(report, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, report)
		}
	}
}
