# A node exceeded its margin below a memory cap

**Found by** an independent test of the fixes for memory.

**How it showed.** Under a cap of 1 GiB, a node's resident memory peaked at 550 MiB, where the documents promise 512 MiB. No process ran out of memory.

**Cause.** Go's limit was the whole allowance. That limit omits the executable's pages, which were 27 MiB, and a large allocation can exceed it.

**Fix.** A node gives Go 64 MiB less. Its buffers keep their sizes.

**Cost.** Near the limit, the collector runs sooner.

**Test.** `TestGoMemoryLimitLeavesRoomForTheExecutable`. With fio on 24 volumes and requests of up to 31 MiB, the highest peak of three runs was 530 MiB before the fix, and 468 MiB after it.
