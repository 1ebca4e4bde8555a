# An uncompared standby took over although a better copy existed

**Found by** a design review of 77829a80. The last two rows were found while fixing the first two.

**Symptom.** A returned standby with a wrong block was promoted before its comparison, and served that block.

| Case | Before | Now |
|---|---|---|
| The owner's node is down, and no mirror is complete | Promoted after `node_timeout`, under the same export name | The volume waits for the node or for `volume promote` |
| The owner's region is lost, and the witness has a rebuilt copy | The standby had the higher end, and was promoted | The witness receives the log until the comparison, and is promoted |
| The owner's disk is lost | The export name changed only in a second epoch | It changes in the promotion |
| `volume promote --force` after a mismatch, with two remote copies | The full witness was promoted, although it had been filled from the differing owner | The reference is promoted |

**What went wrong.** The first version also waited when the failed owner was itself uncompared, and so refused a failover to the reference. It also preferred the witness to the reference, which showed that two remote copies had that fault already.

**Cost.** A volume without a complete mirror needs an operator if its owner's node stays down while the standby's region resynchronizes. A rebuilt copy receives the log between the standby's catch-up and its comparison, which doubles that volume's traffic between regions meanwhile.

**Tests.** `test/simulation/uncompared_candidates_test.go`. The scenarios of reference copies now run `volume promote` where a node's failure promoted the standby.
