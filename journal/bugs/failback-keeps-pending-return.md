# A volume left its home region after a failback

**Found by** an independent test of the operator's tools.

**How it showed.** A volume was served away from home, and a node's failure moved it to its standby in its home region. `region failback` exited 0 with "Moved 0 volumes". When the node returned, the volume left its home region by itself. a044907 does the same.

**Cause.** `selectMovedGroups` selected a group in its home region if it had a `target_region`, but not if it had only a `return_region`. An evacuation and a switchover already canceled both.

**Fix.** A failback selects both kinds of pending move.

**Test.** `TestFailbackCancelsReturnToAnotherRegion` failed without the fix.
