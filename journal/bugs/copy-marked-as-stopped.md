# A stopping node marked a copy of its directory as clean

**Found by** an independent test of restores, on a044907.

**How it showed.** A copy of a running owner's directory was renamed into place, and the node got SIGTERM. The next start kept the store ID, and a flushed write was missing with no report.

**Cause.** The node wrote `stopped` to the marker's path, and so replaced the copy's marker, which was the evidence.

**Fix.** A clean stop removes the marker through a descriptor of the directory that the node opened. It does so only if the marker still matches its own inode and the superblock is the opened file, which covers a copy into the same directory. A missing marker has always meant a clean stop, and an old `stopped` marker still does.

**Rejected, by reasoning.** Checking the files and then writing by path leaves a window for the rename.

**Cost.** A node that stops while its files are missing leaves a running marker. A copy of that directory counts as a replaced disk.

**Test.** `TestCopyThatReplacesARunningStoreLosesItsStoreID` fails without the fix. On real processes, the volume now gets generation 2 and a report.
