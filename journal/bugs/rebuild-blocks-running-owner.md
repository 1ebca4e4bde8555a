# A rebuild blocked a running owner whose remote followers were both absent

**Found by** an independent check of the promises under load. 91abe14 passed.

**How it showed.** East was lost, and a volume in north got both remote followers in west. The quorum was then rebuilt from east and north. The volume stayed blocked, although its owner ran throughout.

**Cause.** Every recovery required the seal of one remote follower. 91abe14 kept a follower in east, and so met that rule by chance.

**Why the recovery is safe.** Beside the owner's own seal, a follower's serves two purposes.

1. It can show that a restarted owner's disk was restored. The process that has served the epoch has not restarted, and its answer carries its incarnation.
2. It can reveal a later epoch that the rebuild has missed. Each epoch that has served is stored in two regions, so a rebuild that has read two whole regions has missed none. The cluster's record now says whether it has.

**Fix.** If both hold, the owner's seal suffices for an epoch on the same process (`canRestartWithoutFollowers`). The reconciler then gives it a follower in the returned region. A restarted owner still waits for a follower, and so does any owner after a forced rebuild. `blocked_reason` names the followers.

**Cost.** None.

**Tests.** `test/simulation/rebuild_absent_followers_test.go`.
