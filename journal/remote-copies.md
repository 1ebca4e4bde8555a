# A second remote copy

## Problem

With one remote copy, two single faults stop service for as long as a copy takes. A lost standby disk [holds every synchronous flush](remote-prefix.md). A standby whose node is down blocks the failover of its volumes.

## Decision

With `remote_copies` 2, the witness holds a full copy too. It keeps its role, so leases, confirmations and seals are unchanged. The controller marks the follower as `is_full_witness` once its node has room. That follower always receives the log, backfills like a standby, and is never released. Placement counts it as a standby.

| Question | Choice | Rejected |
|---|---|---|
| Which confirmation does a flush need? | The first. A lost disk then leaves a hole of at most the other follower's lag, which the log closes | Both: each flush would take the longer round trip, and wait for any silent node |
| The standby is down | It is suspended after 3 s if the witness is complete, so that a failover need not seal it | Exchanging the roles: a reboot would change the standby's region |
| The full witness is down | It is replaced after 3 s by an ordinary witness, and gets the role back. A new copy starts after `rebuild_delay` | A setting of the record alone, without a mark on the follower: each reboot would start a whole copy |
| Which copy does a failover promote? | The standby, if it lacks at most 256 sequences or 5 s of writes and needs no comparison | The higher end: a few writes in flight would scatter a tenant's volumes over two regions |
| The witness's link is slower than the writes | The witness falls behind and backfills. Writers follow its pace only once it has 256 ranges | Pacing from the start, as for a learner. That was the first version: a link of 1 MB/s took a volume with a healthy standby from 20.2 to 2.0 commits/s |
| The witness's node is full | Rebalancing moves the copy. Without room elsewhere the record drops the mark, one group every 3 s, and the owner releases the witness | Keeping it: a fourth copy would take the space of other volumes' writes. Evicting only once the node reports that it is full, as the first version did: new data is refused from about 91%, before that |

A region does not wait for its witnesses' copies before it becomes `active`. They are compared afterwards, as mirrors' copies are, and their volumes are `degraded` until then.

## Cost

A fourth copy, and twice the traffic between regions. A drain replaces a full witness in one step, without a learner. The volume is `degraded` during that copy, and the old node keeps its outdated copy meanwhile.

## Tests

`test/simulation/remote_copies_test.go` has a scenario for each choice. The random seeds create such groups and change their setting.

## Existing synchronous volumes

They have no `remote_copies`, and get 2 once the cluster has format version 4.

| Option | Result |
|---|---|
| An upgrade step for each volume | The first design. A user who skips it has flushes that wait after one lost disk |
| Treat a missing value as 2 | Not built. Every such volume would be `degraded` at once, and without space for good |
| A setting in `cluster.yaml` to decline | Not built. 91abe14 refuses an unknown key, so it could not be set before the upgrade |
| **The planner sets it for one group of each witness's node at a time, if the copy fits within 85%** | Chosen. `--remote-copies 1` is accepted during the upgrade, and declines it |
