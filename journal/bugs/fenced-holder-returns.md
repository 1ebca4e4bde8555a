# A holder that was taken over or released came back, or kept writing

**Found by** independent tests of the clients and of the commands (cases 1 to 4), and by the audit for this fix (5 and 6, in the simulation).

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | `volume release` exited 0, and the host kept writing | The command listed IDs and then removed them. A resumption replaced the ID in between | The release repeats until a listing has no attachment of the host, and then waits for the fence | `TestReleaseRemovesAttachmentThatIsResumedMeanwhile` |
| 2 | A restarted `attachment serve` overwrote the flushed data of a takeover on its own host | A resumption took any abandoned attachment of the host | A resumption keeps the upper 32 bits of the ID, the host saves them, and only that lineage is resumed or released | `TestResumptionIsRefusedAfterTakeoverOnSameHost` |
| 3 | A released host's write appeared 6 s after the release, to another shared holder | Only new connections waited for fenced writes that had a sequence | Reads of that volume wait too | `TestReadAfterReleaseWaitsForFencedWrite` |
| 4 | A delayed addition committed after its release | Removing an absent ID left the version that guards the addition | The release names that version, and the controller advances it | `TestReleaseCancelsDelayedAddition` |
| 5 | A rebuild restored the old holder after the owner lost its disk | Only the owner had the takeover, and every node answered | The rebuild fences the holders of such a volume | `TestRebuildDoesNotRestoreAttachmentThatOnlyItsOwnerFenced` |
| 6 | The same after a power loss | The owner acknowledged a fence from memory | Every fence waits until the owner's record is durable | The same |

Each test failed without its fix. The four scripts that showed cases 1 to 4 on real processes passed, in one run each.

A later independent test showed case 1 through `attachment remove` during a resumption. Its script can now end in the refusal to remove an `attaching` entry. With `--force` added, no volume stayed attached in four runs; the previous release left 9 of 24 in one of two runs.

## Alternatives

- A lineage field in the quorum's record would be dropped by a controller of the previous release during an upgrade. Bits of the ID work with every controller. Two attachments of one host and volume collide with a probability of 2^-32.
- The controller could remove by lineage. But `Close` of a suspended device would then release its successor.
- For case 3, the release could wait for the write. That fails for an owner that the followers fence while it hears no controller: it answers no one. Such an owner learns of the release only with its next lease, so it also defers reads while it has no lease and an unacknowledged write.
- For case 4, advancing the version at every removal would never end: the client repeats a removal each second while the fence is pending.

The probe for an ended process used to take that process's lock, so two concurrent probes saw each other as the holder, and any error meant "running". It now connects to the lock, and reports other errors.

## Cost

- `AttachOptions.IsResuming` requires `ResumedID`. The host's state has version 2. An entry of version 1 has no ID, so its first resumption still takes any suspended attachment of its host.
- After a change of a volume's attachments or tenant, its reads wait for the writes that then had a sequence. On a slow link that takes seconds.
- A fence takes one commit and one poll of the owner longer, and a release takes a second listing and call.
