# A failed restore advised the deletion of a volume in use

**Found by** an independent test, which paused one `backup restore`, repeated it in another shell, wrote to the restored volume, and resumed the first.

**Symptom.** The first command was fenced, and wrote nothing. But its error said "An incomplete volume is not served", and told the operator to run `epochvol volume delete` on the complete volume. That would have destroyed every write since the restore.

**Cause.** The advice listed every name that the restore meant to create, without asking what had become of them. For a group it also named volumes that the restore had not yet created.

**Fix.** After a failure, the restore lists the volumes again, and names only those that are still being restored from this backup. If no controller answers within 2 s, it advises no deletion.

**Test.** `TestSupersededRestoreDoesNotAdviseDeletingTheServedVolume`.
