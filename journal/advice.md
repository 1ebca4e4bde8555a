# Advice in messages, and a manual that is tested

## Problem
An operator runs the command that a message names. These messages named a destructive one without evidence that it was needed.

| Message | It appeared after | It now needs |
|---|---|---|
| `quorum rebuild` | Any node was ahead of the controller's own copy, as when its disk hangs and another controller takes over | A majority evaluates a transaction below the node's revision, or the node's term differs at a revision that the copy has |
| `volume promote --force` | One seal timed out, or a follower was silent for 3 s | Every replica that did not answer has lost its store, has been down for `node_timeout`, or is in a failed region |
| `volume promote`, which accepts a loss | One seal of a synchronized mirror timed out | The same |
| `quorum rebuild --force` | One request for a node's records failed | Never shown: the controller cannot know that a node is lost for good. The message names the safe remedy, and the manual has the flag |
| Move the controller's directory away | Its `observations` file was corrupt, whatever the other controllers' state | The message says to check for a leader first, since the process has not contacted the others yet |
| Delete the volume (`bench`) | The volume held another program's data | Never shown |

Reviewed and kept: the advice to rebuild an empty quorum whose nodes hold an earlier one's records, to repeat an incomplete
rebuild, and to renew or revoke a certificate that an old CA key signed. Each follows from stored state, not from a timeout.

## Options for the rebuild advice
1. Delay the message. The released code waited 3 s after a pause of its process. A hung disk does not pause the process, and no delay is long enough. Deleted.
2. Ask whether the controller's leadership is confirmed. That confirmation can be 2 s old, and a confirmed leader's copy can still lag. Not built.
3. Propose a transaction without changes, and compare its revision with the one that the node reported earlier. A controller that is cut off gets no answer, and an outdated one gets a higher revision. Chosen, since it needs no timeout.

An outdated controller now answers `unavailable` instead of `failed_precondition`, so the client tries another one.

The cost of the promotion rule: if a region and a witness fail together, `--force` is named after `node_timeout` (30 s)
instead of `region_timeout` (10 s). The command itself works at any time.

## `is_serving`
It required the owner to report the record's exact version, which changes with every follower. A returning region adds
witnesses, so working volumes were listed as unavailable. It now needs only the version in which the volumes last changed.

That explanation was incomplete. Polling `volume list` for 600 volumes on a local cluster, one run of each version, showed a
second cause: a new leader answered before its first poll of the owners. A listing now waits for that poll, at most 2 s.

| Event | Most volumes wrongly listed as not serving, before | After |
|---|---|---|
| A killed region starts | 38 | 0 |
| A partition heals | 10 | 0 |
| The leader is killed | 400 | 0 |

## The manual
`TestManualCommandsRunUnderTLS` runs every shell block unless the page excludes it, so a new block is tested without a change
to the test. Under TLS it found that the commands of `nbd.md` and the snapshot copy of `volumes.md` failed, and that `security.md`
used a variable that it never set. QEMU 7.2 has no scheme `nbds`, so `drill` prints a `json:` backing file and a credentials object.

Adding `tls-certificates` to the output of `volume uri` was rejected. The released manual tells users to append it, and it would not help QEMU.

Without `reconnect-delay`, a write that `qemu-io` sent while `attach` was down failed with EIO. The runbook now sets 120 s. The price is
that after a lossy failover a guest waits that long for its first error.
