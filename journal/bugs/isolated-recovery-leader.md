# A recovery leader that could not reach epochvol replaced no pod

**Found by** an independent test of the clients.

**How it showed.** A region was cut off from the other regions' storage, and still reached the API server. The volume failed over, and after 180 s its pod still ran on the hung device.

**Cause.** The leader of `epochvol-recovery` ran in that region. It only logged each failed listing, and kept renewing its Lease.

**Fix.** A leader resigns after 20 s without a listing, and campaigns again 6 s later. Campaigning only after a successful listing was rejected: while no epochvol controller answers, a leader must still remove the gates of pods with other drivers' claims.

**Cost.** While no epochvol controller answers at all, the leader changes about every 25 s. A pod that is created during such a change can miss its placement.

**Test.** `TestLeaderThatCannotListVolumesResigns`.
