# A move whose destination failed left the volume degraded

- **Found by:** an independent test of moves.
- **How it showed:** the destination region failed during the copy of a switchover. Its incomplete node stayed the standby, and the former standby stayed the witness, for all 42 s observed. Without a complete mirror, the volume was `protected` in 6 s.
- **Cause:** with a complete mirror, `planRemoval` suspended the standby. `planRoles` reverts only a counted one, and the same plan cleared the target region.
- **Fix:** `planRemoval` does not suspend a standby in the plan that can revert its move.
- **Test:** `TestAbandonedMoveRestoresStandbyOfGroupWithCompleteMirror`.
