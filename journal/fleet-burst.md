# The fleet's burst with three copies

## Question 1, written before the run
A quarter fleet of 91abe14 carried 74 to 85% of its burst with stores that were at most 42% full, and 57% under the [real-size condition](fleet-real-size.md). A node used one or two of its four cores, and a store's commit took 1.7 to 3.1 ms on a disk that needs 0.5 when idle. One machine cannot show why: its nodes share one disk and have no network between them.

What limits a 4-core node in the burst: the machine's network, its disk, the collector or the engine? The smallest cluster with the fleet's load for each node, a choice of partners and a hot volume is a quarter: 12 nodes. Bare TCP and raw syncs are measured alone and beside the load.

## Question 2, written before the run
The first run was limited by the machines' CPU, and its writers also waited for the budget and the collector. Since then a commit, a read and an index merge cost less, and `guaranteed_bandwidth` exists. Does a quarter now carry its burst, and does compression of the WAN traffic help where the network costs CPU for each byte? Do two remote followers and the new mirrors hold through the loss of a region in a burst, a further node's loss and the failback, with real steal and real links? One machine has neither.
