# A mirror discarded the only copy of lost writes

**Found by** a review of this journal against the requirements.

**How it showed.** A region failed over, and returned without the old owner's disk. The report listed no write, although the mirror had all of them. Separately, a dead node kept counting as one of the two holders of a list until an operator drained it.

**Cause.** Only the old owner saved what it cut at the fork. A holder counted unless it was draining or known to have lost its store.

**Fix.** The report names the old mirror until two nodes have the owner's list. The mirror saves what it cuts, including a tail that is only in its memory. If no other list remains, the report takes the mirror's, and a second node copies it (`coordinator/mirror_archive.go`). Such a report stays `open`: a mirror confirms from memory, so its list proves no end. A holder that is down for `rebuild_delay` is replaced, and is forgotten only once the new copy exists.

**Cost.** The mirror stores the lost writes until the report is complete. Releasing them can take one more change of the group's record.

**What nothing can list.** A write that was only on the owner's disk and in the mirror's memory leaves no trace after a power loss and the loss of that disk. The survivors are the same whether or not it happened. Only a reply that waits for another region would change that, which is the synchronous mode. `TestLostWritesAreListedWithoutAnyCopy` is expected to fail.

**A restored owner's shorter list.** At first, the report kept any list of the old owner, and the mirror then freed its longer one. Now each mirror is asked just before its release, and its list is adopted if the report has a note and that list has more writes. Without a note the owner's list stays, since a mirror can be ahead of an intact owner by writes that were never acknowledged.

| Option | Result |
|---|---|
| Ask as soon as the note appears | Rejected by reading. A mirror whose list is not longer must still be kept until the owner's list has a copy, so the record would need a mark for "asked" |
| Ask at the release | Chosen. It needs no new field, and copies the short list once in vain |
| Merge both lists | Not built. An archive is one run of sequences on one store |

A mirror that returns late may have the only evidence of the restore. The copy of the owner's list already keeps it as an absent holder. An empty list has no copy, so the mirror of a restarted owner with an empty list is retained until it answers or is drained. `TestMirrorsListReplacesShorterListOfRestoredOwner` covers both.

The report still said `complete` during that wait, with the restored owner's shorter count. `AwaitsOldMirror` now keeps it `open`. A restart cannot be told from a restore, so this also delays correct lists until the mirror returns or is removed.

A holder in a `failed` region was [replaced only after a later fix](drain-waits-for-failed-region.md).

**Tests.** In `test/simulation/archive_holder_test.go`: the three scenarios that use `listLostWritesThroughMirror`, and `TestDeadNodesCopyOfLostWritesIsReplaced`. All failed before the fix.
