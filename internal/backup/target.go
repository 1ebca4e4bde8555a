package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

// metadataRequestCount bounds the concurrent requests for small objects.
const metadataRequestCount = 16

// ErrNotFound means that a backup, or an object that it needs, does not exist.
var ErrNotFound = objectstore.ErrNotFound

// Target is the backups at one URL. It runs one operation at a time.
type Target struct {
	// Progress describes the running operation.
	Progress Progress
	// ReportNotice receives what the user should know and is no failure. It must not be nil.
	ReportNotice func(format string, arguments ...any)

	store objectstore.Store
	// keys decrypt. The first one also encrypts.
	keys []*key
}

// Progress may be read during an operation.
type Progress struct {
	// CompletedBytes rises to TotalBytes. They count the volumes' size in a backup, and otherwise layers.
	CompletedBytes, TotalBytes atomic.Int64
	// TransferredBytes counts the volumes' data that was read or written.
	TransferredBytes atomic.Int64
	// UploadedBytes counts the objects that were written.
	UploadedBytes atomic.Int64
}

func (p *Progress) startPhase(totalBytes int64) {
	p.CompletedBytes.Store(0)
	p.TotalBytes.Store(totalBytes)
}

// OpenTarget does not access store. keyFile may be empty.
func OpenTarget(store objectstore.Store, keyFile string) (t *Target, err error) {
	t = &Target{store: store, ReportNotice: func(string, ...any) {}}
	if keyFile != "" {
		t.keys, err = loadKeys(keyFile)
	}
	return t, err
}

// getEncryptionKey returns nil if new backups are not encrypted.
func (t *Target) getEncryptionKey() *key {
	if len(t.keys) == 0 {
		return nil
	}
	return t.keys[0]
}

type recordKind string

const (
	kindPending  recordKind = "pending"
	kindManifest recordKind = "manifest"
	kindDeleting recordKind = "deleting"
)

// record is one object below records/.
type record struct {
	object objectstore.Object
	// groupPath is CLUSTER_ID/GROUP_ID.
	groupPath, keyID, backupID string
	kind                       recordKind
}

type recordList []record

var recordNamePattern = regexp.MustCompile(
	`^records/([^/]+/[0-9a-f]{16})/([0-9a-z]+)/(` + idExpression + `)\.(pending|manifest|deleting)$`)

// listRecords returns the records below records/directory, which is empty or ends with "/".
func listRecords(ctx context.Context, store objectstore.Store, directory string) (records recordList, _ error) {
	err := store.VisitObjects(ctx, "records/"+directory, func(object objectstore.Object) {
		if match := recordNamePattern.FindStringSubmatch(object.Name); match != nil {
			records = append(records, record{object, match[1], match[2], match[3], recordKind(match[4])})
		}
	})
	return records, err
}

// findRecord returns nil if there is none.
func (l recordList) findRecord(backupID string, kind recordKind) *record {
	index := slices.IndexFunc(l, func(r record) bool { return r.backupID == backupID && r.kind == kind })
	if index < 0 {
		return nil
	}
	return &l[index]
}

// openChain returns the chain of r, or ErrWrongKey.
func (t *Target) openChain(r record) (*chain, error) {
	if r.keyID == plainKeyID {
		return t.createChain(r.groupPath, nil), nil
	}
	if index := slices.IndexFunc(t.keys, func(k *key) bool { return k.id == r.keyID }); index >= 0 {
		return t.createChain(r.groupPath, t.keys[index]), nil
	}
	if len(t.keys) == 0 {
		return nil, fmt.Errorf("%w: backup %s is encrypted: pass --key-file", ErrWrongKey, r.backupID)
	}
	return nil, fmt.Errorf("%w: backup %s is encrypted with a key that the key file does not contain",
		ErrWrongKey, r.backupID)
}

func (t *Target) createChain(groupPath string, k *key) *chain {
	return &chain{store: t.store, progress: &t.Progress, key: k, path: groupPath + "/" + k.getID() + "/"}
}

// findBackup returns the records of the backup id, at least one, and their chain.
func (t *Target) findBackup(ctx context.Context, id string) (recordList, *chain, error) {
	if !idPattern.MatchString(id) {
		return nil, nil, fmt.Errorf("backup %q: %w; `epochvol backup list` prints the IDs", id, ErrNotFound)
	}
	records, err := listRecords(ctx, t.store, "")
	if err != nil {
		return nil, nil, err
	}
	records = slices.DeleteFunc(records, func(r record) bool { return r.backupID != id })
	if len(records) == 0 {
		return nil, nil, fmt.Errorf("backup %s: %w in %s", id, ErrNotFound, t.store.GetLocation())
	}
	c, err := t.openChain(*cmp.Or(records.findRecord(id, kindManifest), &records[0]))
	return records, c, err
}

// ListBackups returns the readable backups, oldest first. It can also return an error for others.
func (t *Target) ListBackups(ctx context.Context) ([]Summary, error) {
	records, err := listRecords(ctx, t.store, "")
	if err != nil {
		return nil, err
	}
	t.reportUnfinishedBackups(records)
	records = slices.DeleteFunc(records, func(r record) bool { return r.kind != kindManifest })
	results, failures := make([]*Summary, len(records)), make([]error, len(records))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(metadataRequestCount)
	for index, r := range records {
		reads.Go(func() error {
			c, err := t.openChain(r)
			if err == nil {
				results[index], err = c.readSummary(ctx, r)
			}
			if errors.Is(err, ErrWrongKey) || errors.Is(err, ErrCorrupt) || errors.Is(err, errLaterFormat) {
				failures[index] = err
			} else if !errors.Is(err, ErrNotFound) { // It may have been deleted since the listing.
				return err
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	summaries := []Summary{}
	for _, summary := range results {
		if summary != nil {
			summaries = append(summaries, *summary)
		}
	}
	slices.SortFunc(summaries, func(a, b Summary) int {
		return cmp.Or(a.CreateTime.Compare(b.CreateTime), strings.Compare(a.ID, b.ID))
	})
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		return summaries, fmt.Errorf("%d of %d backups are unreadable: %w", len(failures), len(records), failures[0])
	}
	return summaries, nil
}

func (t *Target) reportUnfinishedBackups(records recordList) {
	isComplete := map[string]bool{}
	for _, r := range records {
		isComplete[r.backupID] = isComplete[r.backupID] || r.kind == kindManifest
	}
	for _, r := range records {
		if r.kind == kindDeleting {
			t.ReportNotice("The deletion of %s is unfinished: repeat `epochvol backup delete` to free its space.",
				r.backupID)
		} else if !isComplete[r.backupID] {
			t.ReportNotice("Backup %s is running or was interrupted.", r.backupID)
		}
	}
}
