# A dead former mirror kept a list of lost writes on one disk

**Found by** an independent test of the fix that [asks fallback mirrors for corrupt blocks](first-owner-not-asked-for-lost-write.md).

**Symptom.** A mirror's promotion preceded a region's failover, one lost block was corrupt, and the first owner stayed down. The report stayed `open`.
When the promoted node then lost its disk, the report listed 0 of 2 writes.

**Cause.** The copy failed until every mirror had answered for the corrupt block, or had been down for `rebuild_delay`.

**Fix.** A copy asks only the reachable mirrors. The others become absent holders, which are asked when they return.

**Regression.** An independent test of this fix stopped the second holder before the mirror returned. The mirror repaired the first holder only, and was released.

**Failed attempt.** The repair then failed while a holder was down. Another independent test showed that its retries read 100 MiB in 10 s, and that its error blocked another node's drain.

**Second fix.** The mirror repairs each holder once, as soon as that is reachable. It is released when each holder is reachable or has been down for `rebuild_delay`.
A third independent test lost a write's data with a form that released a draining mirror early, and that did not record which holder it had repaired.
Postponing the first repair too made `TestLateMirrorRepairsOldOwnersLostWrite` fail.

**Cost.** A drain of the mirror waits for that holder, and names it. No test guards against the retries.
Just after its region's return, the removal of a dead mirror took 22 s instead of 1 to 3 s.

In a failed region, `rebuild_delay` did not end that wait until [a later fix](drain-waits-for-failed-region.md).
A holder in a failed region is not replaced, so releasing the mirror could leave one intact copy of a block. A fix must first replace that holder, and none was attempted.

**Tests.** `TestSecondCopyDoesNotWaitForUnreachableFirstOwner`, `TestAbsentFirstOwnerIsKeptUntilBothHoldersAreRepaired` and `TestDrainingFirstOwnerRepairsHoldersThatReturnInTurn`.
