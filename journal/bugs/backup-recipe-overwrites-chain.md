# The backup recipe overwrote its own chain

**Found by** an independent test of the operator's tools.

**Symptom.** The manual named snapshots after weekdays, and each file after its snapshot. On the eighth day the increment replaced the root of the chain.
Every command exited 0, the chain became a cycle, and each further day destroyed another increment. Two volumes in one directory overwrote each other in the same way.

**Cause.** A snapshot's name identifies neither a snapshot nor a volume, and `qemu-img create` truncates an existing file.

**Fix.** Each file has the export name of its snapshot: the volume, the name and the random ID. A reused name then gives a new file, and the base's file is found by the base's ID.
The recipe refuses a snapshot that has a backup, and a base that has none. The second case occurs if a snapshot was created again and its backup failed.

The same mistake had two more forms. The maps of two concurrent backups shared their files, and an interrupted increment had its final name, so the next one could follow it.
An increment is now built in its own directory, and renamed last. The first version changed into that directory, which broke a relative `EPOCHVOL_CONFIG`; an independent test found that.

Dates as names, with only a check for an existing file, would have left those two forms, and made a rotation of names an error.

**Cost.** None. The changelog says how to check and continue an existing chain.

**Tests.** `TestIncrementalBackupChain` reuses names, and `TestBackupRecipeRefusesToBreakItsChain` covers the refusals. Both run the manual's own commands.
