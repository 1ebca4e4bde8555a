# A rebuild of the quorum forgets the regions' states and the drains

**Found by** an independent test of the operator's tools.

**Symptom.**

- A returned region was `active` at once, unless an open report named it. Its standbys were never compared, and with an injected difference a move served the wrong block.
- A region that stayed down was `resyncing` for a minute. Its incident ended, and false ones followed.
- If all nodes had restarted, every drain was cancelled.

**Cause.** Only the quorum stored a region's state, and the nodes had the drains only in memory.

**Fix.** Each assignment carries the states of the regions that are not active, and a change of a region now sends one. A node stores them with the quorum's revision, and the drains in its directory. The rebuild restores those of the node with the highest revision. A failed region of which a node answers becomes `resyncing`, since `failed` would fail its volumes over.

The tester proposed to put the states into the directory. A controller of 77829a80 sends that only when a node's record changes, so an outdated `failed` could have stayed in it. Its assignments instead clear the stored states.

**Tests.** `TestRebuildKeepsTheStateOfARegion` and `TestRebuildKeepsADrain`.

**Cost.** Each node makes one small commit when a region changes its state. Nodes of 77829a80 store neither, and a rebuild from them behaves as before.
