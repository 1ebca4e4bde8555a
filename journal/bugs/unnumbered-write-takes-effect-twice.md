# A resent write that passed through a node of d70e919 can take effect twice

**Found by** a review of [the design of receipts](../resent-writes.md#compatibility).

**Cause.** That release refuses the resend option as an owner, and drops a record's origin as a follower.

**Open.** Take two histories: the client's unanswered write is in the log, or another client's equal write is and this one never arrived. Without origins,
the log and the client's state are the same in both. The first needs no resend and the second needs one, so no later release can decide.
The client could end with `ErrOutcomeUnknown` instead. That would fail every busy guest at each restart of a rolling upgrade from d70e919, so it was not built.

**Test.** `TestWriteThatWasFirstSentWithoutItsNumberTakesEffectOnce` makes a node refuse the option once. The only write gets sequence 2, which is an expected failure.

**Closed** by [the end of mixed operation](../mixed-operation.md): no node of d70e919 runs beside this release. The expected-failure test is deleted.
