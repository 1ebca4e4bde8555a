# A busy node with a fault got no verdict

An independent test of load shedding found both cases on real processes. No release has them.

## How it showed
- One of three evenly loaded nodes got 22 ms of network delay. It shed half of its volumes and was never declared slow, so its remaining volumes and those that it mirrored kept writes of 24 ms instead of 0.5 ms.
- One of two nodes shed load during a mild fault, which ended. The other then got 200 ms of delay, and kept its volumes.

## Cause
A verdict waited while the node had groups for which its mirrors had no room. That room is a limit relative to the mirror's share, so it never appeared, however idle the mirror's machine was. In the second case, the limit came from any earlier step of the mirror, and not only from a saturation.

## Fix
- A mild outlier's verdict is postponed at most once in a series of outliers, and only if overload is plausible: its peers are busy, or it has a long round trip and more than its share.
- A mirror refuses a severe outlier's excess only for 10 minutes after it was such an outlier itself.

## Cost
A machine that is still an outlier after two steps now loses all its groups and its mirror roles, even in a burst. Beside busy peers, a disk that is 3 to 6 times slower gets its verdict after 10 s, and sheds load from the fourth second on.

## Tests
`TestMildFaultOfABusyNodeGetsItsVerdictInBoundedTime` and `TestSevereFaultGetsItsVerdictAfterThePeersHaveShedLoad`.
