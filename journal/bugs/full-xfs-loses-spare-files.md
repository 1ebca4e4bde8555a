# Each start on a full XFS deleted a spare segment file

**Found by** an independent test of full nodes.

**Symptom.** Other files had filled the filesystem, and took any space that became free. The store had one file less after each start, and ran out of space after 7 to 11. On ext4 it kept every file.

**Cause.** A start repeats the allocation of each spare file, since a crash may have interrupted it, and removes a file for which that fails. XFS reserves the blocks of `fallocate` before it finds that the range is already allocated.

**Fix.** `AllocateSpace` does not call `fallocate` for a file that has its size and its blocks.

**Cost.** One `fstat` for each allocation.

**Test.** `TestAllocatedFileNeedsNoSpaceOnAFullXFS`.
