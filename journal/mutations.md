# Mutations

A test suite that passes proves little until it is seen to fail. `scripts/check-mutations` leaves out one rule at a time, through a build overlay.
At commit eb536f0 a test failed for each of the first 51 mutations. At a1a94e4 there were 61, and one survived: `start-advances-position`,
whose scenario passed without the rule. That test now also checks the rule itself. The last 20 rows were run at 178bb68, which has 81 mutations.
At b0249fa a test failed for each of all 90. The failures are cut to 170 characters.

- The first run, with random seeds alone, missed 13. Twelve got directed tests.
- The thirteenth is not in the table: an owner that forgets a grant's seal of an epoch that it has not adopted yet. It still never serves, because no sealed follower confirms its fork
  (`serve-before-fork-confirmed`). The follower's half of that rule is `seal-of-unknown-epoch`.
- Where the implementation meets a rule by other means, that means is mutated. A sealed replica discards nothing because its stream has ended; a removed follower is
  not counted again because the record passes through `REMOVING`; the lost range covers earlier epochs because the archive does.
- Some mutations fail a check of the rule itself before any client is harmed, such as `floor-not-raised` and `retire-while-counted`.
- The memory disk cannot show a missing system call. The `-call` rows for the two syncs use a FIFO, which the kernel refuses to sync.

| Mutation | Rule left out | First failure |
|---|---|---|
| `sealed-owner-answers` | A sealed owner answers nothing | TestSeeds: seed 3 failed at 2.797s: node east-1 answered read 23 (export v4, sectors 0+32, FUA false) after it had sealed group1 epoch 1 |
| `seal-of-unknown-epoch` | A follower stores the seal of a group or epoch that it does not know yet | TestSeeds: seed 17 failed at 21.286s: node north-1 confirmed sequence 22 of group2 epoch 3 after it had sealed that epoch |
| `discard-above-confirmed` | Only versions overwritten at or below `confirmed` are discarded | TestSeeds: seed 3 failed at 3.069s: node east-1 discards versions of group1 epoch 1 through sequence 7, and only sequence 4 was confirmed |
| `sealed-replica-discards` | A sealed replica discards nothing, because its stream has ended | TestSeeds: seed 15 failed at 19.206s: node west-1 confirmed sequence 21 of group4 epoch 1 after it had sealed that epoch |
| `trim-is-no-version` | A trim is a version, which backfill sends | TestSeeds: seed 18 failed at 17.053s: read 274 (export v1+s83abb57e, sectors 0+32, FUA false) on node east-2 matches no state from sequence 117 to 117: sector 16 of volume 1 holds w |
| `backfill-newest-only` | Backfill sends every retained version of a hole, not only each block's newest | TestSeeds: seed 18 failed at 16.537s: the replica on node east-2, with ranges [{0 152}] and horizon 152, is wrong: sector 0 of volume 1 holds write 0, expected write 80 of sequence  |
| `hole-closes-early` | A hole closes only when the follower holds what overwrote its versions during the scan | TestHoleStaysOpenUntilOverwritesArrive: seed 0 failed at 12.349s: the replica on node north-1, with ranges [{0 4}] and horizon 4, is wrong: sector 16 of volume 1 holds write 0, expected write 3 of sequence 3 (a |
| `witness-drops-early` | The witness drops only what the standby has reported complete and durable | TestSeeds: seed 28 failed at 16.327s: node west-1 has dropped sequences (0, 7] of group1 epoch 3, and no other follower is complete through them |
| `retire-while-counted` | The owner has stopped counting a follower before the record retires it | TestSeeds: seed 17 failed at 18.623s: follower north-1 of group1 is retired while the owner counts it |
| `retired-follower-dropped` | A removed follower stays named until its replacement is complete | TestSeeds: seed 18 failed at 16.112s: group1 drops follower east-1 before its standby is complete |
| `retired-follower-discards` | A removed follower keeps its ranges | TestSeeds: seed 77 failed at 11.227s: node east-1 has dropped sequences (0, 61] of group1 epoch 3, and no other follower is complete through them |
| `cut-to-last-fork-only` | A write is invalid beyond the fork of any later epoch | TestSeeds: seed 5 failed at 20.668s: the report of group1 epoch 1 counts 0 lost writes; 8 were acknowledged after fork 177, and the log ends at 216 |
| `fetch-discards-versions` | A fetch only adds data; it does not treat its fork as final | TestSeeds: seed 60 failed at 13.085s: node north-1 discards versions of group1 epoch 3 through sequence 36, and only sequence 30 was confirmed |
| `floor-not-raised` | A new epoch raises the floor to the initial `confirmed` | TestSeeds: seed 4 failed at 5.167s: group1 epoch 2 starts in another region with floor 0, below its fork 1 |
| `restart-confirms-fork` | An owner that recovers to itself keeps its stored `confirmed` | TestSeeds: seed 10 failed at 6.624s: group3 epoch 2 starts with floor 16, and no other region was known to hold more than sequence 5 |
| `unsynchronized-mirror` | Only a synchronized mirror keeps the generation | TestSeeds: seed 34 failed at 19.545s: group1 epoch 3 lost acknowledged sequence 112 at fork 111, and no report says so |
| `cut-before-commit` | A replica is cut when it adopts a committed epoch, never earlier | TestSeeds: seed 3 failed at 4.814s: group1 epoch 1 lost acknowledged sequence 14 at fork 13, and no report says so |
| `no-cut` | Every replica is cut when it adopts a committed epoch | TestSeeds: seed 4 failed at 5.448s: node east-1 holds sequences (4, 125] of group1 epoch 2, which its owner has not appended: <nil> |
| `report-omits-earlier-epochs` | The lost range covers every earlier epoch | TestReportListsWritesOfEarlierEpoch: seed 0 failed at 10.847s: the complete report of group1 epoch 2 omits acknowledged sequence 3 |
| `no-seal` | A follower seals the epoch before it describes its replica | TestSeeds: seed 3 failed at 10.327s: node west-1 has answered the seal of group1 epoch 2, and a power loss would remove that seal |
| `sealed-follower-restarts-stream` | A sealed follower refuses a new stream | TestSeeds: seed 21 failed at 5.528s: node west-1 confirmed sequence 39 of group1 epoch 1 after it had sealed that epoch |
| `grant-without-seal` | A lease grant carries every unacknowledged seal | TestSeeds: seed 8 failed at 12.996s: node east-1 answered flush 296 (export v1, sectors 0+0, FUA false) after group1 epoch 1 was fenced |
| `seal-not-durable` | A seal is durable before it is answered | TestSeeds: seed 3 failed at 8.649s: node north-1 has answered the seal of group1 epoch 2, and a power loss would remove that seal |
| `seal-dies-with-replica` | A seal outlives its replica | TestSealOutlivesDeletedReplica: seed 0 failed at 12.459s: node east-1 answered read 147 (export first, sectors 0+1, FUA false) after group1 epoch 1 was fenced |
| `one-follower-sealed` | Without the owner, every remote follower must be sealed | TestOwnerWithWitnessLeaseIsNotReplaced: seed 0 failed at 7.178s: node east-1 answered read 210 (export first, sectors 0+1, FUA false) after group1 epoch 1 was fenced |
| `no-lease-wait` | Recovery waits until the old owner's leases have expired | TestSeeds: seed 99 failed at 11.561s: node east-2 answered write 198 (export v4, sectors 32+56, FUA false) after group2 epoch 2 was fenced |
| `no-drift-margin` | The lease wait is 1.25 times the lease | TestSlowOwnerStopsBeforeFastFollowersFenceIt: seed 0 failed at 10.098s: node east-1 answered read 156 (export first, sectors 0+1, FUA false) after group1 epoch 1 was fenced |
| `no-wait-after-start` | A restarted follower assumes that it granted a lease until its start | TestRestartedFollowersWaitForTheirEarlierGrants: seed 0 failed at 7.598s: node east-1 answered read 31 (export first, sectors 0+1, FUA false) after group1 epoch 1 was fenced |
| `no-lease-check` | An owner answers only under a lease | TestSeeds: seed 20 failed at 6.821s: node east-1 answered flush 297 (export v4, sectors 0+0, FUA false) after group1 epoch 1 was fenced |
| `lease-from-receipt` | A lease counts from the sending of its request | TestGrantThatWaitedThroughPauseGivesNoLease: seed 0 failed at 13.103s: node east-1 answered read 7 (export first, sectors 0+1, FUA false) after group1 epoch 1 was fenced |
| `no-throttle` | An acknowledgement waits for room in the loss window | TestSeeds: seed 7 failed at 14.478s: sequence 59 of group1 epoch 2 was acknowledged while sequence 33 has been unconfirmed for 7.900982405s |
| `no-lag-limit` | A group acknowledges nothing at a lag of 3 s | TestSeeds: seed 7 failed at 14.478s: sequence 59 of group1 epoch 2 was acknowledged while sequence 33 has been unconfirmed for 7.900982405s |
| `acknowledge-before-durable` | A write is durable on the owner before it is acknowledged or shipped | TestSeeds: seed 2 failed at 4.201s: node east-1 has sent to another region sequence 28 of group3 epoch 1, and a power loss would leave it with [{0 27}] |
| `confirm-before-durable` | A remote follower confirms only what is durable | TestSeeds: seed 2 failed at 2.075s: node west-2 has confirmed sequence 15 of group2 epoch 1, and a power loss would leave it with [{0 14}] |
| `fetch-not-durable` | The candidate's fetched records are durable before the commit | TestSeeds: seed 16 failed at 27.792s: node north-1 has fetched sequence 8 of group5 epoch 2, and a power loss would leave it with [{0 2}] |
| `flush-before-confirmed` | A synchronous flush waits for a remote follower | TestSeeds: seed 2 failed at 2.536s: flush 110 (export v0, sectors 0+0, FUA false) was answered in synchronous mode, and sequence 22 of group2 epoch 1 is in no other region: confirme |
| `acknowledge-before-mirror` | A write waits for the mirror | TestSeeds: seed 2 failed at 0.848s: sequence 2 of group1 epoch 1 was acknowledged before the mirror or a remote follower held it |
| `serve-before-fork-confirmed` | A new owner answers nothing until a remote follower has confirmed the fork | TestSeeds: seed 5 failed at 19.296s: node north-2 answered flush 725 (export v1@2, sectors 0+0, FUA false) before a remote follower confirmed the fork of group1 epoch 3 |
| `restored-disk-trusted` | A restored disk gets a new store ID | TestSeeds: seed 263 failed at 3.365s: group1 epoch 1 lost acknowledged sequence 18 at fork 17, and no report says so |
| `start-advances-position` | A start does not advance the store's position | TestRestoredDiskIsDetectedAfterManyStarts: seed 0 failed at 10.408s: the report of group1 epoch 1 counts 0 lost writes; 1 were acknowledged after fork 3, and the log ends at 4 |
| `fetch-without-pin` | A fetch pins the end of the range that it fills | TestSeeds: seed 58 failed at 14.082s: read 370 (export v0@2, sectors 0+55, FUA false) on node north-1 matches no state from sequence 16 to 16: sector 8 of volume 1 holds write 0, ex |
| `mirror-seal-not-delivered` | A mirror's seal reaches the owner | TestMirrorSealedAloneEndsTheEpoch: seed 0 failed at 124.700s: timeout until epoch 2 |
| `no-commit-fsync` | fdatasync of a commit | TestPowerLossAfterKillKeepsWhatTheRestartFound: after a power loss, block 0 of 1 is lost: error=<nil> |
| `no-checkpoint-fsync` | fdatasync of a checkpoint's pages and relocated blocks | TestPowerLossAfterKillKeepsWhatTheRestartFound: open store /store: load checkpoint: store is corrupt: page at location=0x200000000 fails its checksum |
| `no-replayed-log-fsync` | fdatasync of the log that a killed process wrote | TestPowerLossAfterKillKeepsWhatTheRestartFound: after a power loss, block 0 of 1 is lost: error=block is unreadable or fails its checksum: group=1 volume=1 block=0 sequence=1 |
| `no-superblock-fsync` | fdatasync of a superblock slot | TestPowerLossAfterKillKeepsWhatTheRestartFound: open store /store: store is corrupt: the directory has 1 segments and no valid superblock |
| `no-superblock-fsync-at-open` | fdatasync of the superblock that a killed process wrote | TestPowerLossAfterKillKeepsWhatTheRestartFound: the second copy of the superblock is written while the first is unsynced |
| `no-segment-directory-fsync` | fsync of the directory after a segment is created | TestPowerLossAfterKillKeepsWhatTheRestartFound: after a power loss, block 0 of 1 is lost: error=<nil> |
| `no-directory-fsync-at-open` | fsync of the directory when the store opens | TestPowerLossAfterKillKeepsWhatTheRestartFound: after a power loss, block 0 of 1 is lost: error=<nil> |
| `no-fdatasync-call` | The system call behind SyncData | TestSyncReachesKernel: SyncData returned <nil>, expected EINVAL |
| `no-fsync-call` | The system call behind SyncDirectory | TestSyncReachesKernel: SyncDirectory returned <nil>, expected EINVAL |
| `drop-needed-mirror` | A leaving mirror stays until no acknowledged write depends on it | TestLeavingMirrorStaysUntilItsWritesAreConfirmed: seed 0 failed at 8.396s: epoch 1 lost 1 acknowledged writes, and the scenario needs 0 |
| `position-not-from-peers` | The positions that peers heard count against a starting store | TestRestoredOwnerReportsUnshippedWrites: seed 0 failed at 4.745s: group1 epoch 1 lost acknowledged sequence 3 at fork 2, and no report says so |
| `position-not-from-seal` | The position of a seal counts against a starting store | TestWitnessRestoredToBeforeItsSealGrantsNoLease: seed 0 failed at 14.745s: node east-1 answered read 149 (export first, sectors 0+1, FUA false) after group1 epoch 1 was f |
| `position-of-silent-node` | The quorum stores what peers heard of a silent node | TestRestoredOwnerOfLostRegionDoesNotCompleteReport: seed 0 failed at 9.572s: the report of group1 epoch 1 counts 0 lost writes; 2 were acknowledged after fork 2, and the  |
| `registration-before-peers` | A store keeps its ID only after its peers have reported | TestSeeds: 300 seeds passed in 1h30m34s of virtual time. Seeds that reached each path: |
| `restart-before-followers` | An owner's restart waits for a follower that is starting | TestRegionDoesNotWaitForGroupWhoseRecoveryWaitsForIt: seed 1 failed at 14.898s: group1 epoch 1 lost acknowledged sequence 3 at fork 2, and no report says so |
| `session-outlives-incarnation` | A follower's new process confirms its ranges again | TestBackfillOfIdleGroupResumesAfterPowerLoss: seed 0 failed at 133.212s: timeout until the standby is complete |
| `term-not-recorded` | A coordinator records its term before its first change | TestRestoredQuorumIsDetectedAfterItsRevisionCatchesUp: seed 0 failed at 10.815s: volume second is not usable: export second is not served |
| `placeholder-without-wait` | A copy waits for a silent replica that may hold a corrupt block | TestBackfillWaitsForAbsentCopyOfCorruptBlock: seed 0 failed at 29.144s: block is unreadable or fails its checksum: group=9308565792289732873 volume=1 block=2 sequence=3 ( |
| `placeholder-as-edge` | A partial write does not complete a placeholder | TestPartialWriteDoesNotCompletePlaceholder: seed 0 failed at 4.897s: node east-1 appended a wrong record: sector 17 of volume 1 holds write 0, expected write 3 of sequenc |
| `rebuilt-record-starts-no-stream` | A follower accepts a stream with a record of a rebuilt quorum | TestOwnerShipsToWitnessBetweenRebuildAndNextEpoch: seed 0 failed at 9.713s: the witness's log ends at sequence 0, expected 3 |
| `region-ignores-blocked-group` | A region waits for a standby whose group has no owner | TestRegionWaitsForGroupThatNeedsPromotion: seed 0 failed at 84.006s: region north is REGION_STATE_ACTIVE, although its standby is incomplete |
| `region-waits-for-completed-candidate` | A region does not wait for a replica that a recovery has completed | TestSeeds: seed 44 failed at 135.503s: after 2m0s: region west is REGION_STATE_RESYNCING |
| `promotion-refused-before-fetch` | The promotion of a group without an owner completes its standby in a resyncing region | TestRegionWaitsForGroupThatNeedsPromotion: seed 0 failed at 204.006s: after 2m0s: failed_precondition: recovery waits for region north, which is resyncing |
| `witness-awaits-its-region` | A recovery that must wait for a region completes the standby | TestTwoResyncingRegionsDoNotWaitForEachOther: seed 0 failed at 163.890s: timeout until epoch 2 |
| `marker-not-compared` | A run marker in another file than it was written to shows a copy | TestRunMarkerExposesOnlyCopiesOfOpenStores: restored in place after a stop: detectCopy returned false, <nil>, expected true |
| `quorum-record-unverified` | A record that fails its checksum is not read | TestCorruptDatabaseIsNotReadAndIsReplaced: the snapshot has [{Change:{Key:/gpochvol/volume-to-keep Value:[111 114 105 103 105 110 97 108 32 118 97 108 117 101 214 169 235 53 197 154 227 183] IsDelete:false} Revisi |
| `registration-advances-position` | A registration does not advance the position that a node reports | TestUncommittedRegistrationsDoNotHideRestore: seed 0 failed at 8.485s: group1 epoch 1 lost acknowledged sequence 3 at fork 2, and no report says so |
| `repair-stops-at-first-block` | A read repairs every corrupt block that it meets | TestReadRepairsTheBlocksAfterAnUnrepairableOne: seed 1 failed at 6.971s: the read of the volume returned block is unreadable or fails its checksum: group=8220725838069997790 volume=1 block=2 sequence=3 (corruptBlockCou |
| `stalled-session-kept` | A stalled log session is reopened within the loss window | TestStalledSessionIsReopenedWithinLossWindow: seed 0 failed at 8.705s: the lag is 3.505693204s, expected 0 after a new session |
| `prefetch-ignores-horizon` | A fetch refuses a source whose horizon has risen | TestPrefetchRefusesWitnessWhoseHorizonHasRisen: seed 0 failed at 12.115s: the replica on node north-1, with ranges [{0 6}] and horizon 6, is wrong: sector 16 of volume 1 holds write 0, expected write 5 of sequence 5 (a |
| `prefetch-beside-stream` | The start of a stream ends a prefetch | TestOwnerThatReturnsEndsPrefetch: seed 0 failed at 8.991s: panic: add range (2, 3]: group=9570365173071416135: it must end at or below horizon=2, or be empty and above end=3 |
| `empty-range-confirms-inherited-log` | Only an owner without unconfirmed records asks for its fork on the lease session | TestRandomFaultsDuringRebalancing: at 10.265s: node north-2 confirmed the fork of group1 epoch 2: isRemote=true isSealed=false ranges=[{0 0} {7 7}] remoteEnd=4 |
| `fork-reply-before-durable` | A follower confirms a fork on the lease session only once it is durable | TestSeeds: seed 233 failed at 20.338s: node east-1 has confirmed sequence 43 of group2 epoch 4, and a power loss would leave it with [{0 35}] |
| `learner-confirms` | A write that only a learner holds is not confirmed | TestSeeds: seed 78 failed at 13.069s: the floor of group1 epoch 2 is 8, and only sequence 0 was confirmed |
| `no-standby-without-room` | A group without a witness gets a new standby even if its copy does not fit | TestStandbyWithoutRoomIsNamedIfNoWitnessRemains: seed 0 failed at 108.712s: write 11 (export first, sectors 16+8, FUA false) got no reply |
| `first-copy-resumes-at-once` | A paused first copy resumes only when a whole reply fits | TestPausedFirstCopyStaysPausedWhileNoReplyFits: seed 1 failed at 106.916s: the backfilled bytes grew from 5185536 to 6303744, expected a paused copy |
| `large-backlog-reopened` | A session with a large backlog stays open through a stall | TestLargeBacklogIsSentOnItsSessionThroughAStall: seed 0 failed at 9.454s: link={Name:west-1 InFlightBytes:8569920 ExposedBytes:8536320 DrainBytesPerSecond:1.1653104213073395e+07} sessionCount=2, expected a backlog of at |
| `second-copy-loses-backlog` | The log is retained for a second copy that slows the writers | TestSecondCopyOnSlowLinkKeepsUpWithTheLog: seed 0 failed at 25.964s: node north-2 holds [{0 107} {156 174}], expected 1 ranges that approach sequence 220 |
| `window-holds-exposed-bytes` | The window never holds back acknowledged writes | TestLargeBacklogIsSentOnItsSessionThroughAStall: seed 0 failed at 9.454s: link={Name:west-1 InFlightBytes:5811264 ExposedBytes:8601984 DrainBytesPerSecond:1.1730089588110829e+07} sessionCount=1, expected a backlog of at |

At 3db2aff the list has 104 mutations, and a test fails for each. Two of the new ones passed at first:
`unreliable-link-exposes` needed a standby that was lost long before, and `exposure-behind-backlog` a unit test.

## Rules that had lost their test

A run of all 415 mutations found eight without a failing test. Two no longer built, which `go test ./test/mutations` does not check:
`seal-dies-with-replica` and `breach-without-lease`. Their tests fail again with the corrected entries.
In the other six, a later rule gave the old test its expected result. Each now has a test that the later rule cannot satisfy.

| Mutation | Later rule | What the test does now |
|---|---|---|
| `position-not-from-peers` | Nodes save their peers' positions | Stalls the witness's disk, so that it has the position only in memory |
| `report-ignores-followers-end` | The same | Restarts both followers without their saved positions |
| `placeholder-without-wait` | The record keeps a follower that may have the last good copy | Requires that the new standby stores no placeholder during the wait |
| `quorum-trailer-optional` | The digest of the quorum's records | Decodes a value without a trailer, below and above the first checked revision |
| `leader-restarts-node-timeout` | An owner that its followers do not hear is replaced | Stops the standby, and requires its incident in time |
| `collection-without-bitmaps` | The rebuild fits the remaining reserve | Writes the whole reserve without a step of the rebuild |

Five more passed their own test, and failed only a random seed or a test of something else. Their entries now name a direct test:
`registration-before-peers`, `registration-advances-position`, `fetch-without-pin`, `slot-reuse-before-checkpoint` and `deletion-skips-unreachable-follower`.
