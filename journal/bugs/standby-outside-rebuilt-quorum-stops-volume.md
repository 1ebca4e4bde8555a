# A standby that refused the epoch of a rebuild stopped its volume

**Found by** an independent test of `quorum rebuild`, on real processes. It was a regression of [the rebuild's fence](forgotten-epoch-serves-after-rebuild.md); 77829a80 passes.

**How it showed.** A firewall kept the controllers from a standby's node, which still answered its peers. After a second rebuild, or the repetition of an interrupted one, the volume got its next epoch and served nothing, although its owner and witness were up. It was `unavailable` without a reason. No data was lost.

**Cause.** The standby rightly refuses an epoch of a quorum that it has not joined, and still grants leases. The owner activated the witness only for a standby that is silent or lags. With no inherited record there is no lag, and no write is admitted before the fork's confirmation. So no follower was asked that could confirm it.

**Fix** (`isForkOverdue` in `replication/routing.go`). An owner with no inherited record to send activates the witness once its fork has been unconfirmed for 1 s, whatever the standby's reason. The witness applies the fence's rules as before, and the argument for them already covers a confirmation by any remote follower.

**Options.**

| Option | Result |
|---|---|
| Activate the witness for every fork that is unconfirmed after 1 s | Passed the script once. Rejected on paper: a takeover on a slow uplink would send its inherited log twice, and the age of those records already activates the witness |
| Let `isWitnessLogWithheld` override the new rule | Rejected on paper. A standby without lag counts as timely, so a nearly full witness in its region would never be asked |

**Cost.** Such a volume waits 1 s. If a standby is only over 1 s late with an empty fork, the witness receives the log until 1 s after the fork's confirmation, and at least until the standby's first one.

**Test.** `TestWitnessConfirmsForkThatStandbyRefusesAfterSecondRebuild`. On real processes the stop depends on placement and timing: it showed in 3 of 10 runs without the fix, and in 0 of 10 with it.
