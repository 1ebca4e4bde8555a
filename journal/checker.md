# The history checker

## Problem
Checking a register history for linearizability is NP-complete in general, and a fleet run has tens of millions of operations on overlapping ranges.

## Options
- A search for an order, per sector. Rejected without building: it cannot express a prefix across sectors or volumes, which is the main promise.
- Trust nothing but payloads, and infer the order from acknowledgement times. Rejected: with several connections, the arrival order of replies is not the owner's order.
- Chosen: take the order from the (epoch, sequence) in each reply, verify that it agrees with real time, and replay it. An unanswered write must fit into a sequence that no acknowledged write has.

Only sectors that some read covers are tracked, so a large trim costs nothing. An undo log covers only writes that a later failover removes, since all forks are known before the replay.

## Result
A history of 2,546,099 operations on 4,000 volumes was 46 MB, and was loaded and checked in 2.7 s with 6.5 s of CPU, on a shared 32-core machine. Larger histories were not timed.

Each test scenario is a pair of histories that differ in one detail. Random histories of a correct owner, with resends and decreasing forks, guard against false alarms.
