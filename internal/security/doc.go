package security

// # Roles
//
// A certificate's common name is `ROLE:NAME`, and the role decides what its holder may do at each
// address. epochvol's processes and the Go client also check the role and name of each server that
// they connect to. QEMU and libnbd check the host name instead. While a quorum member starts, it
// accepts any configured controller.
//
//   - `nbd_address`. Administrator: All volumes. Tenant: Its own volumes.
//   - `peer_address`. Node: Replication.
//   - `control_address`. Node: Metrics, health. Controller: Control calls, metrics, health.
//     Administrator: Metrics, health, `/debug/pprof/`.
//   - `quorum_address`. Controller: Raft.
//   - `api_address` (endpoints). Controller: Administration. Administrator: Administration. Tenant:
//     Lists its own volumes, snapshots, events, incidents and loss reports, measures its volumes,
//     adds its lost writes to those reports, and changes its volumes' attachments.

// # Files
//
//   - `authority`. Files besides `ca-cert.pem`: `ca-key.pem`. Holder: Only the machine that issues
//     certificates.
//   - `nodes/NAME`, `controllers/NAME`. Files besides `ca-cert.pem`: `server-cert.pem`,
//     `server-key.pem`. Holder: That process.
//   - `administrators/NAME`, `monitors/NAME`, `tenants/NAME`. Files besides `ca-cert.pem`:
//     `client-cert.pem`, `client-key.pem`. Holder: That client.
//
// Keys are ECDSA P-256 with mode 0600. A holder needs its own directory and `cluster.yaml`, which
// has no secret. Commands use the identity in `EPOCHVOL_IDENTITY` (such as `tenant:acme`), else
// `administrators/administrator`, else the only administrator present, else the only tenant, else
// the only monitor.

// # Guards
//
// HTTP listeners refuse cross-origin requests, except a link to the status page and that page's
// read-only calls. Those are `GET` requests whose origin is a controller's `api_address`. In
// plaintext they also refuse a `Host` other than an IP address, `localhost` or a configured host,
// which prevents DNS rebinding. No process reads proxy settings from the operator's environment to
// reach the cluster.
//
// docs/reference/nbd.md has the limits of NBD. Between regions, only the writes of one group are
// compressed together, so no tenant's data is compressed against another's. The volume of encrypted
// traffic still shows how well the writes compress; `replication.compression: off` hides that too.
