# After a rebuild of the quorum, a restored owner loses writes without a report

**Found by** an independent test of the operator's tools.

**Symptom.** A region was cut off and acknowledged writes, and the quorum was lost and rebuilt. The owner returned with a snapshot of its disk from before those writes, and its mirror after it. The volume served the old blocks in the same generation. If it had failed over meanwhile, its report became complete with "no write" lost.

**Cause.** A rebuild sets `owner_incarnation` to 0, so that no process continues the epoch. The checks for a restored disk compare the positions that peers have stored for exactly that incarnation, and so never matched. A failover directly after a rebuild also lacked `survived_before_time`.

**Fix.** The rebuild moves the value to `ended_owner_incarnation`. Everything that asks which process served the epoch uses `GetEpochIncarnation`, and everything that asks which process may serve it keeps the old field.

**Tests.** `TestRebuildDoesNotHideARestoredOwner`, with a restart and with a failover, and `TestFailoverDirectlyAfterARebuildBoundsItsLoss`.

**Cost.** None. A controller of 77829a80 ignores the field, and behaves as before.
