# A synchronous write was answered above a hole in the remote copies

**Found by** the simulation, with seed 9739076 at e32d651e. 77829a80 has the same rule.

**How it showed.** The owner crashed with sequence 120 on its disk. The standby had already fetched the mirror's tail through 126, and was promoted while the restarted owner answered the seal. The former owner became the standby. A FUA write of sequence 127 was answered while that standby still lacked 121 to 126, so the loss of the new owner's region could have left it behind a hole.

**Cause.** A promotion kept [`is_remote_prefix_whole`](../remote-prefix.md) whenever the old owner was intact. That means only that it has every acknowledged write, and a fork can include unanswered ones.

**Fix.** The flag is also cleared if the fork exceeds the intact owner's end.

**Cost.** After such a promotion, flushes wait until another region has those writes.

**Test.** `TestRemotePrefixEndsWithAForkBeyondTheIntactOwner`. The seed passes. The case was not shown on real processes.
