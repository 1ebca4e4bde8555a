# A mirror's copy was evicted while the returned standby was incomplete

- **Found by:** [a run on 12 machines](../fleet-burst.md). While a region resynchronized, the volumes with one full copy rose from 111 to 169 within 16 s.
- **Cause:** a mirror's copy is a third copy, and the first to be evicted, if the record counts a standby that was once complete. A suspended standby counts again as soon as its node returns, long before it has caught up.
- **Wrong guess:** that repair ignored its order. Volumes without a complete mirror were about as frequent among the pending ones as among all, which evictions during the repair can also explain.
- **Fix:** `FindCompleteStandby` omits a standby that awaits its comparison, as `full_copy_count` does. The record lists it from its region's failure until it has caught up and matched, so nodes need no new field. The same now holds for a standby that is still counted in a failed region.
- **Remainder:** the record does not show the failure of a standby's node until that standby is suspended, so the mirror is a third copy until then. That was [fixed later](mirror-copy-dropped-while-standby-is-down.md). By the code, the same holds during the catch-up after such a failure, which was not reproduced.
- **Test:** `TestMirrorKeepsItsCopyUntilTheReturnedStandbyIsComplete`.
