# A former mirror's drain waited for a failed region

**Found by** the simulation, where it was an expected failure.

**How it showed.** A former mirror returned after a report's lost writes had been copied without it, and was drained. The region of one copy was `failed`, and the drain did not end until that region returned.

**Cause.** The former mirror keeps its list until each holder has repaired its copy from it, or has been down for `rebuild_delay`. A node of a failed region has no downtime, so that delay never passed. The report also had one reachable copy for the whole outage.

**Fix.** For lost writes, the time since the region failed counts as downtime. The copy is replaced like that of any dead node, and its node stays an absent holder, so nothing is discarded. Ending only the drain's wait would have left one reachable copy.

**Cost.** One more copy of each such list in the remaining regions, on a node that is not full.

**Test.** `TestDrainOfFirstOwnerEndsWhileHoldersRegionIsFailed`.
