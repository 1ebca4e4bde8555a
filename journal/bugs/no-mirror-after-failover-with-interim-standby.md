# No mirror after a failover with an interim standby

**Found by** an independent test of [the uncounted interim standby](dead-interim-standby-blocks-failover.md).

**How it showed.** After a failover into a region of two nodes, the volume had no mirror.

**Cause.** The interim standby stayed in the record as retired until the volume was `protected`, and the placement chose no listed node as a mirror.

**Fix.** A retired interim standby is eligible as the mirror.

**Failed attempt.** Dropping its entry at once violated the simulation's invariant that no follower is dropped before the standby is complete.

**Test.** `TestInterimStandbyBecomesTheMirrorAfterAFailover` fails without the fix. The original case passes on real processes.
