# Reviews of the tests that 0.6.0 has changed

A model that did not write the change has compared each changed or deleted test with its version in 0.5.0.

## Format 5

| Test | Change | Verdict |
|---|---|---|
| `TestWitnessTransitions`, `TestSharedRegionTransitions` | Each lost its case for format 3 | The rules are gone, since no controller runs below format 4 |
| `TestSecondRemoteCopyNeedsFormatVersion4` | Deleted | The rule is gone. `TestUpgradeAddsOneSecondRemoteCopyAtATime` now checks that no default copy begins before format 5 |
| `TestFlushWaitsForHoleThatPrecedesTheUpgrade` | The standby is emptied before a conversion of the records | As strict: the flush must still wait. The check of the flag in format 3 went with its rule |
| `TestAssignmentThatRaisesFormatSettlesEarlierDeletions`, `TestOnlyAcceptedAssignmentRaisesFormatVersion` | A version replaces `has_earlier_format` | As strict |
| `TestUpgradeAddsSecondRemoteCopyOnlyFromFreeSpace` | It waits 2 s for the full node's status | The same assertions. A controller can only use what a status has reported |
| The refusals of earlier releases | The messages name releases | As strict |
| The fixtures of formats 1 to 3 | One volume declines its second remote copy, and another gets it | Stricter |

## Flushes that the host answers

| Test | Change | Verdict |
|---|---|---|
| The simulation's holders | They watch the permission, and a paused one does not reconnect | As strict. Only the new mode switches pause a host, and each acknowledgement and record gets one more check |
| The path "write acknowledged beside an unrevoked host" | It is rare in the random seeds, not required | New in this release. Two scenarios require it |
| The mutation of `mayBeResent` in `nbd.yaml` | `if false` became `if mayBeResent && false` | The same mutation |

## Backups

The manual's shell recipe is gone, and with it the four tests that ran it. `changed_blocks_test.go` still checks the dirty bitmaps with `nbdinfo`, and `host_test.go` does so through an attachment.

| Deleted test | Replacement | Verdict |
|---|---|---|
| `TestIncrementalBackupOfZerosAndResize`, `TestIncrementalBackupChain` | `TestBackupChainRestoresAtEveryKeptPoint` | Stricter: 12 points with trims, zeros, resizes, switchovers and deletions, and a bound on each upload |
| `TestIncrementalBackupOfPostgres` | `TestBackupOfPostgresSurvivesFaultsAndTheClustersLoss` | It adds faults and a new cluster. It restores only the full backup, so the comparison of an increment's bytes and the bound on its size are now those of the chain's test |
| `TestBackupRecipeRefusesToBreakItsChain` | None | The rule is gone, since a user names neither snapshots nor files |

## The shared uplink and compression

| Test | Change | Verdict |
|---|---|---|
| `TestLossWindowHoldsThroughBurstsOnASharedUplink` | No longer an expected failure, with more loads and models | Stricter |
| `TestCompressedSizeDoesNotRevealThatTwoBuffersMatch` | Replaced by `TestSizeDoesNotRevealThatTwoSectionsMatch` | As strict for two groups, in both encodings. One group's writes are now compressed together by design |
| `TestCompressorBacksOffAndResumes`, and the compression in `TestBacklogOfEitherSideOpensStripes` | Deleted | The backoff and the transport's detection of saturation are gone |
| `TestBothSidesLearnWhatCompressionSaved` | Each encoding, and the sender's count | Stricter |
| `TestVolumeStatsShowEachCauseOfDelay` | Random data | As strict |
| The three tests of `bandwidth_fall_test.go`, the two of slow links in `limits_test.go`, `TestRegionResynchronizesUnderMoreLoadThanItsLinkCarries`, and the saturated seeds of `TestRandomFaults` | None, but their data now shrank by half | Softened: a fall to 1/16 had become one to about 1/9. They now write incompressible data, and pass |

The other end-to-end tests that slow a link or count its bytes already wrote random data. The simulation compresses only in the tests that ask for it.
## Recovery first, and a late controller

No test was deleted.

| Test | Change | Verdict |
|---|---|---|
| The tests that read the summary or the metrics | They call from a task | As strict |
| `TestScrapesShareOneVisitOfTheGroups` | It advances the clock instead of backdating the summary | As strict |
| The simulation's calls to nodes | A reply is delivered at its arrival, off the loop | As strict, and it matches the controller |
| The simulation's faults | `late controller` is new | Stricter |
| `hasOnlyContentChanged` | It also accepts the reason `region_loss`, if the model knows that the owner's store is lost and the report is complete and has no time bound | The check was wrong (seed 7100968). The fork is lossless, and the manual specifies no `acknowledged_until_time` then. A lost write still fails the run, and a report with a bound is still compared. `TestUncomparedStandbyReplacesALostDiskInAFailedRegion` reproduces the seed's case |
## One rule for space

| Test | Change | Verdict |
|---|---|---|
| The tests of `Allocator`, of reservations and of a fetch's space | They call the new interface | The same limits and expected values |
| `TestOneRemoteCopyAtATimeTakesTheSpaceOfSecondCopies` | Replaced by a test of permissions | The rule is gone. The new test also refuses a copy without a permission |
| `TestTransientBytesDelayAnEvictionForLimitedTime` | It passes times instead of counting ticks | The same three assertions |
| The tests of a mirror's eviction | They run the common list, with recent sizes | As strict. The sum of evictable bytes now covers every kind |
| The changed mutations of `replication.yaml` and `coordinator-placement.yaml` | They follow the moved code | Each keeps its rule and its test |
| The check of second copies, new in this release | It later exempted a third copy younger than 2 s, and every copy that begins within 3 s of a stall's end | Weaker than its first version, as the permission for several copies requires. The start of a rebuild also counts as a stall's end, and the check ignores nodes with writes or a filler. It still detects an eviction after a restart |
| `TestRebuildFinishesOnNodesThatAreFullOfSecondCopies`, new in this release | It deletes the filler once nine tenths have a remote copy | Weaker than its first version, whose filler exceeded the documented size. All copies must still finish afterwards |
## Overlapping commits

| Test | Change | Verdict |
|---|---|---|
| `TestStartedCommitsSurvivePowerLossAcrossSegments` | `StartCommit` may refuse a commit that fills its segment, and a durable write syncs only its own range | The rule that it starts such a commit on a thread is gone, since its caller does. Any other refusal still fails, and the disk is stricter |
| The fixtures of store formats 1 to 4 | Each is also raised to format 5, and compared after a power loss | Stricter. No released fixture has changed |
| `writeFixture` | It may overwrite the fixture of an unreleased format | As strict for released formats, provided that each release raises `releasedFormatVersion` |
| `TestSmallCommitTakesOneRoundOfWrites`, `TestFrameCopiesOnlyMisalignedData`, `FuzzDecodeSuperblock`, the two tests of `followerCommit` | New parameters and names | The same assertions |
| The simulation's `ENOSPC` check | It also observes a store's fill when the process ends | It accepts `ENOSPC` for longer, but only from a store that really was full until then |
| The even random seeds | Their disks have overlapping writes | The same checks, and two more required paths. The odd seeds keep the blocking commits |

## The delay of a mirror's rebuild

`TestMirrorRebuildDelayOutlastsLeaderAndEpoch` compared true time with a timer on the leader's clock. With leaders at a rate of 0.9, 51.2 s were 46.1 s on their clocks, of which 4 s were the absence since the last checkpoint. It now measures on those clocks, with the same tolerance, cases and seeds. It is as strict: it fails if the absence is not saved (60.2 s), and if a new epoch resets it (60.9 s).
