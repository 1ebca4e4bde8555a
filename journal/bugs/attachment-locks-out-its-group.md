# An attachment during a burst locked new connections out of its group

**Found by** an independent test of the clients.

**How it showed.** While one volume had 96 MiB in flight on a slow link, attaching another volume of its group made the owner refuse every export, and `attach` failed after 30 s.

**Cause.** Any change of attachments treated every unacknowledged write of the group as fenced. The client took the refusals of a serving owner for a permanent error.

**Fix.** The owner keeps the last fenced sequence of each volume, and only that volume's live export waits. A device that an owner refuses as unavailable waits for the owner timeout.

**Test.** `TestAttachmentDoesNotWaitForWritesOfOtherVolumes` fails without the fix. The script passed in one run.
