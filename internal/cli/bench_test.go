package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/history"
)

func TestBenchRejectsBadFlagsBeforeStartingACluster(t *testing.T) {
	t.Setenv(configEnvironmentVariable, "")
	for flags, expected := range map[string]string{
		"--volumes 0":                           "--volumes is 0",
		"--duration -1s":                        "--duration is -1s",
		"--rate 5 --depth 1":                    "set only one",
		"--depth 1 --max-depth 2":               "limits an open loop",
		"--workload mixed":                      `workload is "mixed"`,
		"--burst-factor 3":                      "a burst needs",
		"--volumes 9 --working-set 8MiB":        "each of 9 volumes",
		"--keep":                                "--keep needs --config",
		"--workload commit --request-size 8GiB": "power of two",
	} {
		expectSetupOutput(t, "bench "+flags, 1, expected)
	}
}

func TestCheckAppliesFaultTimes(t *testing.T) {
	var encoded bytes.Buffer
	writer := history.NewWriter(&encoded, history.Header{StartTime: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)})
	writer.RecordEvent(history.Event{Volume: &history.Volume{Name: "v", Epoch: 1, Generation: 1}})
	writer.RecordEvent(history.Event{Connection: &history.Connection{Volume: "v", Region: "east", Generation: 1}})
	writer.RecordOperation(&history.Operation{Kind: history.KindWrite, Length: 512, WriteID: history.FirstWriteID, Epoch: 1, Sequence: 1})
	writer.RecordEvent(history.Event{Report: &history.Report{
		Volume: "v", OldEpoch: 1, NewEpoch: 2, OldRegion: "east", NewRegion: "west", IsLossPossible: true, ReplyTime: time.Minute,
	}})
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(path, encoded.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	expectSetupOutput(t, "check "+path, 0, "lost_writes=1 max_loss_seconds=0.000..60.000")
	expectSetupOutput(t, "check "+path, 0, "undecided loss_window")
	expectSetupOutput(t, "check --fault-time 2027-01-01T00:00:04Z "+path, 0, "max_loss_seconds=4.000\n")
	expectSetupOutput(t, "check --json --fault-time 2027-01-01T00:00:04,5+00:00 "+path, 0, `"max_loss_seconds": 4.5`)
	expectSetupOutput(t, "check --fault-time 2027-01-01T00:00:06Z "+path, 1, "VIOLATED  loss_window")
	expectSetupOutput(t, "check --fault-time noon "+path, 1, "expected an RFC 3339 time")
	expectSetupOutput(t, "check "+path+".missing", 1, "no such file")
}
