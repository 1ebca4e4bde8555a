# `status` warns of a link that delivers its guarantee

**Found by** `TestStatusWarnsOfALinkBelowTheGuarantee`, which failed for some seeds after unrelated changes of timing.

**How it showed.** Two nodes sent 4 MB/s for 3 s, and `status` said that their region delivered only 1.8 MB/s.

**Cause.** The controller adds the nodes' last samples, which are not aligned. One node's sample covered the burst and was saturated, and the other's did not cover it yet.

**Fix.** A node reports saturation only if its last two samples and its running one have it. That time spans the other nodes' last samples.

**Test.** The same test.

**Cost.** The warning needs 6 s of queued log instead of 3 s.
