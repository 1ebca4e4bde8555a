# A free node got no mirror copies during a region's outage

**Found by** a simulated scenario, which was an expected failure.

**How it showed.** A failed-over volume's mirror was on a node without room for its copy. An empty node of that region returned, and the volume still had one full copy.

**Cause.** The review that moves such a mirror is a part of the balancing, which does nothing while a region is not active or the volume is not `protected`.

**Fix.** The move is a part of the reconciler's target. If the mirror's node has no room for the copy and another node has, that one becomes a learner.
The first fix kept it in the review. That ignored volumes with one local copy, counted evictable copies as used space, and left the group without a synchronized mirror for a moment.

**Cost.** The owner sends its log to both mirrors during the copy.

**Test.** `TestFreeNodeGetsMirrorCopyDuringRegionOutage`.
