# The upgrade check read from an outdated URI

**Found by** a run of `scripts/check-upgrade` from a044907, with the controllers first.

**How it showed.** `nbdcopy` got "no export named 'stored'" from east-2, although every volume was `protected`.

**Cause.** The script had killed and started east-1. The controller's log shows five volumes returning to it 15 s later, within 0.3 s of the failure. A direct URI ends at a handover, so the script was wrong to assume that it stays valid.

**Fix.** The script repeats a failed read only if the URI has changed. Any other failure, and any difference in the data, still ends it.

**Independent review.** It agreed with the cause, although the log does not name `stored` among the five. The first fix had no bound, and took a failed `volume uri` for a changed URI. The script now has the correction from its review.

**Test.** The script itself.
