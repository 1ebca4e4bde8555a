# Four limits of full nodes that stay

**Found by** a review of the journal. None loses data. Each attempt below removed its symptom, made something worse, and was undone. Each test is expected to fail.

## Full followers refuse the overwrites of an owner with space
This is [fixed](provisioned-ranges-get-enospc.md) while the standby has every write. The first attempt changed only the owner, which admitted an overwrite into the reserve of a complete standby.
With both followers at 94%, the standby refused the records and eight writes of 32 KiB took a witness of 6 MiB to 100%, where its node's own volumes get `ENOSPC`.

Once the standby has missed a write of the group, no rule can admit the overwrite. The standby must keep the old block for its only state, and the witness never had it. Either would need a block that it does not have.

## An exposed volume stays exposed if both followers are nearly full
`TestWitnessBackfillsNothingUnlessAllFits`. A witness with room [ends the exposure](exposed-on-a-nearly-full-standby.md). The attempt let the standby unpin while the group is exposed, and it caught up.
But [a catch-up in place has no state until it ends](full-standby-gives-up-its-state.md), and no witness completes an exposed standby.
The loss of the home region alone would then lose the whole volume, instead of the writes since the hole. If the two followers together cannot hold both versions, some moment has neither state whole, so there is no third behaviour.

## A trim does not free the older ranges of a witness
`TestTrimFreesAWitnessWithSeveralRanges`. A witness that [can fetch its gaps](exposed-on-a-nearly-full-standby.md) frees the data. The attempt unpinned the witness at a trim. That freed the data, and passed the scenarios of witnesses and relays.
But an unpinned range is valid only in a chain that reaches the horizon, and the relay adds one range at a time. With the owner's link to the standby cut, the standby
caught up within 60 s without the change, and did not with it. A full witness needs that relay to get empty. A relay of unpinned ranges would have to fetch from
the newest range backwards, as a recovery does. That was not built.

## A write burst leaves mirrors without a full copy
This has [its own entry](mirrors-after-a-burst.md).
