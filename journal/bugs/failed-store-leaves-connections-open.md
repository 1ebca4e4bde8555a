# A failed store closed handles without their connections

**Found by** an independent test of the clients, by reading. It was not shown on real processes.

**Symptom.** In a package test, the client stayed connected to a closed handle. A request that waited for a limit would get no reply.

**Cause.** `closeHandlesIfStoreFailed` lacked the call of `disconnect` that the engine's five other closings had.

**Fix.** All six use `Handle.closeConnection`.

**Test.** `TestFailedStoreDisconnectsEveryClient` failed without the fix.
