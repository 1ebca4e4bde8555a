# A rebuild forgot a flushed volume, and reused its ID

**Found by** an independent test of the operator's tools.

**How it showed.** A snapshot and a member of a group were created while the controllers could not reach the remote followers. After the loss of the home region and the quorum, both were gone, with a synchronous flush. The next snapshot had the old content, and the next member had the forgotten volume's data.

**Cause.** The log reached the followers, and the record did not. The rebuild raised the version and the epoch, but not the last snapshot and volume IDs.

**Fix.** A stream carries the group's record ahead of the log whenever its volumes or sizes have changed. A rebuild skips 1,000 snapshot IDs, and 128 volume IDs of a named group. A snapshot that no answering node has recorded is still lost, as the manual says.

**Cost.** Each rebuild adds 128 deletion marks to each replica of a named group.

**Tests.** `TestRebuildKeepsMemberWithSynchronousFlush` and `TestRebuiltQuorumReusesNoSnapshotOrVolumeID` failed without the fix. The script that showed the bug passed.
