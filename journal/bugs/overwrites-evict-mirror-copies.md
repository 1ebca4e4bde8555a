# Overwrites alone evicted mirror copies

**Found by** independent tests at the limits and of speed.

**How it showed.** At the documented size, 4,000 overwrites a second made each node drop a copy within seconds. The copies stayed away for 24 h.

**Cause.** The eviction compared the live bytes with 87%, and overwritten blocks added over 4 points to them. The node freed those early only above 88%. A lower limit of 84% then applied for a day, to hide the resulting oscillation, and the documented size is 84.03%.

**Fix.** A node evicts by a lower bound of its settled bytes, and the controller's evictions omit the transient bytes too. Overwritten blocks are freed without delay from 84%, so that they do not keep a copy from starting either. The lower limit is deleted: 2 points still separate a copy's start from its eviction.

Transient bytes that keep a node above 90% for 3 s count after all. Without that bound, nodes with a slow disk stayed at 95% with a quarter of their space in mirrors' copies, and [overwrites failed](two-slow-disks-cause-enospc.md).

**Cost.** Up to one more step of the index in each tick, between 84% and 88%.

**Test.** `TestOverwritesEvictNoMirrorCopy` fails without the fix. `TestEvictedMirrorCopyReturnsOnceItFitsWithAMargin` replaces the test of the lower limit.
