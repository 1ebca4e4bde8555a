# A returning witness replaced a working owner

**Found by** the reproduction of [a forced promotion without a lease](forced-promotion-advised-without-a-lease.md), on real processes.

**Symptom.** All nodes outside the owner's region were down for more than `node_timeout`. When the witness returned, the volume failed over to it. Nothing was lost, but the witness had to fetch the whole volume before it could serve.

**Cause.** A node that hears no other region is not up, so the owner had timed out. The recovery could start as soon as the controller reached the witness, which can precede the first contact between the two nodes.

**Fix.** A working node has no downtime while the controller reaches no node of another region. No recovery could proceed unforced during that time.

**Test.** The case "same disk" of `TestForcedOwnerServesOnceItsWitnessReturns` fails without the fix.
