package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Checker loads histories with disjoint volumes and groups, and checks them together.
// It holds about 64 bytes for each operation. The zero value is ready for use.
type Checker struct {
	groups []*groupRecord
	faults []wallClockFault
	// owners maps each volume and group key to the history that declared it.
	owners map[string]*historyRecord
}

type wallClockFault struct {
	time   time.Time
	region string
}

// historyRecord holds what the groups of one history share.
type historyRecord struct {
	Header
	regions     []*Regions
	groups      map[string]*groupRecord
	volumes     map[string]*volumeRecord
	connections map[uint32]*connectionRecord
}

// groupRecord holds the volumes that share one sequence. A plain volume is a group of one.
type groupRecord struct {
	history    *historyRecord
	volumes    []*volumeRecord
	operations []operationRecord
	runs       []Run
}

type volumeRecord struct {
	*Volume
	group       *groupRecord
	payloads    Payloads
	connections []*connectionRecord
	ownerships  []*Ownership
	reports     []*Report
	lostWrites  []*LostWrite
	probes      []*ExportProbe
	snapshots   map[string]*Snapshot
}

type connectionRecord struct {
	*Connection
	volume   *volumeRecord
	snapshot *Snapshot
	// eraIndex is negative if no report explains the connection's generation.
	eraIndex int
}

// operationRecord is the compact form of an Operation.
type operationRecord struct {
	connection             *connectionRecord
	sendTime, completeTime time.Duration
	offset                 uint64
	epoch, sequence        uint64
	length                 uint32
	writeID                Content
	// firstRunIndex locates a read's result in groupRecord.runs.
	firstRunIndex uint32
	kind          Kind
	outcome       Outcome
	isFUA         bool
	// isLost marks an acknowledged write that is not part of the era being checked.
	isLost bool
}

func (o *operationRecord) isMutation() bool {
	return o.kind == KindWrite || o.kind == KindZero
}

func (o *operationRecord) isAcknowledgedMutation() bool {
	return o.isMutation() && o.outcome == OutcomeAcknowledged
}

func (o *operationRecord) coversOffset(offset uint64) bool {
	return o.offset <= offset && offset < o.offset+uint64(o.length)
}

func (o *operationRecord) String() string {
	name := [...]string{KindRead: "read", KindWrite: o.writeID.String(), KindZero: "zeroing", KindFlush: "flush"}[o.kind]
	text := fmt.Sprintf("%s (offset=%d length=%d sendTime=%s completeTime=%s", name, o.offset, o.length, o.sendTime, o.completeTime)
	if o.isAcknowledgedMutation() {
		text += fmt.Sprintf(" epoch=%d sequence=%d", o.epoch, o.sequence)
	}
	return text + ")"
}

// CheckFiles checks the histories at paths. faultTimes adds faults that the histories do not contain.
func CheckFiles(paths []string, faultTimes []time.Time) (*Result, error) {
	var checker Checker
	for _, faultTime := range faultTimes {
		checker.faults = append(checker.faults, wallClockFault{time: faultTime})
	}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("load history: %w", err)
		}
		if err := errors.Join(checker.LoadHistory(file), file.Close()); err != nil {
			return nil, fmt.Errorf("load history %s: %w", path, err)
		}
	}
	return checker.CheckPromises(), nil
}

// LoadHistory reads one history. After an error the Checker must be discarded.
func (c *Checker) LoadHistory(input io.Reader) error {
	decoder, header, err := openReader(input)
	if err != nil {
		return err
	}
	history := &historyRecord{
		Header: header, groups: map[string]*groupRecord{}, volumes: map[string]*volumeRecord{},
		connections: map[uint32]*connectionRecord{},
	}
	var operation Operation
	for recordIndex := 1; ; recordIndex++ {
		recordType, err := decoder.readRecord()
		if err != nil {
			return err
		}
		switch recordType {
		case recordEnd:
			return nil
		case recordOperation:
			if err = decoder.decodeOperation(&operation); err == nil {
				err = history.addOperation(&operation)
			}
		case recordEvent:
			var event Event
			if err = json.Unmarshal(decoder.body, &event); err == nil {
				err = c.addEvent(history, event)
			}
		default:
			err = fmt.Errorf("unknown record type %d", recordType)
		}
		if err != nil {
			return fmt.Errorf("record %d: %w", recordIndex, err)
		}
	}
}

func (h *historyRecord) addOperation(operation *Operation) error {
	connection := h.connections[operation.ConnectionID]
	if connection == nil {
		return fmt.Errorf("connectionID=%d is not declared", operation.ConnectionID)
	}
	if connection.snapshot != nil && operation.Kind != KindRead {
		return fmt.Errorf("connectionID=%d opened a snapshot, but has an operation other than a read", operation.ConnectionID)
	}
	group := connection.volume.group
	group.operations = append(group.operations, operationRecord{
		connection: connection, sendTime: operation.SendTime, completeTime: operation.CompleteTime,
		offset: operation.Offset, epoch: operation.Epoch, sequence: operation.Sequence, length: operation.Length,
		writeID: operation.WriteID, firstRunIndex: uint32(len(group.runs)), kind: operation.Kind,
		outcome: operation.Outcome, isFUA: operation.IsFUA,
	})
	group.runs = append(group.runs, operation.Runs...)
	return nil
}

func (c *Checker) addEvent(history *historyRecord, event Event) error {
	var err error
	// An undeclared volume yields a placeholder and sets err.
	findVolume := func(name string) *volumeRecord {
		if volume := history.volumes[name]; volume != nil {
			return volume
		}
		err = fmt.Errorf("volume %q is not declared", name)
		return &volumeRecord{snapshots: map[string]*Snapshot{}}
	}
	switch {
	case event.Volume != nil:
		return c.addVolume(history, event.Volume)
	case event.Fault != nil:
		c.faults = append(c.faults, wallClockFault{time: history.StartTime.Add(event.Fault.Time), region: event.Fault.Region})
	case event.Regions != nil:
		history.regions = append(history.regions, event.Regions)
	case event.Connection != nil:
		if volume := findVolume(event.Connection.Volume); err == nil {
			return history.addConnection(volume, event.Connection)
		}
	case event.Ownership != nil:
		volume := findVolume(event.Ownership.Volume)
		volume.ownerships = append(volume.ownerships, event.Ownership)
	case event.Report != nil:
		if sequence := event.Report.LastSurvivingSequence; sequence > maxCounter {
			return fmt.Errorf("report has lastSurvivingSequence=%d, expected at most %d", sequence, maxCounter)
		}
		volume := findVolume(event.Report.Volume)
		volume.reports = append(volume.reports, event.Report)
	case event.LostWrite != nil:
		volume := findVolume(event.LostWrite.Volume)
		volume.lostWrites = append(volume.lostWrites, event.LostWrite)
	case event.ExportProbe != nil:
		volume := findVolume(event.ExportProbe.Volume)
		volume.probes = append(volume.probes, event.ExportProbe)
	case event.Snapshot != nil:
		findVolume(event.Snapshot.Volume).snapshots[event.Snapshot.Name] = event.Snapshot
	default:
		return errors.New("event has no known field")
	}
	return err
}

func (c *Checker) addVolume(history *historyRecord, declaration *Volume) error {
	volumeKey := "volume " + declaration.Name
	groupKey := volumeKey
	if declaration.Group != "" {
		groupKey = "group " + declaration.Group
	}
	if c.owners[volumeKey] != nil {
		return fmt.Errorf("%s is declared twice; histories must have disjoint volumes", volumeKey)
	}
	if owner := c.owners[groupKey]; owner != nil && owner != history {
		return fmt.Errorf("%s is in two histories, whose clocks cannot order its writes", groupKey)
	}
	if c.owners == nil {
		c.owners = map[string]*historyRecord{}
	}
	c.owners[volumeKey], c.owners[groupKey] = history, history
	group := history.groups[groupKey]
	if group == nil {
		group = &groupRecord{history: history}
		history.groups[groupKey] = group
		c.groups = append(c.groups, group)
	}
	volume := &volumeRecord{
		Volume: declaration, group: group, snapshots: map[string]*Snapshot{},
		payloads: NewPayloads(history.RunID, declaration).WithIncompressibleSectors(history.IsIncompressible),
	}
	group.volumes = append(group.volumes, volume)
	history.volumes[declaration.Name] = volume
	return nil
}

func (h *historyRecord) addConnection(volume *volumeRecord, declaration *Connection) error {
	if h.connections[declaration.ID] != nil {
		return fmt.Errorf("connectionID=%d is declared twice", declaration.ID)
	}
	connection := &connectionRecord{Connection: declaration, volume: volume}
	if declaration.Snapshot != "" {
		if connection.snapshot = volume.snapshots[declaration.Snapshot]; connection.snapshot == nil {
			return fmt.Errorf("snapshot %q of volume %q is not declared", declaration.Snapshot, volume.Name)
		}
	}
	h.connections[declaration.ID] = connection
	volume.connections = append(volume.connections, connection)
	return nil
}

// CheckPromises checks the loaded histories, one group at a time on each core. Call it once.
func (c *Checker) CheckPromises() *Result {
	results := make([]*Result, len(c.groups))
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(results)); index = nextIndex.Add(1) - 1 {
				results[index] = checkGroup(c.groups[index], c.faults)
			}
		})
	}
	workers.Wait()
	total := newResult()
	for _, result := range results {
		total.mergeResult(result)
	}
	return total
}
