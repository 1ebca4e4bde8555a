# A failover was abandoned when an unrelated node returned

**Found by** an independent test of the core.

**How it showed.** A node without a role returned to a failed region during a long fetch. The epoch was sealed and never committed.

**Cause.** Each attempt derived its cause from the region's state. In a `resyncing` region it was a node's loss, which refuses a lossy fork.

**Fix.** When a region ceases to be `failed`, its record lists the owners that are still absent. Their groups keep failing over until that owner answers or is heard. A mark in the group's record was rejected: it would add a commit for each group to a failover, and supersede the running attempt.

**Cost.** A group whose failover is still pending when its region begins to return may now fail over, with a reported loss, shortly before its owner is back.

**Test.** `TestFailoverOutlastsReturnOfUnrelatedNodeAndElection` fails without the fix.
