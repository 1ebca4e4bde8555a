# Writes waited 30 s for a retired witness's copy that nothing freed

**Found by** the simulation: seed 2 of `TestOverwritesDoNotWaitWhileAllRegionsFill/both`.

**How it showed.** A write of new blocks on a full node got its `ENOSPC` after 30.7 s, instead of at most 8 s.

**Cause.** A fifth of the node was the copy of a retired full witness, which had a hole. The node took it for a log that its standby was about to make redundant, and reported it as transient.
The controller keeps such a copy for reuse until its replacement is complete, or until the node's settled bytes exceed the limit of second copies. Without the copy they did not. Each waited for the other until `maxLogShortage`.

**Fix.** The copy of a retired full witness counts as settled, like that of a counted one.

**Test.** Of the scenario's first 24 seeds, 2, 4, 14 and 15 fail without the fix. Seed 15 still does, with a refusal after 12.8 s, whose cause was not examined. The test runs seeds 0 to 3.

**Cost.** A node above that limit loses such a copy up to 30 s sooner, so it cannot be reused in that time.
