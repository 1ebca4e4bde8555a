# Commands acted on a name instead of an identity

**Found by** independent tests of the control plane, of backups and of the benchmark.

| Symptom | Cause | Fix |
|---|---|---|
| `volume delete` waited at its prompt, and then destroyed a later volume of that name | The IDs were looked up after the prompt | It sends the IDs of the listing before the prompt, and warns of a name that was skipped |
| `bench` wrote into, and then deleted, a tenant's volume that had taken the name of one of its own | It followed and deleted by name | It ignores a listing with another ID, counts an error, and deletes by ID |
| `snapshot create` and `snapshot delete` of a group went to an unrelated volume of the same name | Volumes and groups had separate name tables, and the first match won | A creation is conditional on the other table's key. A name that an earlier release gave to both is refused as ambiguous, and `volume:NAME` or `group:NAME` selects one |

`volume promote` had the same mistake for a new volume in the same epoch, and `snapshot create` waited for any snapshot of its name. Both now use IDs.

**Not changed.** An API deletion without `ids` still deletes by name, since that is what its caller asks for and released programs do it. With a `request_id`, a later copy of it gets the first outcome. `node remove` has no identity: it refuses any node that is not drained, so a later node of that name is removed only if it was drained too.

**Tests.** `TestDeletionNamesTheVolumeFromBeforeItsPrompt`, `TestRunLeavesLaterVolumeOfTheSameNameAlone`, `TestNameSelectsOneGroup`, `TestSharedNameOfEarlierReleaseNeedsPrefix` and `TestSnapshotCreationFailsIfItsSnapshotIsRemoved`. Each failed without the fix, and the three original cases pass on real processes.

**What an independent test of the fix found.** The command line refused the two prefixes as invalid names, so after an upgrade no command could select a shared name. Only the controller had been tested. The commands now accept them (`TestTargetMayHaveAPrefix`), and `switchover` and a snapshot's attachment, which always name a volume, need none.
