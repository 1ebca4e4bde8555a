# A resumed relay repeated a partly inserted write

**Found by** an independent test of the [fix that splits a large write](catch-up-exceeds-its-limit.md), which caused it.

**Symptom.** A standby of 128 MiB relayed one write of 32 MiB, and paused after 30 MiB. A trim then freed 4 MiB, so the rest fitted.
The relay took 48 and 55 s, and was unfinished after 25 and 60 s in two more runs. The node wrote 256 to 550 MiB.

**Cause.** Each retry inserts the write from its first block. The duplicates count toward the limit until the store applies them, so `insertVersions` found no space and discarded the reply.

**Fix.** A transfer that reaches its limit after it has inserted data calls `reclaimSpace`, which commits and applies the store's mutations.
The relay now ends about 3 s after the trim (3 of 3 runs), and the node writes 40 to 43 MiB.

**Cost.** Each time that a transfer reaches its limit, it takes one commit and at most 16 merges of the index. A seal ends that after the present step.
A store that was already full refuses at once, and a recovery's fetch skips the work.

**Tests.** `TestResumedRelayNeedsSpaceOnlyForTheRestOfAWrite`, `TestSealEndsTheReclamationOfSpace` and `TestFullStoreRefusesVersionsWithoutACommit`.
