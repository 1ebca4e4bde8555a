package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

const (
	testGroupPath    = "cluster/00000000000000aa"
	testVolumeID     = "00000000000000aa-1"
	testSegmentBytes = 64 * blockBytes
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// memoryStore calls intercept, unless it is nil, before each operation. An error fails the operation.
type memoryStore struct {
	intercept  func(operation, name string) error
	modifyTime time.Time

	mutex   sync.Mutex
	objects map[string][]byte
}

func newMemoryStore() *memoryStore {
	return &memoryStore{objects: map[string][]byte{}, modifyTime: time.Now()}
}

func (s *memoryStore) GetLocation() string { return "memory" }

func (s *memoryStore) runOperation(operation, name string, run func() error) error {
	if s.intercept != nil {
		if err := s.intercept(operation, name); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return run()
}

func (s *memoryStore) listNames(directory string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(name string) bool {
		return !strings.HasPrefix(name, directory)
	})
}

func (s *memoryStore) VisitObjects(_ context.Context, directory string, visit func(objectstore.Object)) error {
	return s.runOperation("list", directory, func() error {
		for name, data := range s.objects {
			if strings.HasPrefix(name, directory) {
				visit(objectstore.Object{Name: name, SizeBytes: int64(len(data)), ModifyTime: s.modifyTime})
			}
		}
		return nil
	})
}

func (s *memoryStore) OpenObject(_ context.Context, object objectstore.Object) (body io.ReadCloser, err error) {
	err = s.runOperation("read", object.Name, func() error {
		if s.objects[object.Name] == nil {
			return objectstore.ErrNotFound
		}
		body = io.NopCloser(bytes.NewReader(s.objects[object.Name]))
		return nil
	})
	return body, err
}

func (s *memoryStore) PutObject(_ context.Context, name string, data []byte) error {
	return s.runOperation("write", name, func() error {
		if s.objects[name] != nil {
			return objectstore.ErrExists
		}
		s.objects[name] = bytes.Clone(data)
		return nil
	})
}

func (s *memoryStore) UploadObject(ctx context.Context, name string, content io.Reader) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return s.PutObject(ctx, name, data)
}

func (s *memoryStore) DeleteObject(_ context.Context, object objectstore.Object) error {
	return s.runOperation("delete", object.Name, func() error {
		delete(s.objects, object.Name)
		return nil
	})
}

// memoryVolume is a volume whose changes are relative to its last backup.
type memoryVolume struct {
	content                []byte
	isAllocated, isChanged map[int64]bool
	segmentBytes           int64
	random                 *rand.ChaCha8
	readError              error
	backupCount            uint64
	lastID                 string
}

func newMemoryVolume(sizeBytes int64) *memoryVolume {
	return &memoryVolume{
		content: make([]byte, sizeBytes), isAllocated: map[int64]bool{}, isChanged: map[int64]bool{},
		segmentBytes: testSegmentBytes, random: rand.NewChaCha8([32]byte{}),
	}
}

func newFilledVolume(sizeBytes int64) *memoryVolume {
	v := newMemoryVolume(sizeBytes)
	v.writeBlocks(0, v.countBlocks())
	return v
}

func (v *memoryVolume) countBlocks() int64 {
	return (int64(len(v.content)) + blockBytes - 1) / blockBytes
}

func (v *memoryVolume) changeBlocks(start, count int64, isAllocated bool) []byte {
	for block := start; block < min(start+count, v.countBlocks()); block++ {
		v.isAllocated[block], v.isChanged[block] = isAllocated, true
	}
	return v.content[start*blockBytes : min((start+count)*blockBytes, int64(len(v.content)))]
}

func (v *memoryVolume) writeBlocks(start, count int64) {
	_, _ = v.random.Read(v.changeBlocks(start, count, true))
}

func (v *memoryVolume) trimBlocks(start, count int64) { clear(v.changeBlocks(start, count, false)) }

// growVolume marks the whole added range as changed, as the cluster does.
func (v *memoryVolume) growVolume(addedBytes int64) {
	start := int64(len(v.content)) / blockBytes
	v.content = append(v.content, make([]byte, addedBytes)...)
	for block := start; block < v.countBlocks(); block++ {
		v.isChanged[block] = true
	}
}

func (v *memoryVolume) visitRanges(
	_ context.Context, isChanges bool, startOffset, endOffset int64, visit func(int64, int64),
) error {
	for offset := startOffset; offset < endOffset; offset += blockBytes {
		if isChanges && v.isChanged[offset/blockBytes] || !isChanges && v.isAllocated[offset/blockBytes] {
			visit(offset, min(blockBytes, endOffset-offset))
		}
	}
	return nil
}

func (v *memoryVolume) readRange(_ context.Context, data []byte, offset int64) error {
	copy(data, v.content[offset:][:len(data)])
	return v.readError
}

func (v *memoryVolume) getNextID() string {
	return formatBackupID(v.getNextTime(), v.backupCount+1)
}

func (v *memoryVolume) getNextTime() time.Time { return time.Unix(1e9+int64(v.backupCount), 0).UTC() }

// describeNextBackup sets every field that comes from the cluster. The fixture has these values.
func (v *memoryVolume) describeNextBackup() Summary {
	return Summary{
		ID: v.getNextID(), CreateTime: v.getNextTime(), ClusterID: "cluster", Group: "shop", Sequence: 7,
		Tenant: "acme", TenantSettings: &TenantSettings{QuotaBytes: 1, MaxIOPS: 2, MaxBandwidthBytes: 3},
		HomeRegion: "east", LocalCopies: 1, RemoteCopies: 2,
		Volumes: []Volume{{
			ID: testVolumeID, Name: "db", SizeBytes: int64(len(v.content)), Mode: "sync",
			MaxIOPS: new(uint64(4)), MaxBandwidthBytes: new(uint64(0)), SegmentBytes: v.segmentBytes,
		}},
	}
}

// tryBackup backs the present content up. After a failure, another call has the same ID.
func (v *memoryVolume) tryBackup(ctx context.Context, target *Target) error {
	u := &upload{
		chain: target.createChain(testGroupPath, target.getEncryptionKey()), reportNotice: target.ReportNotice,
		readers: map[string]volumeReader{testVolumeID: v}, checkSource: func(context.Context) error { return nil },
		summary: v.describeNextBackup(),
	}
	records, err := u.listRecords(ctx)
	var parent *manifest
	if r := records.findRecord(v.lastID, kindManifest); r != nil {
		parent, err = u.readManifest(ctx, *r)
	}
	if err == nil {
		err = u.storeSnapshot(ctx, parent)
	}
	if err == nil {
		v.lastID, v.backupCount = u.summary.ID, v.backupCount+1
		clear(v.isChanged)
	}
	return err
}

func (v *memoryVolume) createBackup(t *testing.T, target *Target) string {
	t.Helper()
	requireSuccess(t, v.tryBackup(t.Context(), target))
	return v.lastID
}

func createTarget(t *testing.T, store objectstore.Store, keyFile string) *Target {
	t.Helper()
	target, err := OpenTarget(store, keyFile)
	requireSuccess(t, err)
	return target
}

// memoryImage fails each write after the first maxWriteCount, unless that is 0.
type memoryImage struct {
	mutex                     sync.Mutex
	content                   []byte
	writeCount, maxWriteCount int
}

func (m *memoryImage) ReadAt(data []byte, offset int64) (int, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return copy(data, m.content[offset:][:len(data)]), nil
}

func (m *memoryImage) WriteAt(data []byte, offset int64) (int, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writeCount++; m.maxWriteCount > 0 && m.writeCount > m.maxWriteCount {
		return 0, io.ErrClosedPipe
	}
	return copy(m.content[offset:][:len(data)], data), nil
}

func (m *memoryImage) orderWrites() error { return nil }

func (m *memoryImage) extractBackup(ctx context.Context, target *Target, id string) error {
	b, err := target.openBackup(ctx, id)
	if err != nil {
		return err
	}
	if sizeBytes := b.Volumes[0].SizeBytes; sizeBytes != int64(len(m.content)) {
		return fmt.Errorf("the volume has %d bytes, expected %d", sizeBytes, len(m.content))
	}
	return b.extractVolume(ctx, &b.Volumes[0], m)
}

func requireContent(t *testing.T, target *Target, id string, expected []byte) {
	t.Helper()
	restored := &memoryImage{content: make([]byte, len(expected))}
	requireSuccess(t, restored.extractBackup(t.Context(), target, id))
	if !bytes.Equal(restored.content, expected) {
		t.Fatalf("backup %s differs from its snapshot", id)
	}
}
