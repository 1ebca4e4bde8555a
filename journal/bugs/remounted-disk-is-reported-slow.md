# A node was called slow after its missing files had returned

**Found by** an independent test of the runbook. 77829a80 has it too.

**How it showed.** The data directory was absent for 12 s. After its return and the node's restart, `status` said `disk_slow` for about 5 s, and a volume with one local copy was moved.

**Cause.** The controller judged the node's samples while its files were missing. `files_missing` hid the stored verdict until the restart.

**Fix.** Those samples are ignored, and they reset the evidence.

**Cost.** None.

**Test.** `TestNodeWithMissingFilesGetsNoSlowVerdict`.
