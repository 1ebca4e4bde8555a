# The status page showed the wrong incident, and called answering nodes silent

**Found by** an independent test of the status page in a browser.

**Symptom.** A node failed and returned during a region's outage. Once both had ended, the page and a bare `incident show` gave only the node's incident, with "Lost writes none". And with the nodes of two regions killed, the page said that no node of the third answers.

**Cause.** Both took the incident with the highest ID, which is the one that began last. The notice looked only at each node's state, and a node that hears no other region is `down` although it answers.

**Fix.** The page takes the incident that ended last, and `incident show` the one that began or ended last. The notice says that no node answers only if each has the cause `silent`.

**Tests.** `TestPageShowsTheIncidentThatEndedLast`, `TestPageDistinguishesIsolatedNodesFromSilentOnes` and `TestIncidentShowDefaultsToTheOneThatEndedLast` failed without the fix. `TestStatusPageOutlivesItsRegionUnderTLS` already covers the change of controller under TLS.
