# A mirror discarded the only copy of lost writes

**Found by** a review of this journal against the brief.

**How it showed.** A region failed over, and returned without the old owner's disk. The report listed no write, although the mirror had all of them. Separately, a dead node kept counting as one of the two holders of a list until an operator drained it.

**Cause.** Only the old owner saved what it cut at the fork. A holder counted unless it was draining or known to have lost its store.

**Fix.** The report names the old mirror until two nodes have the owner's list. The mirror saves what it cuts, including a tail that is only in its memory. If no other list remains, the report takes the mirror's, and a second node copies it (`coordinator/mirror_archive.go`). Such a report stays `open`: a mirror confirms from memory, so its list proves no end. A holder that is down for `rebuild_delay` is replaced, and is forgotten only once the new copy exists.

**Cost.** The mirror stores the lost writes until the report is complete. Releasing them can take one more change of the group's record.

**What nothing can list.** A write that was only on the owner's disk and in the mirror's memory leaves no trace after a power loss and the loss of that disk. The survivors are the same whether or not it happened. Only a reply that waits for another region would change that, which is the synchronous mode. `TestLostWritesAreListedWithoutAnyCopy` is expected to fail.

**Not done.** If a restored owner returns with a shorter list than its mirror's, the report keeps the owner's, with its note. The downtime of a holder does not count while its whole region is `failed`.

**Tests.** In `test/simulation/archive_holder_test.go`: the three scenarios that use `listLostWritesThroughMirror`, and `TestDeadNodesCopyOfLostWritesIsReplaced`. All failed before the fix.
