package quorum

import (
	"strconv"
	"strings"
)

// Table is a kind of key. Each value is one message of package wire.
type Table string

// The tables, with their keys and values.
const (
	TableCluster     Table = "cluster"      // "": ClusterRecord
	TableRegions     Table = "regions"      // region name: RegionRecord
	TableNodes       Table = "nodes"        // node name: NodeRecord
	TableFloors      Table = "floors"       // node name: FloorRecord
	TableGroups      Table = "groups"       // hexadecimal group ID: GroupRecord
	TableVolumeNames Table = "volume-names" // volume name: NameRecord
	TableGroupNames  Table = "group-names"  // consistency group name: NameRecord
	// TableRemovedNodes lets a node that is added again continue its incarnations, since its peers refuse lower ones.
	TableRemovedNodes Table = "removed-nodes" // node name: NameRecord, whose last_generation is the last incarnation
	// TableDeletedGroups holds tombstones, without which no node removes a group that has no record.
	TableDeletedGroups Table = "deleted-groups" // hexadecimal ID of the first group: DeletionRecord
	// TableClientLosses holds the lost writes that clients have added to open reports.
	TableClientLosses Table = "client-losses" // hexadecimal group ID/new epoch/volume ID: ClientLossRecord
	// TableRequests makes a retried or delayed administrative request take effect at most once.
	TableRequests Table = "requests" // digest of the request: RequestRecord
	TableTenants  Table = "tenants"  // tenant name: TenantRecord
	// The next two also have the key "evicted": EvictionRecord.
	TableEvents    Table = "events"    // a unique name: EventRecord
	TableIncidents Table = "incidents" // incident ID/old owner's name, or incident ID/: IncidentRecord
)

const schemaPrefix = "/epochvol/"

// GetKey returns the key of the entry called name.
func (t Table) GetKey(name string) string { return schemaPrefix + string(t) + "/" + name }

// GetGroupKey returns the key of a group's record.
func GetGroupKey(groupID uint64) string { return TableGroups.GetKey(strconv.FormatUint(groupID, 16)) }

// GetDeletionKey returns the key of the tombstones that begin with firstGroupID.
func GetDeletionKey(firstGroupID uint64) string {
	return TableDeletedGroups.GetKey(strconv.FormatUint(firstGroupID, 16))
}

// ParseKey is the inverse of Table.GetKey.
func ParseKey(key string) (table Table, name string) {
	tableName, name, _ := strings.Cut(strings.TrimPrefix(key, schemaPrefix), "/")
	return Table(tableName), name
}
