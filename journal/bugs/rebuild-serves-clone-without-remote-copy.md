# A rebuild of the quorum serves a clone that no other region holds

**Found by** an independent test of the operator's tools.

**Symptom.** A clone was `cloning` while its standby received it across the WAN. After `quorum rebuild` it was served at once, and the loss of its region then left it blocked without any data.

**Cause.** The rebuild cleared `pending_clone` in every record. An absent owner may have served the clone under a later record, and a failure deletes a pending clone.

**Fix.** The rebuild keeps the flag. Until the group's first recovery, and afterwards if its log exceeds the base, no failure deletes the clone. A failover with a possible loss is then permitted if the fork includes the clone's data. Only a failover to another region clears the flag, since two regions then hold the data. Otherwise the clone completes as usual.

The first fix also cleared the flag if the log was longer than the base and the snapshots' markers. An independent test of clones showed that the marker of a deleted snapshot then counts as a write. The log now decides only whether the clone may be deleted, where an error is harmless.

The tester proposed to keep the flag only if the owner has answered. An owner that is down during the rebuild and then returns would still have served the clone.

**Tests.** `TestRebuildKeepsACloneWithoutARemoteCopyPending`, with an answering and an absent owner. `TestRebuildDoesNotAbandonServedClone` covers the other direction. The simulation's check of a completed clone no longer exempts a rebuild.

**Cost.** A clone that an absent owner has served waits for a remote follower's confirmation again. A pending clone whose owner never returns after a rebuild stays blocked until it is deleted. A controller of 77829a80 that leads before the first recovery can delete a clone that an absent owner has served, so a rebuild should run with upgraded controllers.
