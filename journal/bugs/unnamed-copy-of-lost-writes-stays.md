# A copy of lost writes stayed on a node that the report did not name

**Found by** an independent test of the fixes, once. It repeated in the simulation with a replaced holder.

**Symptom.** A member of the group kept a replaced or unrecorded copy. That cost only space.

**Cause.** A node freed a copy only with its report or its group.

**Fix.** It also frees it when the report's holders change and do not include the node. No earlier request can be recorded after that change, since the controller's commit is conditional on the record. Any change of the record would be safe too, but would restart an interrupted copy. A finished copy is also checked against the report's count before it is used again.

**Test.** `TestReplacedHolderFreesItsCopy` failed before the fix.
