# A listing of lost writes asked a holder that had just been replaced

**Found by** `TestRemovalDoesNotCallTheUnreachableHolderThatItRemoves`, after [the reconciler](../reconciler.md) had changed the timing of its third seed.

**Symptom.** A lost write was listed as `corrupt`, although a holder had it intact.

**Cause.** The listing read the report's holders once. A drain then committed a new holder, and the drained one deleted its copy before it answered. The other holder's block was corrupt.

**Fix.** A page that fails or has a corrupt write is read again if the holders have changed meanwhile.

**Test.** That scenario fails without the fix. It reaches the race only through its timing.
