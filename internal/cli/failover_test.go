package cli

import (
	"encoding/json"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// startClusterWithFailovers serves a complete report with new epoch 2, whose lost writes come one per page, and an open one with new epoch 3.
func startClusterWithFailovers(t *testing.T, lostWrites ...*epochvolv1.LostWrite) *mockAdminCluster {
	t.Helper()
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.ListFailoversRequest](mock, &epochvolv1.ListFailoversResponse{Failovers: []*epochvolv1.Failover{
		{Volume: "db", OldEpoch: 1, NewEpoch: 2, OldRegion: "east", NewRegion: "west", State: "complete", IsLossPossible: true, LostWriteCount: new(uint64(len(lostWrites)))},
		{Volume: "db", OldEpoch: 2, NewEpoch: 3, OldNode: "west-1", State: "open", IsLossPossible: true, LastSurvivingSequence: 41},
	}})
	handleCall(mock, func(request *epochvolv1.ListLostWritesRequest) (*epochvolv1.ListLostWritesResponse, error) {
		index := request.GetAfterSequence()
		return &epochvolv1.ListLostWritesResponse{LostWrites: lostWrites[index : index+1], NextAfterSequence: (index + 1) % uint64(len(lostWrites))}, nil
	})
	return mock
}

func newLostWrite(sequence uint64, data string) *epochvolv1.LostWrite {
	return &epochvolv1.LostWrite{
		Sequence: sequence, Kind: "write", Offset: 4096 * sequence, Length: uint64(len(data)), Data: []byte(data),
		Checksum: crc32.Checksum([]byte(data), crc32.MakeTable(crc32.Castagnoli)),
	}
}

func TestFailoverReports(t *testing.T) {
	mock := startClusterWithFailovers(t, newLostWrite(1, "first"), newLostWrite(2, "second"))
	mock.expectJSON("failover list", `[{"volume":"db","old_epoch":1,"new_epoch":2,"old_region":"east","new_region":"west","last_surviving_sequence":0,"state":"complete",`)
	mock.expectSuccess("failover list", "unknown")
	mock.expectJSON("failover show db", `"new_epoch":3`, `"lost_writes":[]`)
	mock.expectSuccess("failover show db", "any write after sequence 41", "when west-1 returns")
	mock.expectJSON("failover show db --epoch 2", `"lost_writes":[{"sequence":1,`, `{"sequence":2,`, `"offset":8192,"length":6`)
	mock.expectSuccess("failover show db --epoch 2", "2 writes", "8192")
	mock.expectFailure("failover show db --epoch 9", "new epochs 3, 2")
	answerCall[epochvolv1.ListFailoversRequest](mock, &epochvolv1.ListFailoversResponse{})
	mock.expectJSON("failover list", "[]")
	mock.expectFailure("failover show db", "no failover report")
}

func TestOpenReportShowsWhatIsKnown(t *testing.T) {
	mock := startClusterWithFailovers(t, &epochvolv1.LostWrite{Sequence: 42, Offset: 8192, Kind: "unknown", Source: "client"})
	mock.expectJSON("failover show db", `"lost_write_count":null,"lost_bytes":null`, `"survived_before_time":null`, `"min_lost_write_count":null`)
	mock.expectSuccess("failover show db", "the count is unknown", "may be lost")
	answerCall[epochvolv1.ListFailoversRequest](mock, &epochvolv1.ListFailoversResponse{Failovers: []*epochvolv1.Failover{{
		Volume: "db", NewEpoch: 2, State: "open", IsLossPossible: true, AreFlushedWritesPreserved: true,
		MinLostWriteCount: new(uint64(1)), ReportingClientCount: 1,
		SurvivedBeforeTime:    &timestamppb.Timestamp{Seconds: 1, Nanos: 100_900_000},
		AcknowledgedUntilTime: &timestamppb.Timestamp{Seconds: 5, Nanos: 200_100_000},
	}}})
	mock.expectSuccess("failover list", "at least 1")
	mock.expectSuccess("failover show db", "every write acknowledged before", ":01.100", "no write sent after", ":05.201", "none was lost", "1 client", "8192")
	mock.expectJSON("failover show db", `"state":"open"`, `"lost_write_count":null`, `"lost_writes":[{"sequence":42,`, `"source":"client"`)
	mock.expectFailure("failover export db --dir "+t.TempDir(), "is open")
}

func TestExportWritesDataAndManifest(t *testing.T) {
	mock := startClusterWithFailovers(t, newLostWrite(1, "first"), &epochvolv1.LostWrite{Sequence: 2, Kind: "zero", Length: 1 << 30}, newLostWrite(3, "third"))
	outputDirectory := filepath.Join(t.TempDir(), "export")
	mock.expectFailure("failover export db --dir "+outputDirectory, "is open")
	mock.expectSuccess("failover export db --epoch 2 --dir "+outputDirectory, "3 lost writes")
	mock.expectFailure("failover export db --epoch 2 --dir "+outputDirectory, "not empty")

	if data, err := os.ReadFile(filepath.Join(outputDirectory, exportDataFileName)); err != nil || string(data) != "firstthird" {
		t.Fatalf("data=%q err=%v, expected firstthird", data, err)
	}
	manifestBytes, err := os.ReadFile(filepath.Join(outputDirectory, exportManifestFileName))
	if err != nil {
		t.Fatal(err)
	}
	var manifest struct {
		LostWrites []map[string]any `json:"lost_writes"`
	}
	if err := json.Unmarshal(manifestBytes, &manifest); err != nil {
		t.Fatal(err)
	}
	if entries := manifest.LostWrites; len(entries) != 3 || entries[0]["data_offset"] != 0.0 || entries[1]["data_offset"] != nil || entries[2]["data_offset"] != 5.0 {
		t.Fatalf("lost_writes=%v, expected the data offsets 0, null and 5", entries)
	}
}

func TestExportContinuesAfterWriteOfKindCorrupt(t *testing.T) {
	mock := startClusterWithFailovers(t, &epochvolv1.LostWrite{Sequence: 1, Kind: "corrupt", Length: 5}, newLostWrite(2, "second"))
	mock.expectSuccess("failover export db --epoch 2 --dir "+t.TempDir(), "2 lost writes (6 B)")
}

func TestExportRejectsCorruptData(t *testing.T) {
	corruptWrite := newLostWrite(2, "second")
	corruptWrite.Data[0] ^= 1
	outputDirectory := t.TempDir()
	startClusterWithFailovers(t, newLostWrite(1, "first"), corruptWrite).expectFailure("failover export db --epoch 2 --dir "+outputDirectory, "sequence 2", "checksum")
	if entries, err := os.ReadDir(outputDirectory); err != nil || len(entries) != 0 {
		t.Fatalf("entries=%v err=%v, expected an empty directory", entries, err)
	}
}
