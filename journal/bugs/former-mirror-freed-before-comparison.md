# A former mirror was freed before the standby's comparison

**Found by** an independent test of the [rule for discards](../discarding-copies.md).

**How it showed.** A volume was served away from home. That region failed, and a bit flipped on the former owner's disk. On its return the former mirror was deleted at once, on a node that was 7% full. The other region was lost during the catch-up, and the block was unreadable.

**Cause.** The standby's prefix was accepted as proof on every node. It was meant for nodes whose standbys need the space, and it says nothing about the blocks' content. Only the home region's target retained the copy.

**Fix.** The prefix is proof only if the former mirror's node is short of space and holds a standby. Any standby counts, since a complete one needs space to follow its volume's growth.

**Cost.** A former mirror keeps its space, and a drain of its node waits, until the comparison. On a full node with a standby the same three faults can still lose the block, which the known issues list. The alternative there is a region that never gets a complete copy.

**Test.** `TestFormerMirrorStaysUntilTheStandbyIsCompared` fails without the fix. `TestFullNodeGivesUpAFormerMirrorBeforeTheStandbyHasCaughtUp` now places a standby on the full node.
