package history

import (
	"bytes"
	"testing"
	"time"
)

const testRunID = 7

var testStartTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// script builds a history. Each operation starts after the previous one has completed, unless a test changes its times.
type script struct {
	now         time.Duration
	events      []Event
	operations  []*Operation
	volumes     map[string]*Volume
	nextWriteID Content
	// main is a connection to the volume "v" in generation 1, region east and epoch 1.
	main *testConnection
}

type testConnection struct {
	*Connection
	script *script
	epoch  uint64
}

func newScript(volume Volume) *script {
	s := &script{volumes: map[string]*Volume{}, nextWriteID: FirstWriteID}
	s.main = s.addVolume("v", volume)
	return s
}

func (s *script) addEvent(event Event) {
	s.events = append(s.events, event)
}

func (s *script) advanceTime() time.Duration {
	s.now += time.Millisecond
	return s.now
}

func (s *script) addVolume(name string, volume Volume) *testConnection {
	volume.Name, volume.Epoch, volume.Generation = name, 1, 1
	s.volumes[name] = &volume
	s.addEvent(Event{Volume: &volume})
	return s.openConnection(name, "east", 1, 1)
}

func (s *script) openConnection(volume, region string, epoch, generation uint64) *testConnection {
	connection := &Connection{ID: uint32(len(s.events)), Volume: volume, Region: region, Generation: generation, SizeBytes: 1 << 30, DialTime: s.advanceTime()}
	s.addEvent(Event{Connection: connection})
	return &testConnection{Connection: connection, script: s, epoch: epoch}
}

// failOver reports a failover with a possible loss from the owner of old, and connects to the new owner.
func (s *script) failOver(old *testConnection, fork uint64) (*testConnection, *Report) {
	newRegion := map[string]string{"east": "west", "west": "north"}[old.Region]
	report := &Report{
		Volume: old.Volume, OldEpoch: old.epoch, NewEpoch: old.epoch + 1, OldRegion: old.Region, NewRegion: newRegion,
		LastSurvivingSequence: fork, IsLossPossible: true, ReplyTime: s.advanceTime(),
	}
	s.addEvent(Event{Report: report})
	return s.openConnection(old.Volume, newRegion, old.epoch+1, old.Generation+1), report
}

func (s *script) observeOwnership(region string, epoch, generation uint64) *Ownership {
	ownership := &Ownership{Volume: "v", Region: region, Epoch: epoch, Generation: generation, RequestTime: s.advanceTime(), ReplyTime: s.advanceTime()}
	s.addEvent(Event{Ownership: ownership})
	return ownership
}

func (s *script) observeRegions(east, west string) {
	states := map[string]string{"east": east, "west": west, "north": RegionActive}
	s.addEvent(Event{Regions: &Regions{States: states, RequestTime: s.advanceTime(), ReplyTime: s.advanceTime()}})
}

func (s *script) listLostWrite(report *Report, write *Operation, sequence uint64) *LostWrite {
	item := &LostWrite{
		Volume: report.Volume, NewEpoch: report.NewEpoch, Epoch: report.OldEpoch, Sequence: sequence, Offset: write.Offset,
		Length: uint64(write.Length), IsZero: write.Kind == KindZero,
	}
	if !item.IsZero {
		item.Checksum = NewPayloads(testRunID, s.volumes[report.Volume]).ComputeChecksum(write.WriteID, write.Offset, write.Length)
	}
	report.IsItemized = true
	s.addEvent(Event{LostWrite: item})
	return item
}

func (s *script) openSnapshot(sequence uint64) *testConnection {
	s.addEvent(Event{Snapshot: &Snapshot{Volume: "v", Name: "s", Sequence: sequence, SizeBytes: 1 << 30}})
	connection := s.openConnection("v", "east", 1, 1)
	connection.Snapshot = "s"
	return connection
}

func (c *testConnection) addOperation(kind Kind, sector, sectorCount int) *Operation {
	operation := &Operation{
		ConnectionID: c.ID, Kind: kind, SendTime: c.script.advanceTime(), CompleteTime: c.script.advanceTime(),
		Offset: uint64(sector) * SectorBytes, Length: uint32(sectorCount) * SectorBytes,
	}
	c.script.operations = append(c.script.operations, operation)
	return operation
}

// zeroSectors adds a zeroing. Sequence 0 means that it is unanswered.
func (c *testConnection) zeroSectors(sequence uint64, sector, sectorCount int) *Operation {
	operation := c.addOperation(KindZero, sector, sectorCount)
	if operation.Outcome = OutcomeUnknown; sequence > 0 {
		operation.Outcome, operation.Epoch, operation.Sequence = OutcomeAcknowledged, c.epoch, sequence
	}
	return operation
}

// writeSectors adds a write. Sequence 0 means that it is unanswered.
func (c *testConnection) writeSectors(sequence uint64, sector, sectorCount int) *Operation {
	operation := c.zeroSectors(sequence, sector, sectorCount)
	operation.Kind, operation.WriteID = KindWrite, c.script.nextWriteID
	c.script.nextWriteID++
	return operation
}

// readSectors adds a read that returned the payload of one write for each sector; nil stands for zeros.
func (c *testConnection) readSectors(sector int, writes ...*Operation) *Operation {
	operation := c.addOperation(KindRead, sector, len(writes))
	for _, write := range writes {
		run := Run{SectorCount: 1}
		if write != nil {
			run.Content = write.WriteID
		}
		operation.Runs = append(operation.Runs, run)
	}
	return operation
}

func (s *script) encodeHistory(t testing.TB, startTime time.Time) []byte {
	t.Helper()
	var buffer bytes.Buffer
	writer := NewWriter(&buffer, Header{StartTime: startTime, RunID: testRunID})
	for _, event := range s.events {
		writer.RecordEvent(event)
	}
	for _, operation := range s.operations {
		writer.RecordOperation(operation)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func checkHistories(t testing.TB, histories ...[]byte) *Result {
	t.Helper()
	var checker Checker
	for _, encoded := range histories {
		if err := checker.LoadHistory(bytes.NewReader(encoded)); err != nil {
			t.Fatal(err)
		}
	}
	return checker.CheckPromises()
}

// selectValue returns violating if isViolating, and valid otherwise.
func selectValue[Value any](isViolating bool, violating, valid Value) Value {
	if isViolating {
		return violating
	}
	return valid
}
