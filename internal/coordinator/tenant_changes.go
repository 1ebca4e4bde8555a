package coordinator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/wire"
)

// Before format version 3, only its administration event records a change of a group's tenant.

// tenantChangeMargin covers the time from such an event until the former tenant is fenced, and the
// difference between two controllers' wall clocks.
const tenantChangeMargin = time.Hour

// tenantChangeIndex summarizes the events since the last snapshot of the quorum, and those in it.
type tenantChangeIndex struct {
	// changeTimes has the Unix nanoseconds of the last update with a tenant, by volume name, group name or group ID.
	changeTimes map[string]int64
	// startUnixNanoseconds is the time of the first event, or 0.
	startUnixNanoseconds int64
	isTruncated          bool
}

func (i *tenantChangeIndex) addEvent(stored *wire.StoredEvent) error {
	if i.startUnixNanoseconds != 0 && stored.Volume != "" && i.changeTimes[stored.Volume] == 0 {
		return nil
	}
	event := &epochvolv1.Event{}
	if err := proto.Unmarshal(stored.Encoded, event); err != nil {
		return fmt.Errorf("decode a stored event: %w", err)
	}
	eventTime := event.Time.AsTime().UnixNano()
	i.startUnixNanoseconds = cmp.Or(i.startUnixNanoseconds, eventTime)
	switch {
	case event.Type == epochvolv1.EventDeletion:
		// The update of a whole group may have named this volume.
		groupID, _, _ := strings.Cut(event.VolumeId, "-")
		i.addChange(groupID, i.changeTimes[event.Volume])
	case event.Method == "UpdateVolume" && event.Error == "":
		request := &epochvolv1.UpdateVolumeRequest{}
		if json.Unmarshal([]byte(event.Request), request) != nil {
			i.startUnixNanoseconds, i.isTruncated = eventTime, true // A truncated request can name any group.
		} else if request.Tenant != nil {
			name := strings.TrimPrefix(request.Name, epochvolv1.VolumeTargetPrefix)
			i.addChange(strings.TrimPrefix(name, epochvolv1.GroupTargetPrefix), eventTime)
		}
	}
	return nil
}

func (i *tenantChangeIndex) addChange(key string, unixNanoseconds int64) {
	i.changeTimes[key] = max(i.changeTimes[key], unixNanoseconds)
}

// mayHaveChangedTenant is false if the events prove that the group has had one tenant since
// sinceUnixNanoseconds. 0 means since its creation.
func (c *Coordinator) mayHaveChangedTenant(record *wire.GroupRecord, sinceUnixNanoseconds int64) bool {
	index, startTime := &c.tenantChanges, max(sinceUnixNanoseconds-int64(tenantChangeMargin), 0)
	lacksEvents := index.isTruncated || c.cluster.GetQuorumGeneration() > 0
	if lacksEvents && (index.startUnixNanoseconds == 0 || index.startUnixNanoseconds > startTime) {
		return true
	}
	keys := []string{fmt.Sprintf("%016x", record.Id), record.Name}
	for _, volume := range record.Volumes {
		keys = append(keys, volume.Name)
	}
	return slices.ContainsFunc(keys, func(key string) bool { return index.changeTimes[key] > startTime })
}
