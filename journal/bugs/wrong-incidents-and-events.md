# Wrong incidents, a skipped event, and a client's impossible claim

**Found by** independent tests of the control plane and of the access guards.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a rebuild of the quorum, an old incident's recovery time went from 5.6 s to 41.7 s, and it ended at the rebuild | Incidents are derived again from the reports, which had neither time | A report gets both times when its incident ends. An epoch after a rebuild never supplies a time | `TestRebuildKeepsTheTimesOfAnIncident` |
| A `protection` event was skipped for a volume whose name had been used before. A node that was added again kept `draining` as its last event | A new controller matched stored events by the volume's name, and forgot a removed node's state | Events match by the volume's ID, and a node's last state outlasts its removal | `TestDeletedVolumesEventsDoNotDescribeLaterVolume` |
| A clean stop of a standby's node opened a `node_loss` incident | The stop was recorded only if the node had to wait | A node may exit only once its stop is recorded | `TestCleanStopOfStandbyIsNoIncident` |
| A tenant reopened a complete report with sequence 2^64-1 | Any higher sequence counted as proof of a restored disk | A sequence that no owner's log can reach is refused, and the note names a client as its source | `TestInvalidClientListIsRefused` |

**A failed attempt.** The first version woke a group when this controller ended its incident. The simulation's check of idle groups failed in 11 of 295 seeds. A group now stays in the plan until it has the times. One more seed in 2,000 showed that this must not depend on whether this controller has derived the incident yet.

**Cost.** One more commit for each group after an incident, and one for each clean stop. A client can still claim up to 2^24 writes beyond the owner's list, since a restored disk looks the same.

Each regression test failed without its fix.
