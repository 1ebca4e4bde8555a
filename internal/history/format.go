package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
)

// File layout: fileMagic, version(1), then an S2 stream, which checksums every block. The stream
// holds records: type(1) length(uvarint) body. The first is a Header and the last is recordEnd.
// Header and Event bodies are JSON. An Operation body is a series of uvarints:
//
//	flags (kind | outcome<<2 | FUA<<4), connectionID, completeTime minus that of the previous
//	operation (zigzag), completeTime-sendTime, offset/512, length/512, writeID, epoch, sequence,
//	then (content, sectorCount) for each run.
//
// A file without recordEnd lacks the writes that were in flight, so it cannot be checked.
const (
	fileMagic      = "epochvol history\n"
	formatVersion  = 2
	maxRecordBytes = 1 << 20
	// maxTransferBytes is the largest read or write, as in NBD. A KindZero may be longer.
	maxTransferBytes = 32 << 20
	maxOffset        = 1 << 60
	// maxCounter bounds epochs and sequences, so that arithmetic on them cannot overflow.
	maxCounter = 1 << 62
)

const (
	recordHeader byte = iota + 1
	recordEvent
	recordOperation
	recordEnd
)

// Writer streams a history. It is safe for concurrent use. Close returns the first error.
type Writer struct {
	mutex            sync.Mutex
	stream           *s2.Writer
	body, prefix     []byte
	lastCompleteTime time.Duration
	err              error
}

// NewWriter starts a history on output.
func NewWriter(output io.Writer, header Header) *Writer {
	w := &Writer{stream: s2.NewWriter(output, s2.WriterConcurrency(2))}
	_, w.err = output.Write(append([]byte(fileMagic), formatVersion))
	w.writeJSON(recordHeader, header)
	return w
}

// RecordEvent appends event.
func (w *Writer) RecordEvent(event Event) {
	w.writeJSON(recordEvent, event)
}

func (w *Writer) writeJSON(recordType byte, value any) {
	body, err := json.Marshal(value)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = err
	}
	w.writeRecord(recordType, body)
}

// RecordOperation appends operation, and does not retain it.
func (w *Writer) RecordOperation(operation *Operation) {
	flags := uint64(operation.Kind) | uint64(operation.Outcome)<<2
	if operation.IsFUA {
		flags |= 1 << 4
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	body := binary.AppendUvarint(w.body[:0], flags)
	body = binary.AppendUvarint(body, uint64(operation.ConnectionID))
	body = binary.AppendVarint(body, int64(operation.CompleteTime-w.lastCompleteTime))
	for _, value := range [...]uint64{
		uint64(operation.CompleteTime - operation.SendTime), operation.Offset / SectorBytes,
		uint64(operation.Length / SectorBytes), uint64(operation.WriteID), operation.Epoch, operation.Sequence,
	} {
		body = binary.AppendUvarint(body, value)
	}
	for _, run := range operation.Runs {
		body = binary.AppendUvarint(body, uint64(run.Content))
		body = binary.AppendUvarint(body, uint64(run.SectorCount))
	}
	w.body, w.lastCompleteTime = body, operation.CompleteTime
	w.writeRecord(recordOperation, body)
}

func (w *Writer) writeRecord(recordType byte, body []byte) {
	if w.err != nil {
		return
	}
	w.prefix = binary.AppendUvarint(append(w.prefix[:0], recordType), uint64(len(body)))
	if _, w.err = w.stream.Write(w.prefix); w.err == nil {
		_, w.err = w.stream.Write(body)
	}
}

// Close ends the history. It does not close the output.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeRecord(recordEnd, nil)
	if err := errors.Join(w.err, w.stream.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// reader decodes the records of one history.
type reader struct {
	stream           *bufio.Reader
	body             []byte
	lastCompleteTime time.Duration
}

func openReader(input io.Reader) (*reader, Header, error) {
	var header Header
	prefix := make([]byte, len(fileMagic)+1)
	if _, err := io.ReadFull(input, prefix); err != nil {
		return nil, header, fmt.Errorf("not a history file: read the first %d bytes: %w", len(prefix), err)
	}
	if string(prefix[:len(fileMagic)]) != fileMagic {
		return nil, header, fmt.Errorf("not a history file: expected the prefix %q", fileMagic)
	}
	if version := prefix[len(fileMagic)]; version < 1 || version > formatVersion {
		return nil, header, fmt.Errorf("history format version is %d, expected 1 to %d", version, formatVersion)
	}
	r := &reader{stream: bufio.NewReader(s2.NewReader(input))}
	recordType, err := r.readRecord()
	if err != nil {
		return nil, header, err
	}
	if recordType != recordHeader {
		return nil, header, fmt.Errorf("first record has type %d, expected %d", recordType, recordHeader)
	}
	if err := json.Unmarshal(r.body, &header); err != nil {
		return nil, header, fmt.Errorf("decode header: %w", err)
	}
	return r, header, nil
}

// readRecord reads the next record into r.body and returns its type.
func (r *reader) readRecord() (byte, error) {
	const incomplete = "history is incomplete or corrupt: %w"
	recordType, err := r.stream.ReadByte()
	if err != nil {
		return 0, fmt.Errorf(incomplete, err)
	}
	length, err := binary.ReadUvarint(r.stream)
	if err != nil {
		return 0, fmt.Errorf(incomplete, err)
	}
	if length > maxRecordBytes {
		return 0, fmt.Errorf("record has %d bytes, expected at most %d", length, maxRecordBytes)
	}
	r.body = append(r.body[:0], make([]byte, length)...)
	if _, err := io.ReadFull(r.stream, r.body); err != nil {
		return 0, fmt.Errorf(incomplete, err)
	}
	return recordType, nil
}

// decodeOperation decodes r.body into operation, and reuses operation.Runs.
func (r *reader) decodeOperation(operation *Operation) error {
	body, isValid := r.body, true
	readField := func(limit uint64) uint64 {
		value, size := binary.Uvarint(body)
		if size <= 0 || value > limit {
			isValid = false
			return 0
		}
		body = body[size:]
		return value
	}
	flags := readField(1<<5 - 1)
	*operation = Operation{
		Kind: Kind(flags & 3), Outcome: Outcome(flags >> 2 & 3), IsFUA: flags>>4 != 0,
		ConnectionID: uint32(readField(math.MaxUint32)), Runs: operation.Runs[:0],
	}
	zigzag := readField(math.MaxUint64)
	r.lastCompleteTime += time.Duration(zigzag>>1) ^ -time.Duration(zigzag&1)
	operation.CompleteTime = r.lastCompleteTime
	operation.SendTime = operation.CompleteTime - time.Duration(readField(maxCounter))
	operation.Offset = readField(maxOffset/SectorBytes) * SectorBytes
	operation.Length = uint32(readField(math.MaxUint32/SectorBytes)) * SectorBytes
	operation.WriteID = Content(readField(math.MaxUint32))
	operation.Epoch = readField(maxCounter)
	operation.Sequence = readField(maxCounter)
	var runBytes uint64
	for isValid && len(body) > 0 {
		run := Run{Content: Content(readField(math.MaxUint32)), SectorCount: uint32(readField(math.MaxUint32))}
		operation.Runs = append(operation.Runs, run)
		runBytes += uint64(run.SectorCount) * SectorBytes
	}
	isAcknowledged := operation.Outcome == OutcomeAcknowledged
	switch {
	case !isValid || operation.Outcome > OutcomeUnknown || operation.SendTime < 0 || operation.SendTime > operation.CompleteTime:
		return errors.New("operation has a missing or out-of-range field")
	case operation.Kind != KindZero && operation.Length > maxTransferBytes:
		return fmt.Errorf("operation has length=%d, expected at most %d", operation.Length, maxTransferBytes)
	case operation.Kind == KindRead && isAcknowledged && runBytes != uint64(operation.Length):
		return fmt.Errorf("read has length=%d, but its runs cover %d bytes", operation.Length, runBytes)
	case operation.Kind == KindWrite && operation.WriteID < FirstWriteID:
		return fmt.Errorf("write has writeID=%d, expected at least %d", operation.WriteID, FirstWriteID)
	case (operation.Kind == KindWrite || operation.Kind == KindZero) && isAcknowledged && operation.Sequence == 0:
		return errors.New("acknowledged write has no sequence")
	}
	return nil
}
