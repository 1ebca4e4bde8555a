# An unregistered node offers no tail to the spare

**Found by** an independent test of the core protocol at 77829a80.

**How it showed.** In the simulation, a region was down, the witness was unreachable, and the owner restarted without a controller or a mirror. The spare never got the unconfirmed write.

**Cause.** `isOfferedTo` had its own list of roles, without the spare.

**Fix.** Both kinds of offer use `remoteRoles`.

**Test.** `TestUnregisteredOwnerOffersItsTailToTheSpare`.

**Cost.** None.
