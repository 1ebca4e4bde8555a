# A follower that filled up refused acknowledged writes

**Found by** the simulation, whose check then exempted a full follower.

**Symptom.** Without the exemption, 4 of 9,000 seeds on full nodes kept an acknowledged write in one region for over 5 s.

**Cause.** A follower's reserve is reported, not allocated. Other data could take it between an acknowledgement and the record's arrival, and a full store refused every record.

**Fix.** A store has a margin beyond full, which `CanFit` bounds and no new write enters. Once an acknowledged record is 1 s late, the start of its stream says so,
and the standby or the witness stores it in that margin. The owners acknowledge nothing more on a follower without a reserve, so the amount is bounded.

**Cost.** A full store can grow by that margin, at most 1/32 of its capacity. A follower whose margin is also used up has failed, as one with a failed disk has.

**Tests.** `TestFullFollowerStoresAnAcknowledgedWrite` fails without the fix, for both roles. The simulation's check has neither the exemption nor the further 5 s for a follower that was full.
10,000 seeds on full nodes pass, among them the four.
