# The status page showed the wrong incident, and called answering nodes silent

**Found by** an independent test of the status page in a browser.

**Symptom.** A node failed and returned during a region's outage. Once both had ended, the page and a bare `incident show` gave only the node's incident, with "Lost writes none". And with the nodes of two regions killed, the page said that no node of the third answers.

**Cause.** Both took the incident with the highest ID, which is the one that began last. The notice looked only at each node's state, and a node that hears no other region is `down` although it answers.

**Fix.** The page takes the incident that ended last, and `incident show` the one that began or ended last. The notice says that no node answers only if each has the cause `silent`.

**Tests.** `TestPageShowsTheIncidentThatEndedLast`, `TestPageDistinguishesIsolatedNodesFromSilentOnes` and `TestIncidentShowDefaultsToTheOneThatEndedLast` failed without the fix. `TestStatusPageOutlivesItsRegionUnderTLS` already covers the change of controller under TLS.

## A hidden loss, uncounted volumes and clones

**Found by** a second independent test in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "Lost writes none" after a region's loss of 263 writes, beside a later incident | The page showed only the ongoing incidents among the last ten | It reads all incidents, and keeps those with lost writes or an unknown loss. The loss of a volume without a new owner is unknown |
| 1,667 volumes were down, the page named 643, and the failback counted those as progress | Only an incident counted them, and a node's incident opens late | `unserved_volume_count` in the API, the command line, the metrics and the page. Each row has a reason |
| A clone looked like an outage | The page ignored `is_cloning` | It shows `cloning`, and the API counts clones apart |
| The bar of the resynchronization ran backwards | A finished copy leaves both sums | The page shows the remaining bytes and no bar |
| A slow, full or blocked node looked healthy | The table had only `state` | It has the cause, `is_full` and the drain's reason |

**Cost.** Each open page has the controller summarize up to 1,000 incidents every 2 s, instead of ten.

**Tests.** Those of `internal/statuspage/answers_test.go` run in Chromium, and each fails with the earlier page.
