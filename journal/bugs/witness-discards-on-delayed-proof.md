# A witness discarded its log on a proof that a partition had delayed

**Found by** seeds 303817 and 303869 of `TestSeeds`, at commit 8113ae50.

**Symptom.** A witness dropped its ranges while their only other remote copy was on a standby that had been down for 7 to 8 s. The standby had them durably, so neither seed lost a write.

**Cause.** Both proofs were judged by their arrival, and a session delivers its messages after a partition.

| Seed | Proof | Age |
|---|---|---|
| 303817 | The release of an owner that had since lost power | About 10 s |
| 303869 | A relay report, and a heartbeat that made the paused standby count as heard | 8 s |

**Wrong guess.** That day's changes to space and takeovers were suspected. Neither path involves them.

**Fix.** Both proofs now end with a lease from the standby, which counts from the time of its request. The owner converts its lease's expiry to the witness's clock, with the time in the witness's last grant, and the witness ignores a later release. A relaying witness needs a lease of its own. Requiring that for a release too was rejected: a cut between the two followers would then keep the witness's log forever.

**Cost.** One optional field in a release. A witness keeps its log while the standby's lease is expired. A release from 77829a80 has no expiry, and a witness of that release ignores the field.

**What remains.** A mirror's eviction and a permanent witness's unpinning still count a heartbeat from its arrival. No seed has failed on that.

**Tests.** `TestWitnessIgnoresADelayedRelease` and `TestWitnessKeepsRelayedRangesAfterADelayedHeartbeat` fail without the fix.
