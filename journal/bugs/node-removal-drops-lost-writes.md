# `node remove` gave up lost writes, and miscounted roles

**Found by** independent tests of administration and of the commands.

**How it showed.** An old owner that was still down could be removed without `--abandon-lost-writes`, and its report never listed its 20 lost writes. A node that was added after a forced rebuild had `owner_count` 0 and later 4294967295, and could be removed while it was an owner.

**Cause.** The refusal counted only lists that were already itemized. A new node was given the groups that name it, but not its roles in them. The placement's loads had the same mistake.

**Fix.** The refusal counts both kinds. One function indexes a group on a node, whichever arrives first, and the placement indexes its groups again when a node is added.

**Cost.** The removal of a destroyed old owner now needs the flag.

**Tests.** `TestRemovalOfOldOwnerBeforeItemizationIsRefused` and `TestOwnerAddedAfterForcedRebuildHasItsRole` failed without the fix. `TestAddedNodeGetsTheLoadOfGroupsThatNameIt` covers the placement. Both scripts that showed the bug passed.
