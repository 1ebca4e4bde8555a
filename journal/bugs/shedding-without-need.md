# Nodes shed groups under a load that they carried

The controller's logs of two runs on 48 machines showed it. No release has it.

## How it showed
During the fill and the steady load, 36 of the 48 nodes shed load, at up to 10 handovers a second. Each handover pauses a volume, and disconnects a client with a fixed URI.

## Cause
A delay of 5 ms above the median sufficed after 3 to 6 s, and most shared machines have such episodes.

## Fix
An excess below 12 ms causes a step only once the node's mean delay shows it too. [Shedding load](../load-shedding.md#steps-without-need) has the numbers.

## Cost
A machine with a lasting excess of 5 to 12 ms sheds after about 20 to 60 s. The fleet has not run with this rule.

## Test
`TestSmallExcessDelayMovesGroupsOnlyIfItLasts` had 36 handovers without the fix, and has none before the delay lasts.
