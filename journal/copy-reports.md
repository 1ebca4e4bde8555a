# Counting copies without the owner

**Problem.** The controller took each follower's state from the owner's last status. An operator needs that state most when no owner has one: after an election that coincides with the owner's loss, while a recovery is blocked, and between two epochs. The count was then [0 or 1](bugs/full-copy-count-too-low.md).

| Option | Verdict |
|---|---|
| Keep the owner's last report across epochs, and say `null` without one | Not built. A blocked recovery after an election would stay unknown, which is the case that matters. A copy that is evicted after the owner's loss would still count |
| Store the completeness in the quorum | Not built. It adds a commit to each change of a follower's state, and is as stale |
| Preview a seal for each listing | Not built. It carries every record, and competes with the recoveries |
| Each node lists its complete copies with its groups' statuses | Chosen |

A node lists a replica with one range as *current* if it serves the group or receives the log, and otherwise as *detached*, with its end. A detached copy counts if it reaches the floor. The list takes 8 bytes for each current copy, and is omitted while it is unchanged. A running owner's status still counts a copy, since it is often newer, and a node of 77829a80 sends no list.

## What the check against the stores found

`TestRandomFaultsWithStatusChecks` samples every store each 20 ms. It requires that each listed count and protection state was true within the last 5 s, in both directions. It failed for 19 of its first 400 seeds, and passed 600 after these changes:

- **A detached end can be older than the floor.** A standby's report from just before its stream began, and a later floor, gave a count that was too low. That combination is now unknown until the next report.
- **A former mirror's copy was ignored.** After the loss of the former owner's disk, the volume was `exposed` although the mirror and the witness held every write. The owner now reports where its known ranges begin, and the controller looks for a detached copy that reaches them.
- **A witness with a whole copy was ignored** while the record had no standby.
- The other failures were the check's own: a frozen controller clock, a process that lived for less than one sample, and a store that had changed since its last sample. Later runs showed more of those: a node's state from another instant than the listing, a lost disk whose node had not registered, and a copy that lags behind a running owner, which is complete as `is_standby_complete` says. They also found the outdated end in the first second of an epoch, in 3 of 2,700 seeds. All 2,700 then passed.

The check cannot see what a stopped node has stored since its last sample, so it accepts `degraded` while a remote follower is stopped. Its random faults rarely leave a volume exposed for 5 s: with every volume shown as `degraded`, its 30 seeds passed and a directed scenario failed.

## Wrong guess

The first fix of the false `exposed` changed the state that the owner reports. The reconciler reads that state too, and takes `degraded` as permission to make a rebuilt standby optional. `TestOverwritesSucceedOnTwoSlowDisksDuringARegionsOutage` then got `ENOSPC`; whether by chance or by that permission was not established. Decisions therefore still rest on the ranges that the owner has heard, and only the answer to the operator uses the further evidence.

## What remains

- The floor is what the controller knows to be confirmed. While no controller is active it does not rise, so a standby that missed only the writes of that time counts once the owner is lost.
- After the loss of a remote disk, a volume is `exposed` until a node reports the copy that closes the hole.
- Flags such as `is_mirror_complete` mean that the owner has reported the state. They are false while `protection` is `unknown`.
