package quorum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/atomicfile"
	"github.com/epochvol/epochvol/internal/wire"
)

// dataDirectory is a controller's data directory:
//
//	member/           etcd's write-ahead log and database, and the crashes of unfinished starts
//	member.replaced/  the previous member/, kept when the member was last replaced
//	observations      crc32(4, little-endian, IEEE) followed by a wire.ObservationFile
type dataDirectory struct {
	path, clusterID, name string
}

func (d dataDirectory) getObservationPath() string { return filepath.Join(d.path, "observations") }

func (d dataDirectory) hasLog() bool { return wal.Exist(datadir.ToWALDir(d.path)) }

// loadObservations creates the directory if necessary, and refuses one of another controller.
func (d dataDirectory) loadObservations() (*wire.ObservationFile, error) {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	path := d.getObservationPath()
	file := &wire.ObservationFile{ObservedIndexes: map[uint64]uint64{}}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, d.writeObservations(nil, nil)
	} else if err != nil {
		return nil, err
	}
	if len(content) < crc32.Size || binary.LittleEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]) {
		return nil, fmt.Errorf("read %s: checksum mismatch; once `epochvol quorum status` shows that the other controllers "+
			"have a leader, move the directory away, and this controller rejoins them", path)
	}
	if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(content[crc32.Size:], file); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if file.FormatVersion != memberFormatVersion {
		return nil, fmt.Errorf("read %s: format version is %d, expected %d", path, file.FormatVersion, memberFormatVersion)
	}
	if file.ClusterId != d.clusterID || file.Name != d.name {
		return nil, fmt.Errorf("directory %s belongs to controller %s of cluster %s, expected controller %s of cluster %s",
			d.path, file.Name, file.ClusterId, d.name, d.clusterID)
	}
	return file, nil
}

func (d dataDirectory) writeObservations(observedIndexes map[uint64]uint64, controllers []*wire.ControllerAddress) error {
	payload, err := proto.Marshal(&wire.ObservationFile{
		FormatVersion: memberFormatVersion, ClusterId: d.clusterID, Name: d.name, ObservedIndexes: observedIndexes, Controllers: controllers,
	})
	if err != nil {
		return fmt.Errorf("encode observations: %w", err)
	}
	content := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(payload)), payload...)
	return atomicfile.WriteFile(d.getObservationPath(), content, 0o600)
}

// readLogPosition returns the end of the write-ahead log, or nil if there is no log.
// It fails if the log or the database is damaged. The etcd server must be stopped.
func (d dataDirectory) readLogPosition() (*wire.LogPosition, error) {
	if !d.hasLog() {
		return nil, nil
	}
	walDirectory := datadir.ToWALDir(d.path)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDirectory)
	if err != nil {
		return nil, fmt.Errorf("list snapshots in %s: %w", walDirectory, err)
	}
	if len(snapshots) == 0 {
		return nil, fmt.Errorf("log in %s has no snapshot record", walDirectory)
	}
	snapshot := snapshots[len(snapshots)-1]
	reader, err := wal.OpenForRead(zap.NewNop(), walDirectory, snapshot)
	if err != nil {
		return nil, fmt.Errorf("open log in %s: %w", walDirectory, err)
	}
	defer reader.Close()
	encodedMetadata, _, entries, err := reader.ReadAll()
	if err != nil {
		return nil, fmt.Errorf("read log in %s: %w", walDirectory, err)
	}
	var metadata etcdserverpb.Metadata
	if err := proto.Unmarshal(encodedMetadata, &metadata); err != nil {
		return nil, fmt.Errorf("decode metadata of log in %s: %w", walDirectory, err)
	}
	position := &wire.LogPosition{
		RaftClusterId: metadata.GetClusterID(), MemberId: metadata.GetNodeID(),
		LastTerm: snapshot.GetTerm(), LastIndex: snapshot.GetIndex(),
	}
	database, err := d.checkDatabase(snapshot.GetIndex())
	if err != nil {
		return nil, err
	}
	position.VoterCount, position.VoterNames = uint32(len(database.voterNames)), database.voterNames
	if len(entries) > 0 {
		position.LastTerm, position.LastIndex = entries[len(entries)-1].GetTerm(), entries[len(entries)-1].GetIndex()
	}
	return position, nil
}

func (d dataDirectory) removeMember() error { return os.RemoveAll(datadir.ToMemberDir(d.path)) }

// archiveMember renames member/ to member.replaced/, so that etcd starts with no state.
func (d dataDirectory) archiveMember() error {
	memberDirectory := datadir.ToMemberDir(d.path)
	if !d.hasLog() {
		return d.removeMember()
	}
	if err := os.RemoveAll(memberDirectory + ".replaced"); err != nil {
		return err
	}
	return os.Rename(memberDirectory, memberDirectory+".replaced")
}
