# A closed client's writes are not canceled at the tenant's connection limit

**Found by** an independent test of the fix for [refused connections](refused-connections-stall-shared-attachment.md), which had caused it.

**How it shows.** The live clients of an attachment wait until the volume's limits have admitted a closed client's writes or prepayment.

**Cause.** Only a reconnection cancels them, and the node refuses the trial connection that precedes it.

**Not fixed.** The refusal is the same at the limit, where a reconnection could succeed, and above it, where it cannot. Another client can also take the freed connection.
Reconnecting anyway would replace a bounded delay with an unbounded stall. A fix needs a change of the protocol: a connection that takes over
its session's account before the earlier one ends, or a command that discards writes. Both affect the order of resent writes, and neither was attempted.

**Test.** `TestPrepaymentsOfClosedClientsAreCanceledAtConnectionLimit` is marked as expected to fail.
