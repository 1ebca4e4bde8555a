# A missing or damaged end of the log was taken for its end

**Found by** an independent test of the store, and a review of the journal.

**Symptom.** With the newest segment file moved away after a crash, the node started without an error and wrote a checkpoint.
8 of 8 acknowledged writes were still missing after the file was back. Damage of more than 4 MiB, or of the last commits, also cut the log without a report.

**Cause.** Only a checkpoint listed the files, and only a later frame of the log proved that a commit had been durable.

**Fix.** The log mark (`store/log_mark.go`) records the durable commit number and the log's files in the superblock's file.
A start stops without writing if a listed file is missing, and reports lost data if the log ends before the mark.
The mark replaces the empty commit of an idle log, which the same damage could destroy.
Naming the next file in the previous one was rejected on paper: it does not cover the first file, or damage within a file.

**Cost.** One more write and sync in each commit that enters a new segment, and about ten each second outside the commits of a busy store.

**What nothing can recognize.** A crash, together with damage of every header written since the last mark, still looks like a torn write.
That is about 100 ms of commits, or up to one segment while the index is behind. Closing it needs a second sync in every commit.
The node's peers remain a second check, since they remember its position.

**Tests.** `TestMissingLogSegmentStopsTheStart` and `TestDamagedEndOfTheLogIsALoss` fail without the fix.
On real processes the node now stops, and has all 8 writes once the file is back.

The changed timing exposed two races in the setup of scenarios. A filler that aimed at 95% reached 100.7%, and `requireCause` read a node's readiness 40 ms before its assignment arrived.

**Open.** `TestDamageAfterTheLastLogMarkIsALoss` is expected to fail: the store drops 3 of 4 durable commits, and reports no lost data.
