# A closed client's writes are not canceled at the tenant's connection limit

**Found by** an independent test of the fix for [refused connections](refused-connections-stall-shared-attachment.md), which had caused it.

**How it shows.** The live clients of an attachment wait until the volume's limits have admitted a closed client's writes or prepayment.

**Cause.** Only a reconnection cancels them, and the node refuses the trial connection that precedes it.

| Option | Result |
|---|---|
| Reconnect without the trial | Another client can take the freed connection, and a bounded delay becomes an unbounded stall |
| A command that cancels | It is behind the request that waits for the limit, so the node does not read it |
| Spare connections for reconnections | Any client can claim to reconnect, and a tenant above its share still has none |
| The new connection takes the account of the one that it ends | Chosen |

**Fix.** The device opens its session's next connection while the present one still works, instead of a trial. Beyond the tenant's share, the node admits that connection once the old one is released.

**Test.** `TestPrepaymentsOfClosedClientsAreCanceledAtConnectionLimit`.
