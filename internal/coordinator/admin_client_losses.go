package coordinator

import (
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// Every client of a lost region uploads its list at the same moment. A call only queues the list,
// and one task commits the queue at a bounded rate.
const (
	// maxReportingClientCount clients of one volume can add to one report. A further list replaces an empty one.
	maxReportingClientCount = 16
	// maxUnconfirmedWriteCount exceeds the number of records that fit in an owner's log in memory.
	maxUnconfirmedWriteCount = 1 << 24
	// Beyond maxClientLossBytes in the quorum and the queue, only a client's count is kept.
	maxClientLossBytes = 64 << 20
	// One commit of about maxUploadBatchBytes is in flight, and the next follows after uploadInterval.
	maxUploadBatchBytes = 128 << 10
	uploadInterval      = 100 * time.Millisecond
	// After each clientLossSweepInterval, up to maxSweepCount lists that no report needs are deleted.
	clientLossSweepInterval = 2 * time.Second
	maxSweepCount           = 512
)

// uploadQueue holds at most one list for each volume and report.
type uploadQueue struct {
	keys      []clientLossKey
	losses    map[clientLossKey]*wire.ClientLoss
	sizeBytes int
	wakeup    eventloop.Signal
}

// AddLostWrites implements AdminService.
func (c *Coordinator) AddLostWrites(_ *eventloop.Task, request *epochvolv1.AddLostWritesRequest) (*epochvolv1.AddLostWritesResponse, error) {
	g, volume, report, err := c.findReport(request.Name, request.NewEpoch)
	if err != nil {
		return nil, err
	}
	if request.VolumeId != formatVolumeID(g.record, volume) {
		return nil, createError(connect.CodeNotFound, "volume %s does not have volume_id %q", volume.Name, request.VolumeId)
	}
	if err := validateClientLoss(request, volume, report); err != nil {
		return nil, err
	}
	key := clientLossKey{g.record.Id, report.NewEpoch, volume.Id}
	isListedByOwner := c.isReportComplete(g, report) && request.LastSequence <= report.LastKnownSequence
	if isListedByOwner {
		return &epochvolv1.AddLostWritesResponse{IsStored: true}, nil
	}
	stored := c.clientLosses.findClient(key, request.ClientId)
	loss, err := c.extendClientLoss(key, stored, request)
	clients := c.clientLosses.entries[key].clients
	isFull := stored == nil && len(clients) >= maxReportingClientCount
	switch {
	case err != nil:
		return nil, err
	case stored != nil && loss.ListedCount == stored.ListedCount, isFull && isClientLossEmpty(loss):
		return &epochvolv1.AddLostWritesResponse{IsStored: true}, nil
	case isFull && !slices.ContainsFunc(clients, isClientLossEmpty):
		return nil, createError(connect.CodeResourceExhausted,
			"the report of volume %s already has the lists of %d clients", volume.Name, maxReportingClientCount)
	case c.uploads.losses[key] == nil:
		c.enqueueUpload(key, loss)
	}
	return &epochvolv1.AddLostWritesResponse{}, nil
}

func isClientLossEmpty(loss *wire.ClientLoss) bool { return loss.WriteCount == 0 }

func validateClientLoss(request *epochvolv1.AddLostWritesRequest, volume *wire.VolumeRecord, report *wire.FailoverReport) error {
	maxWriteCount := min(request.LastSequence-min(request.LastSequence, report.Fork), math.MaxUint32)
	switch listedCount := uint64(len(request.LostWrites)); {
	case !report.IsLossPossible:
		return createError(connect.CodeFailedPrecondition,
			"the failover of volume %s to epoch %d reports no loss", volume.Name, report.NewEpoch)
	case listedCount > min(request.LostWriteCount, epochvolv1.MaxClientWriteCount):
		return createError(connect.CodeInvalidArgument, "lost_writes has %d entries, expected at most lost_write_count=%d and at most %d",
			listedCount, request.LostWriteCount, epochvolv1.MaxClientWriteCount)
	case len(report.VoidGuarantees) == 0 && request.LastSequence > report.LastKnownSequence+maxUnconfirmedWriteCount:
		return createError(connect.CodeInvalidArgument, "last_sequence=%d is more than %d above the last known sequence %d, which no owner reaches",
			request.LastSequence, maxUnconfirmedWriteCount, report.LastKnownSequence)
	case request.LostWriteCount > maxWriteCount:
		return createError(connect.CodeInvalidArgument, "lost_write_count=%d, expected at most %d for last_sequence=%d",
			request.LostWriteCount, maxWriteCount, request.LastSequence)
	}
	previous := report.Fork
	for index, write := range request.LostWrites {
		switch {
		case write.Sequence <= previous || write.Sequence > request.LastSequence:
			return createError(connect.CodeInvalidArgument, "lost_writes[%d] has sequence=%d, expected one in (%d, %d]",
				index, write.Sequence, previous, request.LastSequence)
		case write.Epoch >= report.NewEpoch:
			return createError(connect.CodeInvalidArgument, "lost_writes[%d] has epoch=%d, expected one below %d",
				index, write.Epoch, report.NewEpoch)
		case write.Offset > volume.SizeBytes || write.Length > volume.SizeBytes-write.Offset:
			return createError(connect.CodeInvalidArgument, "lost_writes[%d] has offset=%d length=%d, beyond size_bytes=%d",
				index, write.Offset, write.Length, volume.SizeBytes)
		}
		previous = write.Sequence
	}
	return nil
}

// extendClientLoss returns stored, which may be nil, with as many new writes of request as the limits permit.
func (c *Coordinator) extendClientLoss(
	key clientLossKey, stored *wire.ClientLoss, request *epochvolv1.AddLostWritesRequest,
) (*wire.ClientLoss, error) {
	maxAddedCount := epochvolv1.MaxClientWriteCount
	for _, other := range c.clientLosses.entries[key].clients {
		maxAddedCount -= int(other.ListedCount)
	}
	loss, err := encodeClientLoss(stored, request, maxAddedCount)
	addedBytes := len(loss.GetEncodedWrites()) - len(stored.GetEncodedWrites())
	if c.clientLosses.sizeBytes+c.uploads.sizeBytes+addedBytes > maxClientLossBytes {
		return encodeClientLoss(stored, request, 0)
	}
	return loss, err
}

func (c *Coordinator) enqueueUpload(key clientLossKey, loss *wire.ClientLoss) {
	q := &c.uploads
	if q.losses == nil {
		q.losses = map[clientLossKey]*wire.ClientLoss{}
	}
	q.keys, q.losses[key] = append(q.keys, key), loss
	q.sizeBytes += len(loss.EncodedWrites)
	q.wakeup.NotifyWaiters()
}

// runUploads is the only writer of quorum.TableClientLosses.
func (c *Coordinator) runUploads(task *eventloop.Task) {
	for {
		if task.WaitUntil(&c.uploads.wakeup, clientLossSweepInterval, func() bool { return len(c.uploads.keys) > 0 }) {
			c.commitUploads(task)
			task.SleepFor(uploadInterval)
		} else {
			c.deleteUnneededLosses(task)
		}
	}
}

// commitUploads drops a list whose transaction fails, since its client repeats the call.
func (c *Coordinator) commitUploads(task *eventloop.Task) {
	q, batchBytes := &c.uploads, 0
	var transactions []quorum.Transaction
	for _, key := range q.keys {
		loss, quorumKey := q.losses[key], key.formatKey()
		// An earlier transaction with an unknown outcome may have stored this client's list meanwhile.
		clients := slices.DeleteFunc(slices.Clone(c.clientLosses.entries[key].clients), func(other *wire.ClientLoss) bool {
			return other.ClientId == loss.ClientId
		})
		if index := slices.IndexFunc(clients, isClientLossEmpty); index >= 0 && len(clients) >= maxReportingClientCount {
			clients = slices.Delete(clients, index, index+1)
		}
		transaction := createPut(quorumKey, c.keyRevisions[quorumKey], &wire.ClientLossRecord{Clients: append(clients, loss)})
		transactions = append(transactions, transaction)
		batchBytes += 2*len(quorumKey) + len(transaction.Changes[0].Value)
		if batchBytes >= maxUploadBatchBytes {
			break
		}
	}
	c.commitTransactions(task, transactions...)
	for _, key := range q.keys[:len(transactions)] {
		q.sizeBytes -= len(q.losses[key].EncodedWrites)
		delete(q.losses, key)
	}
	q.keys = q.keys[len(transactions):]
}

// deleteUnneededLosses deletes the lists of deleted volumes, and of reports that are complete or no longer kept.
func (c *Coordinator) deleteUnneededLosses(task *eventloop.Task) {
	var quorumKeys []string
	for key := range c.clientLosses.entries {
		if !c.isClientLossNeeded(key) {
			quorumKeys = append(quorumKeys, key.formatKey())
		}
	}
	slices.Sort(quorumKeys)
	var transactions []quorum.Transaction
	for _, quorumKey := range quorumKeys[:min(len(quorumKeys), maxSweepCount)] {
		transactions = append(transactions, createDelete(quorumKey, c.keyRevisions[quorumKey]))
	}
	c.commitTransactions(task, transactions...)
}

func (c *Coordinator) isClientLossNeeded(key clientLossKey) bool {
	g := c.groups[key.groupID]
	if g == nil || g.record.FindVolumeByID(key.volumeID) == nil {
		return false
	}
	report := g.record.FindReport(key.newEpoch)
	return report != nil && !c.isReportComplete(g, report)
}
