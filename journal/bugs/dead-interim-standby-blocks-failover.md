# A dead interim standby blocked a failover

**Found by** an independent test of [the interim standby](slow-failover-after-standby-outage.md).

**How it showed.** The standby was down until an interim standby had received some writes. The standby returned, the interim one died before it had caught up, and the home region was lost. The volume had been `degraded`, and its failover waited for the dead node. a044907 fails over with all data.

**Cause.** The interim standby was counted. The witness stopped receiving the log, so one range existed only on that node. A recovery also had to seal it.

**Fix.** The interim standby is a learner (`coordinator/interim_standby.go`). The owner counts neither its confirmations, its leases nor its ranges, so the standby and the witness hold exactly what they hold at a044907. The rules that stopped the witness and that gave the returned node its role back are removed.

The witness now has the interim standby's writes too, and may have discarded the versions that those overwrite. A recovery therefore fetches the interim standby's ranges first, and then the holes below them from the witness (`transfer/interim_fetch.go`). In the other order, an interrupted fetch would leave a prefix that lacks versions. If the interim standby cannot be read, the witness supplies everything.

The new tests found a second cause. A witness that had not heard a lost owner for 3 s counted as cut off while that owner's last status was still valid. The controller then named a new standby, which the failover had to seal. The witness's silence now counts only until the owner's last reply.

**Cost.** During the outage the log crosses two links instead of one, and the witness needs space for all of it, as at a044907. `estimated_recovery_seconds` assumes a fetch from the witness, and is too high while the interim standby is up.

**On real processes.** About 35 MiB were written during the outage, the witness's link carried 1 MB/s, and the machine was overloaded. With the interim standby dead, the build before the fix had not failed over after 80 s. With the fix, three runs took 39 to 55 s and had identical data. A fourth, beside four other clusters on four cores, had not finished after 80 s, and its logs were not kept. With the interim standby up, six runs took 15 to 25 s.

**Tests.** `TestFailoverDoesNotNeedADeadInterimStandby` fails without the fix. `TestFailoverCombinesTheWitnessWithSeveralRangesOfTheInterimStandby` checks the fetch, and fails with the second cause.
