# A clone stayed unserved after the loss of its standby's region, or behind a cut link

**Found by** an independent test of clones.

**Symptom.** A clone stayed `cloning` without a `blocked_reason`: for `rebuild_delay` if its standby's region was lost around the command, and until the link returned if that was cut and another clone command followed.

**Causes.**

- A pending clone replaced a silent standby only within that standby's region. A failed region has no downtime, and a standby behind a cut link is not silent for the controller.
- The standby refused its pin as a base if any node with a later record of the source had supplied it. The next command raised that version before the relay had delivered the marker.

**Fix.** The standby moves to the witness's region if its own region has no node for it, or if the owner does not reach it (`reconciler/pending_clone.go`). No rule gives the role to such a node while the clone lacks a remote copy, and the listing has a reason if no node qualifies. The rule for completion is unchanged. A pin is a base if the replica's own record still lists the snapshot, and is at least as recent as its suppliers'.

The same test found two differences from the manual. A synchronous clone was served before its chosen standby region had a copy, and the synchronous clone of an asynchronous source waited for its witness's whole copy. The completion now awaits a standby in the chosen region, and a witness only if that has the source's copy.

**Wrong guesses.**

- *A cut-off standby can be replaced after 3 s.* With eight commands the relay's confirmation took up to 5.1 s, so five clones were copied whole instead. A standby with the source's copy now has `node_timeout`.
- *A clone's `EpochAge` starts at its creation.* It started at the controller's start, so a slow standby was replaced at once.
- *It suffices to check the witness's node.* The destination can be another node of that region. A random test of the reconciler alternated between two that were cut off.

**Tests.** `test/simulation/clone_faults_test.go` and `TestRandomChangesOfPendingCloneAreSafeAndConverge`.

**Cost.** A replaced standby gets a whole copy across the WAN. If its region was chosen, the role returns later with another one. The synchronous clone of an asynchronous source is served with one remote copy at first.
