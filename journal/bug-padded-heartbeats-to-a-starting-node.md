# A starting node receives padded heartbeats continuously

**Found by** an independent review of the limit in `TestRebootCopiesOnlyChangedBlocks`.

**How it shows.** While a started node had no controller, a remote peer sent 50 KB/s, against 4.9 KB/s when steady, in 2 of 2 runs. At a044907 it sent 3.2 KB/s.

**Probable cause.** The node refuses sessions until it has registered. The peer reopens its lease session at every tick, and each session begins with a padded request.

**Not fixed.** No fix was attempted, and no test shows it.
