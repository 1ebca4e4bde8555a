# A free node got no mirror copies during a region's outage

**Found by** a simulated scenario, which was an expected failure.

**How it showed.** A failed-over volume's mirror was on a node without room for its copy. An empty node of that region returned, and the volume still had one full copy.

**Cause.** The review that moves such a mirror is a part of the balancing, which does nothing while a region is not active or the volume is not `protected`.

**Fix.** While the balancing is off, the review still moves a mirror if the region has no second copy of the group, the mirror's node has no room for one, and another node has. It discards no copy.

**Cost.** The group has no synchronized mirror for the moment of that change. At most four mirrors leave a node at once.

**Test.** `TestFreeNodeGetsMirrorCopyDuringRegionOutage`.
