# One tenant filled a follower for all tenants

**Found by** a review of the journal. The case of new data showed while its test was written.

**Symptom.** With one follower full, one tenant's writes filled the other, and a second tenant's small writes got `ENOSPC`.

**Causes.**
1. An overwrite was exempt from the growth order if it was one on the owner. It is new data on a witness that lacks the block, and on a standby whose drill retains it.
2. A full standby counted as having room for a tenant that had no share of its growth. The witness's growth order was then never asked, also for new data.

**Fix.** The lookup returns the oldest sequence that a write replaces. The owner compares it with the start of the witness's last range, and with the drills' pins, which a node reports
from 88%. A follower without free bytes counts as full.

**Cost.** The fastest writer's overwrites can get `ENOSPC` up to 1% of a witness, or 3% of a standby, earlier.

**Test.** The three cases of `TestOverwritesThatFillAFollowerAreRefusedFirst` fail without the fix.

The part for drills was [wrong, and has been replaced](drill-refuses-overwrites.md).
