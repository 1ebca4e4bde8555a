# Nine pairs of documents contradicted each other

**Found by** an independent listing of the promises. Where a pair concerned data or recovery time, the stronger promise had to become true, or be shown impossible.

| Subject | Result |
|---|---|
| A takeover within 6 s, also in a burst | The promise stands. [fleet-recovery.md](../fleet-recovery.md) has the work and the measurements |
| When a rebuilt standby is dropped | The stronger one is now true: a complete copy always stays |
| Overwrites on a full node | Three pages had three lists. They link to one. A block that a snapshot holds needs a second block, so no store can promise every overwrite |
| The conditions of the 5 s | The README named those of a fall of bandwidth, and links to the others. A backlog that a much slower witness link cannot carry in 5 s was answered before anybody could know of the cut |
| Which copies are verified before a region is active | The standbys. No other copy can be promoted or counted before its own comparison, so the README now says that |
| The exception to "resynchronization first" | It includes a lost disk. Without a reachable compared copy, the only alternative is no service |
| A mirror's failure domain, the timeout of a stalled client, and the number of clones in one command | The wrong page was corrected |

The same test found that 77829a80's upgrade step 3 could stop a second node too early, and that a rebuild needs the lost region's controller on another machine. Both pages now say what to do.

**Cost.** None. **Test.** `TestManual` runs these pages' commands; no test compares their prose.
