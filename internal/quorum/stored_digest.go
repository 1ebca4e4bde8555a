package quorum

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// A disk that loses a write can leave valid pages that lack a revision. Each commit of the database therefore
// stores a digest of the records' latest revisions in etcd's meta bucket. Compaction does not change it.
//
// Layout, big-endian: appliedIndex(8) sum(8) lastRevision. An earlier release advances the database's
// applied index without updating the digest, so a digest of another index is no evidence.
const storedDigestHeaderBytes = 16

var (
	storedDigestKey = []byte("epochvolRevisionDigest")
	digestTable     = crc64.MakeTable(crc64.ECMA)
	// revisionUpperBound sorts after every key of etcd's key bucket.
	revisionUpperBound = []byte{0xff}
)

// revisionDigest covers the entries of etcd's key bucket through lastRevision.
type revisionDigest struct {
	sum          uint64
	lastRevision []byte
	// termsByKey holds each record's term of sum.
	termsByKey map[string]uint64
}

// addEntry requires that revision is above lastRevision.
func (d *revisionDigest) addEntry(revision, encodedEntry []byte) error {
	var entry mvccpb.KeyValue
	if err := proto.Unmarshal(encodedEntry, &entry); err != nil {
		return err
	}
	if d.termsByKey == nil {
		d.termsByKey = map[string]uint64{}
	}
	key := string(entry.Key)
	d.sum -= d.termsByKey[key]
	if mvcc.IsTombstone(revision) {
		delete(d.termsByKey, key)
	} else {
		d.termsByKey[key] = crc64.Checksum(revision, digestTable)
		d.sum += d.termsByKey[key]
	}
	d.lastRevision = bytes.Clone(revision)
	return nil
}

// addEntries adds the entries above lastRevision, through endRevision.
func (d *revisionDigest) addEntries(transaction backend.UnsafeReader, endRevision []byte) error {
	getSuccessor := func(revision []byte) []byte { return slices.Concat(revision, []byte{0}) }
	revisions, entries := transaction.UnsafeRange(schema.Key, getSuccessor(d.lastRevision), getSuccessor(endRevision), 0)
	for index, revision := range revisions {
		if err := d.addEntry(revision, entries[index]); err != nil {
			return err
		}
	}
	return nil
}

func (d *revisionDigest) encodeDigest(appliedIndex uint64) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, appliedIndex), d.sum), d.lastRevision...)
}

// decodeStoredDigest returns nil unless encoded belongs to appliedIndex. The result has no termsByKey.
func decodeStoredDigest(encoded []byte, appliedIndex uint64) *revisionDigest {
	if len(encoded) < storedDigestHeaderBytes || binary.BigEndian.Uint64(encoded) != appliedIndex {
		return nil
	}
	return &revisionDigest{sum: binary.BigEndian.Uint64(encoded[8:]), lastRevision: encoded[storedDigestHeaderBytes:]}
}

// checkAgainstStored accepts a nil stored.
func (d *revisionDigest) checkAgainstStored(stored *revisionDigest) error {
	if stored != nil && stored.sum != d.sum {
		return fmt.Errorf("%w: its revisions have the digest %x, expected %x", errCorruptDatabase, d.sum, stored.sum)
	}
	return nil
}

// digestWriter extends etcd's hook that saves the applied index before each commit.
// It reads each new entry from the uncommitted transaction, so the digest does not depend on the disk.
type digestWriter struct {
	cindex.ConsistentIndexer
	reportCorruption func(error)

	// mutex is needed because the previous database commits once more after a snapshot has replaced it.
	mutex sync.Mutex
	// database is the one that digest covers.
	database backend.UnsafeReadWriter
	digest   revisionDigest
}

// UnsafeSave implements cindex.ConsistentIndexer.
func (w *digestWriter) UnsafeSave(database backend.UnsafeReadWriter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if database != w.database {
		if err := w.loadDigest(database); err != nil {
			w.reportCorruption(err)
		}
	}
	if err := w.digest.addEntries(database, revisionUpperBound); err != nil {
		w.reportCorruption(err)
	}
	w.ConsistentIndexer.UnsafeSave(database)
	appliedIndex, _ := schema.UnsafeReadConsistentIndex(database)
	database.UnsafePut(schema.Meta, storedDigestKey, w.digest.encodeDigest(appliedIndex))
}

// loadDigest continues the digest that database has stored, so that a mismatch survives a restart.
func (w *digestWriter) loadDigest(database backend.UnsafeReadWriter) error {
	w.database, w.digest = database, revisionDigest{}
	appliedIndex, _ := schema.UnsafeReadConsistentIndex(database)
	_, values := database.UnsafeRange(schema.Meta, storedDigestKey, nil, 0)
	stored := decodeStoredDigest(slices.Concat(values...), appliedIndex)
	if stored == nil {
		return nil
	}
	err := w.digest.addEntries(database, stored.lastRevision)
	if err == nil {
		err = w.digest.checkAgainstStored(stored)
	}
	w.digest.sum = stored.sum
	return err
}
