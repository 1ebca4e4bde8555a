package attach

// # The control API
//
// A program such as a CSI plugin can do what the commands do. It sends a `POST` with JSON to
// `control.sock` in the host's directory.
//
//   - `/v1/add`. Request: `name`, and `is_device` or `address`. Response: The status, once the
//     attachment is saved and serves.
//   - `/v1/list`. Request: `{}`. Response: An array of statuses.
//   - `/v1/disconnect`. Request: `name`. Response: The status, after its NBD connections are
//     closed. A device stays connected.
//   - `/v1/has-data`. Request: `name`, `offset`, `length`. Response: `true` if that range has an
//     allocated block. With `is_unbounded`, the range ends where the volume does.
//   - `/v1/remove`. Request: `name`, `is_forced`. Response: The last status.
//
// Optional field of `/v1/add`: effect
//   - `is_shared`, `is_takeover`, `host`: As the flags.
//   - `volume_id`, `snapshot_id`: Refuses a later volume or snapshot of the same name.
//   - `is_block_aligned`: Rounds a device's size down to 4 KiB, as `--key-file` does.
//   - `is_host_unique`: States that `host` names one machine at a time. The attachment fences those
//     that another machine's `attachment serve` made under that name.
//
// `attachment add --json` and `attachment list --json` print the same statuses:
//
//	{"name":"db","state":"serving","uri":"","device":"/dev/nbd0","is_device":true,"is_shared":false,"is_read_only":false,
//	 "volume_id":"65e321f0bc7120d4-1","generation":1,"size_bytes":1073741824,"connection_count":1,"error":""}
//
// `size_bytes` is the size that the kernel has, so a caller can wait for it after a resize. A
// failed attachment keeps its `device` for as long as that is open. An error has the HTTP status
// 400, its text as the body, and possibly a code in the header `Epochvol-Error-Code`:
//
// Code: meaning
//   - `already_attached`, `not_attached`: The host has, or lacks, an attachment of that name. `add`
//     replaces a failed one.
//   - `change_in_progress`: Another request is adding or removing that name.
//   - `held`: Another host has the volume.
//   - `in_use`: The removal needs `is_forced`.
//   - `not_found`: The cluster has no such volume or snapshot.
//   - `unsupported`: The module or a capability is missing.

// # States of a host's attachments
//
// `--listen` takes `HOST:PORT`, or the absolute path of a socket in an existing directory. To mount
// a volume on this host, pass `--device` instead. `add` takes `--takeover`, `--shared` and
// `--host`, as `attach` does. `remove` refuses a volume that has a connected client or is
// `attaching`, unless you pass `--force`. One process serves at most 4,096 attachments. If no
// controller answers, `remove` ends the attachment and exits with an error. It stays listed as
// `failed`, and the process releases the volume as soon as it can. Then repeat the removal.
//
// State in `attachment list`: meaning
//   - `serving`: Clients can connect. Their requests wait while no owner answers.
//   - `attaching`: The process is opening the volume again. It retries until a controller and the
//     owner answer.
//   - `failed`: The volume was taken over, released, deleted or moved to another tenant, or cannot
//     safely continue. A snapshot's state follows within about 30 s. Stop its clients, then `add`
//     it again or `remove` it.
//
// After a failover that may have lost writes, the process disconnects the volume's clients and adds
// their lost writes to the failover's report. It then serves the new generation at the same
// address, as `db@2` instead of `db@1`. The old name is refused, so reboot the guest with the new
// URI. A device fails instead.
//
// While the process is stopped, its volumes stay attached to the host. At its next start it resumes
// each one that no other client has taken in between. It never repeats a takeover.
//
// Before each reply, it notes the write in `/dev/shm`, which must be writable and survives a kill.
// That takes 8 KiB for an idle volume, and at least 40 bytes for each unconfirmed write. A stop
// moves the notes to the state directory, or leaves them and exits 1 if that is full. The next run
// uses them in two ways:
//
//   - It reports the unconfirmed writes that a failover has lost.
//   - It fails an attachment whose newest write a restored disk has lost without a new generation.
//
// A crash of the machine loses the notes, and so does a kill in a container with its own
// `/dev/shm`. An attachment then fails if its volume's owner has changed or restarted meanwhile,
// and a client may still run. After a reboot, that applies only to a non-loopback address, so
// restart a client that connects through a tunnel yourself.

// # How long an attachment lasts
//
// An attachment has no expiry and no renewal, so an idle one causes no load. It survives restarts,
// moves and failovers. Its holder continues to write and to reconnect while the quorum is down.
// Attaching and releasing need the quorum.
//
// To detach a volume, stop its `attach` with Ctrl-C or SIGTERM, which releases the attachment. If
// no controller answers within 5 s, or the process is killed, the attachment stays.
//
// The same host can then attach again without `--takeover`, which fences what is left of the
// earlier process. It must be able to tell that this process has ended:
//
// The attachment is from: a new `attach`
//   - Another host name or `/etc/machine-id`: Is refused.
//   - An earlier boot of this host: Replaces it.
//   - An ended `attachment serve` of this boot, whose clients may wait for its restart: Is refused,
//     as is an `attachment serve` with another directory.
//   - Any other ended process in the same network namespace: Replaces it.
//   - A running or stopped process, or another network namespace: Is refused.
//
// `--host NAME` replaces the host name. Give cloned machines different names or machine IDs, or
// each takes the other for its own earlier boot.

// # Takeovers
//
// Once `attach --takeover` has printed its URI, no write of the old holder takes effect. Each
// unanswered one is already readable, or never will be. That holds through any change of owner, and
// if the old holder still reaches an owner that is cut off. Fencing describes how, and the two
// exceptions.
//
// The fenced `attach` disconnects its clients and exits with an error that names the new holder. It
// stays refused even after the volume is free again. A restarted process is a new client, so do not
// put `--takeover` in a command that a supervisor repeats.
//
// A takeover waits about 4 s longer if the volume's owner does not answer. It fails after 30 s if a
// remote follower is unreachable too. The old holder is then still fenced as soon as that is
// possible. Without `--takeover`, a new attachment waits up to 2 minutes.

// # Snapshots
//
// `VOLUME+SNAPSHOT` attaches a snapshot, with `attach` too. Any number of hosts can read it while
// another holds the volume. Clients get the same NBD metadata contexts as at a node.
//
// If the volume moves or fails over, a snapshot's reader is disconnected once the former owner has
// sent it nothing for 5 s. The same URI then reaches the new owner. Each new connection to a
// snapshot needs a controller, and waits up to 2 minutes for an owner. Use the printed URI: its
// export name has the snapshot's ID.

// # Memory
//
// The unanswered requests of all volumes take at most 512 MiB, or less under a memory cap. A
// request beyond its share waits.
//
//   - The volumes of one node share that memory as those of one tenant do, so stalled nodes leave
//     some to the others. Volumes with limits share only with those that have similar limits.
//   - Once a quarter of the memory is in use, a request that a limit would delay by over 0.5 s
//     waits for that limit before it takes any.
//   - While stalled requests hold the rest, 32 MiB remain for one large request at a time, whose
//     volume still answers and whose client still runs. The client must first read one byte of the
//     reply, or continue its write's payload.
//   - A client that stops in the middle of a request or a reply is disconnected after at least 30
//     s, whatever the other volumes hold.

// # Export names and lost writes
//
// It accepts the export name `NAME@GENERATION`, and in generation 1 also `NAME`. If a supervisor
// restarts `attach` after a lossy failover, a reconnecting QEMU is therefore refused. The empty
// name stands for `NAME` only on a Unix socket whose file is called `NAME` or `NAME.sock`, so it
// never selects another volume.
//
// When the generation changes, `attach` disconnects its clients without answering their pending
// requests, prints the lost writes that it had acknowledged, adds them to the failover's report,
// and exits with status 1. Reboot the guest or remount the filesystem, and attach again. With
// `--json`, standard output has one JSON object a line:
//
//	{"uri":"nbd://127.0.0.1:10809/db-1@1"}
//	{"volume":"db-1","generation":1,"is_complete":true,"lost_writes":[{"sequence":2,"epoch":1,"offset":4096,"length":512,"time":"2027-01-06T07:10:41.52Z"}]}
