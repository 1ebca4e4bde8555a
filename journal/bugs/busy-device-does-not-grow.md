# A device with a long queue of writes did not grow

**Found by** an independent test of the fix for [a kill during a resize](kill-during-resize-hangs-devices.md), which had caused it. No release had it.

**How it showed.** A volume limited to 2 MB/s had 32 MiB of writes in its queue, and was resized. Its device still had the old size after 150 s on Linux 6.1, and after 120 s on 6.12.

**Cause.** A drain had 10 s in all. Its read waited behind the writes for longer, so the reply passed after the attempt had ended, and each attempt repeated that.

**Fix.** The timeout exists because another request may need the memory of the withheld reply. So it now runs only while a reply is withheld, and restarts with each other reply of the frozen queue.

| Rejected option | Reason |
|---|---|
| Restart it when the driver's count of pending requests falls | That count omits requests in the I/O scheduler, and can rise before the freeze |
| Restart it with any reply, frozen or not | A stopped child would let a program's read wait forever |
| Undo the earlier fix | A kill could hang every device of the machine again |

With the fix, the same device grew after 27 s on 6.1 and 13 s on 6.12, in one run each.

**Cost.** A program's small read can be the withheld one, and then waits for the whole drain instead of 10 s at most. New requests already waited that long.

**Test.** `TestDrainTimesOutOnlyWithoutProgress`.
