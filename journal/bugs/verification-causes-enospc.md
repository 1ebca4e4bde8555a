# A verification made overwrites fail with ENOSPC

**Found by** an independent test of the core.

**How it showed.** `volume verify` ran for 35 s on nodes at 93%. They reached 100%, and overwrites failed, also those of another volume.

**Cause.** A digest's pin retains each block that is overwritten. The owner admitted those writes as overwrites, and nothing ended the pin.

**Fix.** Each node ends such a pin above 90%, and the verification fails with that reason. A fixed limit would keep a returned region `resyncing`, since survivors stay at 89%. So a pin may always add 1 point, and up to 97% it may add 3.

**Cost.** A verification of a busy volume on a nearly full node may never finish. The comparison of a returned region then repeats until the load or the fill falls.

**Test.** `TestVerificationGivesItsSpaceToOverwrites` fails without the fix.
