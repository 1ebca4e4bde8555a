package quorum

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

const databaseLockTimeout = 10 * time.Second

// databaseSummary describes a stopped member's database, which may lag behind its log.
type databaseSummary struct {
	appliedIndex uint64
	voterNames   []string
	digest       revisionDigest
	storedDigest []byte
	// recordFormatVersion is that of the cluster's record, or 0.
	recordFormatVersion uint32
}

// checkDatabase returns an error unless etcd can start from the database and a log that begins
// after snapshotIndex. etcd itself panics on a damaged one, partly in goroutines of its own.
func (d dataDirectory) checkDatabase(snapshotIndex uint64) (databaseSummary, error) {
	path := datadir.ToBackendFileName(d.path)
	summary, err := scanDatabase(path)
	if err == nil && summary.appliedIndex < snapshotIndex {
		// etcd then installs the snapshot that it had received before it stopped.
		path = filepath.Join(datadir.ToSnapDir(d.path), fmt.Sprintf("%016x.snap.db", snapshotIndex))
		summary, err = scanDatabase(path)
	}
	if err != nil {
		return databaseSummary{}, fmt.Errorf("read database %s: %w", path, err)
	}
	if summary.appliedIndex < snapshotIndex {
		return databaseSummary{}, fmt.Errorf("the database in %s ends before the log's snapshot at index %d", d.path, snapshotIndex)
	}
	return summary, nil
}

// scanDatabase reads every entry of the file at path. Like etcd, it takes an absent or empty file for a new database.
func scanDatabase(path string) (summary databaseSummary, err error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return summary, nil
	}
	// bbolt panics on a damaged page, and its memory map faults beyond the end of a truncated file.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errCorruptDatabase, cause)
		}
	}()
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: databaseLockTimeout})
	if err != nil {
		return summary, err
	}
	defer database.Close()
	file, err := os.Open(path)
	if err != nil {
		return summary, err
	}
	defer file.Close()
	err = database.View(func(transaction *bbolt.Tx) error {
		pageBytes := int64(database.Info().PageSize)
		pages := pageChecker{file: file, pageBytes: pageBytes, isUsed: make([]bool, transaction.Size()/pageBytes)}
		if err := pages.checkTree(uint64(transaction.Cursor().Bucket().Root())); err != nil {
			return err
		}
		if err := transaction.ForEach(summary.scanBucket); err != nil {
			return err
		}
		return summary.digest.checkAgainstStored(decodeStoredDigest(summary.storedDigest, summary.appliedIndex))
	})
	return summary, err
}

func (s *databaseSummary) scanBucket(name []byte, bucket *bbolt.Bucket) error {
	var previousKey []byte
	cursor := bucket.Cursor()
	return bucket.ForEach(func(key, value []byte) error {
		// A search also reads the keys of the branch pages.
		if foundKey, _ := cursor.Seek(key); bytes.Compare(key, previousKey) <= 0 || !bytes.Equal(foundKey, key) {
			return fmt.Errorf("%w: the keys of bucket %q are out of order", errCorruptDatabase, name)
		}
		previousKey = key
		return s.decodeEntry(name, key, value)
	})
}

func (s *databaseSummary) decodeEntry(bucketName, key, value []byte) error {
	switch {
	case bytes.Equal(bucketName, schema.Key.Name()):
		s.recordFormatVersion = max(s.recordFormatVersion, decodeEntryFormatVersion(value))
		return s.digest.addEntry(key, value)
	case bytes.Equal(bucketName, schema.Meta.Name()) && bytes.Equal(key, storedDigestKey):
		s.storedDigest = bytes.Clone(value)
	case bytes.Equal(bucketName, schema.Meta.Name()) && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		s.appliedIndex = binary.BigEndian.Uint64(value)
	case bytes.Equal(bucketName, schema.Members.Name()):
		var member membership.Member
		if err := json.Unmarshal(value, &member); err != nil {
			return fmt.Errorf("decode member %q: %w", key, err)
		}
		if !member.IsLearner {
			s.voterNames = append(s.voterNames, member.Name)
		}
	}
	return nil
}
