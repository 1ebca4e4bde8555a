# One absent standby made an evacuation move nothing

**Found by** an independent test of the operator's tools.

**Symptom.** With one node down for `node_timeout`, `region evacuate` failed after 30 s with "has no standby at present", and moved no volume.

**Cause.** A standby that is down is suspended, and the default target was the region of the counted standby. One group's error ended the whole request.

**Fix.** The target is the region of the suspended standby. That move waits for a standby there, and the others proceed.

**Test.** `TestEvacuationAcceptsSuspendedStandby`.

Each regression test failed without its fix.

**Missed variant**, which a later independent test read in the code. A group without any standby, as during the drain of an absent node, still ended the whole request. Its move now waits for a standby in the region without its witness. `TestEvacuationAcceptsGroupWithoutStandby` failed without that. An evacuation into a region that is not `active` stays refused, with an error that names it: work on the evacuated region would then leave only one.
