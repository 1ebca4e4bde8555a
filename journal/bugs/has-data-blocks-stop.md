# A check for a blank volume blocked a host's stop

**Found by** an independent test of the clients, by reading.

**How it showed.** Without an owner, the handler of `/v1/has-data` did not return after its cancellation.

**Cause.** Its requests wait until the attachment ends, and a stop ends the attachments only after every handler has returned.

**Fix and cost.** The handler returns with its context. Its requests still run until they are answered, or the attachment ends.

**Test.** `TestHasDataReturnsAtCancellationWithoutOwner`.
