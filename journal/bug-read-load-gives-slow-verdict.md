# Many small reads make a healthy disk count as slow (open)

**Found by** an independent test of the health rules. a044907 has it too.

**How it showed.** Both nodes of a region had 1,000 IOPS. One volume read 4 KiB at depth 64, and moved to its mirror without a loss. Depth 8 moved nothing.

**Likely cause.** `isDiskSlow` allows a busier node longer commits only as far as its bytes explain them. A sample has no count of operations.

**Fix.** None was tried. Allowing for the queue would also excuse a disk that really has too few IOPS, unless the peers' limits were known.

**Test.** `TestReadLoadMakesNoEqualDiskSlow` is expected to fail.
