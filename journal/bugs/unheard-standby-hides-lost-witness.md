# An unheard standby hid the loss of the witness

**Found by** reading the code of the protection states.

**How it showed.** After a failover, the witness lost its disk while the old region was still away. No remote replica had the new writes, but the volume stayed `degraded` instead of `exposed`.

**Cause.** The owner assumed that a standby which it had not heard in its epoch held every confirmed write.

**Fix.** Such a standby counts only through the epoch's fork.

**Test.** `TestUnheardStandbyDoesNotCoverLostWitness` fails without the fix. It was not run on real processes.

**Not a bug.** A former standby that is down still counts while the record keeps its copy. That is the definition of `degraded`: the remote replicas can rebuild the volume, but the standby is unreachable or being replaced.
