# Where the fleet's time goes

## Questions, written before the runs
1. The whole fleet carried 60% of its burst, and a quarter with the same load for each node 79 to 91%. Is that the machines, or the number of a node's peers? The same 48 machines run as one fleet, and as four quarters at once.
2. What do the machines and the writes wait for at full size, with `guaranteed_bandwidth` and with the defaults, which the fleet has never run?
3. How long does the loss of a node and of a region take in that burst?

One machine cannot answer them: 48 nodes at this rate need 192 cores, and share one disk there. A quarter has a fifth of the peers, which is the first question.
