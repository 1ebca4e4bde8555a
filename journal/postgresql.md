# PostgreSQL through a region loss

## Problem
The history checker tests blocks. It cannot show that a real filesystem and database recover from what a failover
leaves, or that their flushes reach the volume as flushes. `scripts/postgres-failover` tests the whole stack:
PostgreSQL 15 with data checksums, ext4, a loop device with direct I/O, nbdfuse, and a 2 GiB volume of a local cluster.

## Method
pgbench runs its TPC-B-like transaction at scale 5 with 4 clients for 10 s. Each transaction also inserts its client and
its number, and pgbench's log gives the time at which each commit was acknowledged. Comparing row counts was rejected:
the commits that were in flight survive too, and can hide as many missing ones.

After the failover the script replays the ext4 journal, and requires `e2fsck -f -n` to find nothing, `pg_amcheck
--heapallindexed --parent-check` to pass, the four balances to agree, and each client's commits to be a prefix.

## Results
Three runs of each row, four at a time, on a shared 32-core AMD EPYC virtual machine under unrelated load.
The round trip to the standby was 40 ms. All twelve passed.

| Mode | Fault | Acknowledged commits | Missing | Oldest missing, before the fault | Served in west after |
|---|---|---|---|---|---|
| sync | kill | 301, 307, 325 | 0, 0, 0 | | 10.6 to 10.7 s |
| sync | partition | 302, 309, 319 | 0, 0, 0 | | 10.9 to 11.0 s |
| async | kill | 2,998, 3,062, 3,654 | 2, 0, 0 | 0.179 s | 10.7 to 10.9 s |
| async | partition | 3,331, 3,235, 4,062 | 320, 327, 431 | 0.021 to 0.025 s | 10.8 to 11.1 s |

The time of the fault is when `epochvol local` returned, so the ages are upper bounds. A kill loses almost nothing,
because the emulated WAN still delivers what is in flight. That made the asynchronous check nearly vacuous, so the
partition was added: PostgreSQL goes on committing in the isolated region until admission stops it, and those commits
are the missing ones. Synchronous mode commits about 30 times a second here, since each commit waits for the standby
and the clients contend for five branch rows.

## Cleaning up
| Attempt | Result |
|---|---|
| An EXIT trap | Enough for errors and SIGTERM, if it stops the cluster first: an unmount waits for a partitioned volume. |
| Plus a private mount namespace, a loop device marked for automatic removal, and a parent-death signal for each child | After SIGKILL of the script, one backend outlived its postmaster, waiting on a lock, and kept the loop device. |
| Plus PID and IPC namespaces for PostgreSQL | After SIGTERM or SIGKILL during the partition, no process, mount or loop device remained. |

A PID namespace for the whole script was rejected, because `unshare --fork` does not forward SIGTERM.
After SIGKILL the temporary directory remains.
