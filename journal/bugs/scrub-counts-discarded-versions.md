# The scrub raised the critical alert for overwritten blocks

- **Found by:** an independent test of the core, on real processes. 77829a80 has it too.
- **How it showed:** after a switchover, 32 blocks became corrupt in the former mirror's copy. The new owner had overwritten them. Each pass logged an error for each, and raised `epochvol_unrepaired_blocks_total`, although every read succeeded.
- **Cause:** a replica gave the same answer for a version that it had discarded as for a corrupt one.
- **Fix:** an owner that has indexed the sequence and lacks the version answers with its horizon. The scrub then logs a warning, and counts the block only as corrupt. The replica still lists it as damaged, so the rules for sources and discards are unchanged.
- **Rejected:** skipping retired copies, which may hold the last good version of a current block. Trusting any replica's answer, since a witness or a copy with a hole lacks current versions too.
- **What still counts:** a failed read of such a version, as in a drill, and a pass during which the owner is unreachable or runs 77829a80.
- **Cost:** none. The answer uses an existing field.
- **Test:** `TestScrubCountsOnlyVersionsThatTheOwnerRetains`.
