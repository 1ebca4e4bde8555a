# A restart opened the growth reserve to a refused tenant

**Found by** a review of the journal.

**Symptom.** A tenant whose new data got `ENOSPC` could write again after the node's restart, and take the space that was kept for the others.

**Cause.** The shares of recent growth were only in memory.

**Fix.** A replica's metadata saves its share whenever that has changed by 1/512, and a start restores it.

**Cost.** A filling node saves the metadata of its growing groups once for each 1% of its capacity that it logs.

**Test.** `TestRestartedNodeKnowsWhoFilledIt` fails without the fix.

[Four limits of full nodes](full-node-limits.md) remain.
