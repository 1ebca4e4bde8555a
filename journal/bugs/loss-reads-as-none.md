# A client's loss read as none

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a takeover during a failover, the report lacked the old holder's lost writes. An `attach` that a rebuild fenced printed no list | A device discarded its unconfirmed records when it ended for any reason but a new generation | An ended device stays with the watcher until each record is confirmed or lost. `attach` waits for that | `TestFencedDeviceListsWritesThatALaterFailoverLoses` |
| That report counted one client with no loss | The takeover's device uploaded an empty list for a generation to which it never connected | No upload before the first connection | `TestDeviceThatNeverConnectedAddsNoList` |
| `is_complete: true` with no write, after 16 more failovers | A volume's forks come from its reports, and the report was evicted | The client counts the lossy forks against the generations. If one is missing, the list is incomplete, and no empty list is uploaded | `TestListIsIncompleteWithoutTheForkOfItsGeneration` |

Each test failed without its fix. On real processes, in one run each, the report listed 142 of 142 lost writes after the takeover, and `attach` listed 57 of 57 after a rebuild. After 16 more failovers it listed none of 124, with `is_complete: false`. The list itself needs the report, whose eviction is a separate bug.

**Cost.** A fenced `attach` with unconfirmed writes exits only after a listing shows their outcome, or after 2 minutes. Its clients are disconnected at once, as before.

**Regression.** An independent test of the fixes found that closed devices, which now stay with the watcher, uploaded empty lists and took some of a report's 16 entries. Empty lists of more than 16 open devices could already displace a writer's list before. A closed device now uploads only a list with writes, and such a list replaces an empty one in a full report. `TestClosedDeviceAddsOnlyAListWithWrites` and `TestListWithWritesReplacesEmptyList` failed without the fix.
