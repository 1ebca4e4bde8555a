# A host with a node for each disk

## Problem
A store has one directory and a node has one event loop, so a host with eight disks runs eight nodes. `init --nodes-per-host 8` put them all under one directory. The operator had to edit eight `data_directory` keys on each host, write eight drop-ins for `ReadWritePaths=`, and enable nine units. A disk that was not mounted put its store on the root filesystem.

## Options
None of these was timed against another.

| Option | Verdict |
|---|---|
| `init` writes the drop-ins | It contacts no host, so it knows neither the cores nor the mounts. |
| A systemd generator reads `cluster.yaml` at each boot | A mistake in the file would then start no unit at the next boot, long after the edit. |
| The node pins itself, from its index among the host's nodes | It needs a new key, or it would also pin every local cluster. It solves neither the mounts nor the sandbox. |
| **`init --disks`, and `setup` on the host** | Chosen. The result is ordinary drop-ins, which `systemctl cat` shows. |

## Decisions
- `setup` creates the data directory, and the unit may write only there. Without the disk the directory is absent, and systemd refuses the start. `RequiresMountsFor=` alone does not do that for a disk that `/etc/fstab` lacks.
- A node gets whole physical cores, so that two event loops never share a core's hardware threads. Below two CPUs a node, nothing is pinned: the event loop and the I/O would compete for one CPU.

## Not measured
Fixed shares keep a busy node from taking its neighbours' cores, and also from using them when they are idle. No run has compared them with shared cores on a host with eight disks.
