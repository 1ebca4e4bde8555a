# The scrub omits the tree of a deleted source (open)

**Found by** an independent test of clones, from the code.

**Symptom.** A test of the store made one block unreadable in each of eight segments. In a live tree the scrub reported all eight, so the node would have repaired them. In a tree that only a base retained it reported none, and garbage collection stopped the store at the fifth segment. That stop is the store's rule for any unrepaired blocks. A fill reads and repairs what its clone needs, and its end frees the tree, so this takes a waiting fill and five bad sectors. No data is lost.

**Why it is open.** These options were rejected from the code, without a prototype.

- *Scrub the tree, and repair it in place.* The log names a block by the source's group and sequence, which the other nodes forget when their fills end. A block that the clone has overwritten then has no other copy, and would be reported as damage.
- *Copy such a block as a placeholder.* That destroys data which may be intact.
- *Do not count its segment.* A burst of read errors could then use up the store's space.

A fix has to free each block of a base that no clone needs any longer, and scrub the others under the clone's name.

**Test.** `TestScrubReportsUnreadableBlockOfDeletedSource` is an expected failure.
