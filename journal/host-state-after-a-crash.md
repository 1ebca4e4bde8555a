# What a host knows after a kill or a crash

A host has two facts that the cluster may lack: which acknowledged writes are unconfirmed, and which one is the newest. Both were listed as inherent limits, because saving them seemed to need a disk write before each reply.

## The unconfirmed writes, after a kill

| Option | Outcome |
|---|---|
| A write to a file before each reply | A system call for each request, and the kernel can throttle it for the dirty pages of the very device that it serves. Not built |
| A mapped file in the state directory | The first store after each writeback faults into the filesystem, which can wait for its journal. Not built |
| A ring of fixed size in `/dev/shm` | The client keeps up to 4 million records, and one device may have all. 4,096 rings of that size are impossible, and a small one omits lost writes. Not built |
| A ring in `/dev/shm` that is replaced by a larger or smaller file | Chosen |

The device tells an observer of each record and of each confirmation. It does not tell it when a failover ends the device, so the file keeps the lost writes until the report has them.
A ring that cannot grow replaces its oldest record. A damaged file is logged and skipped, since the old owner has those writes too.

**Cost.** `BenchmarkJournalFile` took 333 and 360 ns for each write on three busy cores. That is its worst case, in which the ring shrinks to one page and grows again every 200,000 writes. An idle attachment takes one more page of `/dev/shm`, and a record 40 bytes.

A crash of the machine still loses the list. Keeping it would take a disk write before each reply, on a disk that is no safer than the owner's and the mirror's, which both have the writes.

## The newest write, after a crash

The position matters only if the cluster has missed a restored disk. That always starts a new epoch in the same generation.

| Option | Outcome |
|---|---|
| Save the position every second | It misses the last second, which is also the only one that the cluster can miss |
| Refuse to resume without a position | Each power loss of a host would fail all its attachments |
| Accept a new epoch whose owner is another node | Unsound: a recovery can give a restored owner's log to its standby |
| Save the epoch, and refuse a later one if a client can have survived | Chosen |

A client can have survived if the machine has not rebooted, or if the attachment listens on a non-loopback address. A tunnel to a local socket hides a remote client.
The saved epoch follows the device's within a second, so that earlier moves cause no refusal. After a resumption the bound is not inherited: the owner has then reported to a controller, which would notice an older disk.

**Cost.** No request pays anything. The state file is written at each start ([for a device, after its reconnection](bugs/waiting-devices-block-host-sync.md)), and at most once a second while volumes change their owners.
An attachment with remote clients now fails if its host crashes and its volume changes its owner before the host is back, even if nothing is lost. That includes the crash of a machine that is both. It needs `allow_plaintext_nbd`.
