package coordinator

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// The lists that clients add to reports have a table of their own, so that an upload never conflicts
// with a recovery, and no node receives them.

const clientLossKeyFormat = "%x/%d/%d"

// clientLossKey identifies one volume in one report.
type clientLossKey struct {
	groupID, newEpoch uint64
	volumeID          uint32
}

func (k clientLossKey) formatKey() string {
	return quorum.TableClientLosses.GetKey(fmt.Sprintf(clientLossKeyFormat, k.groupID, k.newEpoch, k.volumeID))
}

type clientLossEntry struct {
	clients   []*wire.ClientLoss
	sizeBytes int
}

// clientLossTable is the cache of quorum.TableClientLosses.
type clientLossTable struct {
	entries   map[clientLossKey]clientLossEntry
	sizeBytes int
}

func (t *clientLossTable) applyEvent(name string, event quorum.Event) (key clientLossKey, err error) {
	if _, err := fmt.Sscanf(name, clientLossKeyFormat, &key.groupID, &key.newEpoch, &key.volumeID); err != nil {
		return key, err
	}
	record := &wire.ClientLossRecord{}
	if err := proto.Unmarshal(event.Value, record); err != nil {
		return key, err
	}
	t.sizeBytes += len(event.Value) - t.entries[key].sizeBytes
	if event.IsDelete {
		delete(t.entries, key)
		return key, nil
	}
	if t.entries == nil {
		t.entries = map[clientLossKey]clientLossEntry{}
	}
	t.entries[key] = clientLossEntry{record.Clients, len(event.Value)}
	return key, nil
}

// findClient returns nil if the client has no list.
func (t *clientLossTable) findClient(key clientLossKey, clientID uint64) *wire.ClientLoss {
	for _, loss := range t.entries[key].clients {
		if loss.ClientId == clientID {
			return loss
		}
	}
	return nil
}

// findLastSequence returns the highest lost sequence that a client of any volume of record has reported, or 0.
func (t *clientLossTable) findLastSequence(record *wire.GroupRecord, report *wire.FailoverReport) (last uint64) {
	for _, volume := range record.Volumes {
		for _, loss := range t.entries[clientLossKey{record.Id, report.NewEpoch, volume.Id}].clients {
			last = max(last, loss.LastSequence)
		}
	}
	return last
}

// listWrites returns the writes of all clients of one volume, in no particular order.
func (t *clientLossTable) listWrites(key clientLossKey, volumeName string) ([]*epochvolv1.LostWrite, error) {
	var writes []*epochvolv1.LostWrite
	for _, loss := range t.entries[key].clients {
		list := &wire.ClientWriteList{}
		if err := proto.Unmarshal(loss.EncodedWrites, list); err != nil {
			return nil, fmt.Errorf("decode key %q of the quorum: %w", key.formatKey(), err)
		}
		for index, sequence := range list.Sequences {
			writes = append(writes, &epochvolv1.LostWrite{
				Sequence: sequence, Epoch: list.Epochs[index], Volume: volumeName,
				Offset: list.Offsets[index], Length: list.Lengths[index],
				Time: wire.ConvertTime(list.UnixNanoseconds[index]), Kind: "unknown", Source: "client",
			})
		}
	}
	return writes, nil
}

// encodeClientLoss appends to stored, which may be nil, the first maxAddedCount writes of request
// that follow it. The first request fixes the count and the last sequence.
func encodeClientLoss(
	stored *wire.ClientLoss, request *epochvolv1.AddLostWritesRequest, maxAddedCount int,
) (*wire.ClientLoss, error) {
	if stored != nil && (stored.WriteCount != request.LostWriteCount || stored.LastSequence != request.LastSequence) {
		return stored, nil
	}
	list := &wire.ClientWriteList{}
	if err := proto.Unmarshal(stored.GetEncodedWrites(), list); err != nil {
		return nil, fmt.Errorf("decode the lost writes of client %x: %w", request.ClientId, err)
	}
	storedCount := len(list.Sequences)
	maxListedCount := min(storedCount+maxAddedCount, int(request.LostWriteCount))
	for _, write := range request.LostWrites {
		isStored := storedCount > 0 && write.Sequence <= list.Sequences[storedCount-1]
		if isStored || len(list.Sequences) >= maxListedCount {
			continue
		}
		list.Sequences = append(list.Sequences, write.Sequence)
		list.Epochs = append(list.Epochs, write.Epoch)
		list.Offsets = append(list.Offsets, write.Offset)
		list.Lengths = append(list.Lengths, write.Length)
		list.UnixNanoseconds = append(list.UnixNanoseconds, write.Time.AsTime().UnixNano())
	}
	return &wire.ClientLoss{
		ClientId: request.ClientId, WriteCount: request.LostWriteCount, LastSequence: request.LastSequence,
		EncodedWrites: wire.MarshalMessage(list), ListedCount: uint32(len(list.Sequences)),
	}, nil
}
