// Package backup copies snapshots of whole groups into an object store, and restores them. It is an
// ordinary client of the cluster.
//
// # Format, version 1
//
// A volume is divided into segments of equal size. A layer is an object with changes of one segment.
// A manifest describes one snapshot, and lists all layers of each segment, so it depends on no other
// manifest. A block has the content of the newest layer that mentions it, or else zeros.
//
// A chain is the backups of one group with one key: CLUSTER_ID/GROUP_ID/KEY_ID. Only the backups of
// one chain share layers. No object is ever modified. The names are:
//
//	records/CHAIN/ID.pending        A backup is running or interrupted. It lists the layers that it reuses.
//	records/CHAIN/ID.manifest       The backup exists. This object is written last.
//	records/CHAIN/ID.deleting       The backup's deletion has begun.
//	layers/CHAIN/ID/NAME            A layer that the backup ID has uploaded. NAME has a random part.
//	layers/CHAIN/ID/NAME.receipt    The layer is complete. It lets an interrupted backup continue.
//
// ID is the snapshot's time and ID. Each object is one zstd frame, inside an age file unless KEY_ID
// is "plain". manifest.go and layer.go specify the content.
//
// # Deletion beside running backups
//
// A deletion has only the store, and takes no lock. A backup writes its pending record and then
// checks that its parent's manifest still exists. A deletion removes the manifest and then reads the
// pending records. So either the backup reuses nothing, or the deletion keeps what it reuses. Before a
// backup writes its manifest, it checks that each layer exists.
package backup
