# A node with a reused name never served after a rebuild

**Found by** an independent test of administration.

**How it showed.** A node was removed, the quorum was rebuilt, and an empty node was added under that name. It was `up`, and its `protected` volumes did not recover from a region loss.

**Cause.** The rebuild forgot the last incarnation of the name. The node got incarnation 1, and its running peers, which remembered 2, refused its sessions.

**Fix.** A node of which a rebuilt quorum knows no process registers above 1,000,000 times the quorum's generation. A process that the empty quorum registered, or whose incarnation is too low, restarts by itself.

Dumping removed peers was rejected, since only a node that does not answer may know the highest incarnation.

**Cost.** `node list` shows large incarnations after a rebuild.

**Tests.** `TestNodeWithReusedNameServesAfterRebuild` failed without the fix. In the script that showed the bug, all four volumes were writable 12 s after the region's loss.
