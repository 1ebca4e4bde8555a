package coordinator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/eventlog"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// maxEventTextBytes bounds the request and the error of an administration event.
const maxEventTextBytes = 4 << 10

// GetEventLog returns the log, and the ID of the quorum to which its cursors refer.
func (c *Coordinator) GetEventLog() (log *eventlog.Log, quorumID uint64, err error) {
	return c.eventLog, c.cluster.GetQuorumId(), c.checkReady()
}

// SetCaller names the sender of request for its administration event, until the result is called.
func (c *Coordinator) SetCaller(request any, caller string) (clearCaller func()) {
	c.callers[request] = caller
	return func() { delete(c.callers, request) }
}

func (c *Coordinator) encodeEvent(event *epochvolv1.Event) *wire.StoredEvent {
	event.Time = wire.ConvertTime(c.getUnixNanoseconds())
	return &wire.StoredEvent{Encoded: wire.MarshalMessage(event), Volume: event.Volume, Tenant: event.Tenant}
}

func (c *Coordinator) encodeVolumeEvent(
	record *wire.GroupRecord, volume *wire.VolumeRecord, event *epochvolv1.Event,
) *wire.StoredEvent {
	event.Volume, event.VolumeId, event.Tenant = volume.Name, formatVolumeID(record, volume), record.Tenant
	return c.encodeEvent(event)
}

// addEvents returns a transaction that commits events together with the changes of transaction.
func (c *Coordinator) addEvents(
	transaction quorum.Transaction, events ...*wire.StoredEvent,
) quorum.Transaction {
	if len(events) == 0 {
		return transaction
	}
	c.eventRecordCount++
	transaction.Changes = append(transaction.Changes, quorum.Change{
		Key:   quorum.TableEvents.GetKey(fmt.Sprintf("%x-%08x", c.termID, c.eventRecordCount)),
		Value: wire.MarshalMessage(&wire.EventRecord{Events: events}),
	})
	return transaction
}

// encodeEpochEvents returns one event for each volume of next, the record that r commits.
func (c *Coordinator) encodeEpochEvents(r *recovery, next *wire.GroupRecord) (events []*wire.StoredEvent) {
	report, eventType, reason := r.report, epochvolv1.EventFailover, r.report.Reason
	switch {
	case !recoveryCause(reason).isPlanned():
	case next.Owner.Node == report.OldOwner.Node:
		eventType, reason = epochvolv1.EventRestart, ""
	default:
		eventType, reason = epochvolv1.EventMove, cmp.Or(string(r.purpose), reason)
	}
	for _, volume := range next.Volumes {
		events = append(events, c.encodeVolumeEvent(next, volume, &epochvolv1.Event{
			Type: eventType, Reason: reason, IncidentId: report.IncidentId,
			Region: next.Owner.Region, Node: next.Owner.Node,
			OldRegion: report.OldOwner.Region, OldNode: report.OldOwner.Node,
			Uri:   c.formatURI(next.Owner.Node, volume.GetExportName()),
			Epoch: next.Epoch, Generation: volume.Generation,
			LastSurvivingSequence: report.Fork, IsLossPossible: report.IsLossPossible,
		}))
	}
	return append(events, c.encodeLateReportEvents(r.record, next)...)
}

// createOutcomePut returns the transaction that stores the outcome of request, and its administration event.
func (c *Coordinator) createOutcomePut(
	request identifiedRequest, outcome *wire.RequestRecord,
) quorum.Transaction {
	return c.addEvents(createPut(getRequestKey(request), 0, outcome), c.encodeEvent(&epochvolv1.Event{
		Type: epochvolv1.EventAdministration, Caller: c.callers[request],
		Method:  strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request"),
		Request: FormatRequest(request), Error: truncateText(outcome.ErrorMessage),
	}))
}

// FormatRequest returns the start of request as JSON.
func FormatRequest(request proto.Message) string {
	encoded, _ := json.Marshal(request) // It fails only for a float that is not finite, which no request has.
	return truncateText(string(encoded))
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxEventTextBytes)], "")
}
