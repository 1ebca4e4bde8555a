# A host resumed without the position of its newest write

**Found by** a review of the limits that were listed as inherent.

**How it showed.** `/dev/shm` was emptied while the host was down, and a new epoch lacked an acknowledged write. The attachment served its clients again under the same name.

**Cause.** A missing position file meant the same as no write.

**Fix and cost.** The state file has [the last epoch](../host-state-after-a-crash.md#the-newest-write-after-a-crash), and a later one is refused if a client's cache can have survived.

**Test.** `TestHostWithoutPositionRefusesLaterEpoch`.
