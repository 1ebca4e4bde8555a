# A full node closed the wrong drill first

**Found by** an independent test of full nodes.

**Symptom.** A drill that retained 4 KiB closed before the one that filled the node, in 6 of 6 runs.

**Cause.** The order was the number of records after each drill.

**Fix.** The node counts, in its index, the blocks that each drill retains and no snapshot does. It reads at most 1,024 changed leaves of a volume, and takes an upper bound for the rest.

**Tests.** `TestDrillThatRetainsMostClosesFirst` fails without the fix. `TestPinEstimateEqualsWhatItRetains` checks the count.
