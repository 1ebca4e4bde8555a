# Two pauses of a whole region made one node slow

**Found by** one failure of `TestStallsCauseNoFailover`: north-2 was declared `cpu_starved`, and four volumes moved.

**Wrong guess.** The machine was overloaded at that time. But the logged run share, 0.0185, is 0.1 s of the test's own pause of 5.4 s.

**Cause** (read from the code and that log). A sample is compared with the peers' last ones. The first node to report a pause of its region is compared with samples from before it. Two such reports give a verdict, if only the peer had a normal sample between them.

**Fix.** When a later report shows that the stall was shared, the stalled nodes' evidence is discarded. Requiring three pauses would only have made it rarer.

**Test.** `TestPausesOfWholeRegionMakeNoNodeSlow` fails without the fix.
