package backup

import (
	"fmt"
	"regexp"
	"slices"
	"time"
)

// A manifest's content is two JSON values: a Summary, and the array of the segments that have layers.
// A reader ignores unknown fields, and refuses another format_version.

const (
	formatVersion  = 1
	maxVolumeBytes = 64 << 40
)

// Summary is what a backup records about its group.
type Summary struct {
	FormatVersion int    `json:"format_version"`
	ID            string `json:"id"`
	// CreateTime is that of the snapshot, on the controller's clock.
	CreateTime time.Time `json:"create_time"`
	ClusterID  string    `json:"cluster_id"`
	// Group is empty for a volume without a consistency group.
	Group  string `json:"group"`
	Tenant string `json:"tenant"`
	// TenantSettings is nil unless the tenant was created.
	TenantSettings *TenantSettings `json:"tenant_settings,omitempty"`
	// Sequence is that of the snapshot in the group's write order.
	Sequence     uint64   `json:"sequence"`
	HomeRegion   string   `json:"home_region"`
	LocalCopies  uint32   `json:"local_copies"`
	RemoteCopies uint32   `json:"remote_copies"`
	Volumes      []Volume `json:"volumes"`
	// ParentID is the backup whose layers this one reuses, or empty. A restore does not need it.
	ParentID    string `json:"parent_id"`
	IsEncrypted bool   `json:"is_encrypted"`
	// StoredBytes is the size of all its layers, and AddedBytes that of the layers that it has added.
	StoredBytes int64 `json:"stored_bytes"`
	AddedBytes  int64 `json:"added_bytes"`
}

// TenantSettings are a tenant's quota and default limits. 0 means no limit.
type TenantSettings struct {
	QuotaBytes        uint64 `json:"quota_bytes"`
	MaxIOPS           uint64 `json:"max_iops"`
	MaxBandwidthBytes uint64 `json:"max_bandwidth_bytes"`
}

// Volume is one volume of a backup.
type Volume struct {
	ID        string `json:"id"`
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
	Mode      string `json:"mode"`
	// A limit is nil if it follows the tenant's default.
	MaxIOPS           *uint64 `json:"max_iops,omitempty"`
	MaxBandwidthBytes *uint64 `json:"max_bandwidth_bytes,omitempty"`
	SegmentBytes      int64   `json:"segment_bytes"`
}

func (v *Volume) countSegments() int64 { return (v.SizeBytes + v.SegmentBytes - 1) / v.SegmentBytes }

// getSegmentRange returns the first offset of a segment, and the one after its last.
func (v *Volume) getSegmentRange(index int64) (startOffset, endOffset int64) {
	return index * v.SegmentBytes, min((index+1)*v.SegmentBytes, v.SizeBytes)
}

// countSegmentBlocks includes a final block that extends past the volume's end.
func (v *Volume) countSegmentBlocks(index int64) int64 {
	startOffset, endOffset := v.getSegmentRange(index)
	return (endOffset - startOffset + blockBytes - 1) / blockBytes
}

type segmentKey struct {
	VolumeID string `json:"volume_id"`
	Index    int64  `json:"index"`
}

type segment struct {
	segmentKey
	// Layers is ordered from the oldest to the newest.
	Layers []layer `json:"layers"`
}

type layer struct {
	// Name is relative to the chain's directory of layers.
	Name string `json:"name"`
	// SizeBytes and SHA256 describe the stored object.
	SizeBytes int64  `json:"size_bytes"`
	SHA256    string `json:"sha256"`
	// TableCRC32C lets a reader trust the extents before it has read the data.
	TableCRC32C    uint32 `json:"table_crc32c"`
	DataBlockCount int64  `json:"data_block_count"`
	// MergeCount is 1 more than that of the layers which this one has replaced, or 0 for none.
	MergeCount int `json:"merge_count,omitempty"`
}

type manifest struct {
	Summary
	segments []segment
}

// pendingRecord is the content of ID.pending, as one JSON value.
type pendingRecord struct {
	ParentID   string   `json:"parent_id"`
	LayerNames []string `json:"layer_names"`
}

// receipt is the content of NAME.receipt, as one JSON value.
type receipt struct {
	SegmentBytes int64   `json:"segment_bytes"`
	Segment      segment `json:"segment"`
}

const idExpression = `[0-9]{8}T[0-9]{6}Z-[0-9a-f]{16}`

var (
	idPattern        = regexp.MustCompile(`^` + idExpression + `$`)
	layerNamePattern = regexp.MustCompile(`^` + idExpression + `/[0-9A-Za-z-]+$`)
)

func formatBackupID(createTime time.Time, snapshotID uint64) string {
	return fmt.Sprintf("%s-%016x", createTime.UTC().Format("20060102T150405Z"), snapshotID)
}

// findVolume returns nil if there is none with id.
func (s *Summary) findVolume(id string) *Volume {
	if index := slices.IndexFunc(s.Volumes, func(volume Volume) bool { return volume.ID == id }); index >= 0 {
		return &s.Volumes[index]
	}
	return nil
}

// ListVolumeNames returns the names that the volumes had.
func (s *Summary) ListVolumeNames() (names []string) {
	for _, volume := range s.Volumes {
		names = append(names, volume.Name)
	}
	return names
}

func (s *Summary) validateSummary(expectedID string) error {
	if s.ID != expectedID || len(s.Volumes) == 0 {
		return fmt.Errorf("it describes the backup %.40q with %d volumes", s.ID, len(s.Volumes))
	}
	for _, volume := range s.Volumes {
		isSizeValid := volume.SizeBytes > 0 && volume.SizeBytes <= maxVolumeBytes
		isSegmentValid := volume.SegmentBytes > 0 && volume.SegmentBytes <= maxSegmentBytes &&
			volume.SegmentBytes%blockBytes == 0
		if !isSizeValid || !isSegmentValid {
			return fmt.Errorf("a volume has size_bytes=%d and segment_bytes=%d", volume.SizeBytes, volume.SegmentBytes)
		}
	}
	return nil
}

func (m *manifest) validateSegments() error {
	for _, s := range m.segments {
		if volume := m.findVolume(s.VolumeID); volume == nil || s.Index < 0 || s.Index >= volume.countSegments() {
			return fmt.Errorf("volume %.40q has no segment %d", s.VolumeID, s.Index)
		}
		for _, l := range s.Layers {
			if !layerNamePattern.MatchString(l.Name) {
				return fmt.Errorf("a layer has the invalid name %.100q", l.Name)
			}
		}
	}
	return nil
}

func listLayerNames(segments []segment) (names []string) {
	for _, s := range segments {
		for _, l := range s.Layers {
			names = append(names, l.Name)
		}
	}
	return names
}

func sumLayerBytes(segments ...segment) (sizeBytes int64) {
	for _, s := range segments {
		for _, l := range s.Layers {
			sizeBytes += l.SizeBytes
		}
	}
	return sizeBytes
}
