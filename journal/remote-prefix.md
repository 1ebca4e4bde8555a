# A synchronous flush waits for a whole remote copy

## Problem

`confirmed` means that a follower once had a sequence. At 91abe14, a flush trusted it after that follower's disk was lost. With only the standby's disk replaced, 102 flushes succeeded, and the loss of the home region then had no failover.

The simulation could not see this, because it checked confirmations. It now reads the remote stores at each synchronous reply. With that check, 4 of 2,000 seeds failed on 91abe14.

## Decision

A follower begins a range only at or below `confirmed`, and drops one only after another follower has it. The remote stores therefore hold the log through `confirmed` until one of them loses data. The record stores whether that has happened, as `is_remote_prefix_whole`.

| Event | Effect |
|---|---|
| A transaction sees a lost remote store | Clears the flag |
| A forced promotion, or a failover whose fork may exceed the old owner's disk | Clears the flag |
| A comparison finds a divergent remote copy | The owner stops counting it, and resets it only under a later version of the record that lacks the flag |
| The quorum is rebuilt without the owner's record | Clears the flag |
| The owner knows a chain of remote ranges from 0 through `confirmed` and the fork | Sets the flag |

Without the flag, a synchronous flush or FUA write needs such a chain through its own sequence. So does a resent FUA write. The witness backfills the hole if the standby is absent or in its first copy. Snapshots use the same proof.

The reset needs a later version because the owner may already have reported a whole chain under the present one, and the transaction that sets the flag may be in flight.

The first version took a deleted volume for an asynchronous one, so a deletion made its waiting flushes succeed. One random seed found that. Such requests now end with their connection.

## Options

- **Prove what each unheard follower holds.** Tried twice; see [the bug](bugs/raised-floor-confirms-unreplicated-write.md). A new owner cannot know it, so flushes stalled whenever a standby was merely absent.
- **Keep answering during the first copy of an emptied standby.** That leaves the promise broken after one fault. With one remote copy, no design can both answer and keep the promise until the copy ends.
- **A flag with the opposite sense,** `may_have_remote_hole`. The prototype had it. It needs a pass over all records when the format version rises, which a crash of the controller can interrupt. With the present sense, a record of an earlier release simply lacks the proof. The cost is one transaction for each group after the upgrade.

## Cost

The wait is the standby's first copy: by calculation 13 minutes for 200 GiB at the default `backfill_rate`. A node therefore copies such groups first, and pauses its other first copies from another region. In `TestSynchronousGroupIsCopiedFirst`, nine equal groups need 36 s together, and the synchronous one's flush succeeds within 20 s only with that rule. Catch-ups do not pause, since they bound other groups' recovery time.

A disk loss that no running node has reported yet remains undetectable. A flush in that interval relies on the lost copy.

## A relay status from before a reset

A prototype with other timing made `TestRecordPrecedesResetOfDivergentStandby` answer a flush without a remote copy. The fault was not the prototype's. The reset cleared the witness's last status, but one in flight restored the standby's old end, and the record got its flag again.

Clearing cannot order the messages of two senders. The relayed range now counts only once the standby has itself confirmed the log through the reset. `TestRelayStatusFromBeforeResetProvesNoRange` fails without that.
