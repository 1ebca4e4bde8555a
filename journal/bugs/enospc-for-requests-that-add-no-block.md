# A full standby caused `ENOSPC` for requests that add no block

**Found by** the simulation: 14 of 5,000 seeds of `TestRandomFaultsOnFullNodes` failed. The failures had three causes, and a fourth appeared after their fixes.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 9 | An unaligned trim or write-zeroes that frees blocks failed at once on a standby at 99 to 101% | Its edge blocks had to fit in the standby's reserve, which ends at 100%. An overwrite, which frees less, had another 1/64 of the capacity | Such a request gets the space and the wait of an overwrite |
| 3 | An overwrite failed after 3 s, while the standby lacked only unconfirmed records | The standby stores a refused record after 3 s without progress, and again 3 s after it loses its reserve. The overwrite's own 3 s could end first | The overwrite waits for as long as the standby's next record, and the overwrite itself, fit in its space for overwrites |
| 2 | The standby had been beyond its limit until 0.1 to 0.2 s before the refusal | The check was wrong. It compared the standby's present fill with a decision that rests on its last report | The check also accepts an excess within the last 5 s, but only while the last report that the owner has received shows no space |
| 1 | An overwrite failed just after the deletion of its volume's snapshot | The lookup used the snapshots from before its read of the index | It uses those at its end |

**Tests.** `TestUnalignedZeroingFreesSpaceBeyondTheUsableSpace` and `TestOverwriteWaitsForARecordThatTheStandbyHasRefused` fail without the first two fixes. The last row has only its seed, 3181, which a change of timing moves.

**Cost.** An unaligned trim that cannot succeed gets its `ENOSPC` up to 3 s later.
