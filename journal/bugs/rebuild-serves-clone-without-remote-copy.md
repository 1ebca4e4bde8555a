# A rebuild of the quorum serves a clone that no other region holds

**Found by** an independent test of the operator's tools.

**Symptom.** A clone was `cloning` while its standby received it across the WAN. After `quorum rebuild` it was served at once, and the loss of its region then left it blocked without any data.

**Cause.** The rebuild cleared `pending_clone` in every record. An absent owner may have served the clone under a later record, and a failure deletes a pending clone.

**Fix.** The rebuild keeps the flag. Until the group's first recovery no failure deletes the clone, and a failover with a possible loss is permitted if the fork includes the clone's data. That recovery clears the flag if the log has a client's write or may have lost one. Otherwise the clone completes as usual.

The tester proposed to keep the flag only if the owner has answered. An owner that is down during the rebuild and then returns would still have served the clone.

**Tests.** `TestRebuildKeepsACloneWithoutARemoteCopyPending`, with an answering and an absent owner. `TestRebuildDoesNotAbandonServedClone` covers the other direction. The simulation's check of a completed clone no longer exempts a rebuild.

**Cost.** A pending clone whose owner never returns after a rebuild stays blocked until it is deleted. A controller of 77829a80 that leads before the first recovery can delete a clone that an absent owner has served, so a rebuild should run with upgraded controllers.
