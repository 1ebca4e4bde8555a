# A plan put followers on a removed node

**Found by** an independent test of the controller's slices, before any release had them.

**Symptom.** In the model, a node was drained while a plan waited for its next slice. The plan then gave it 41 followers. If the node was also removed meanwhile, the records named a node that did not exist.

**Cause.** A plan ended early once the record of a node or a region had changed, and still committed the changes that it had made before. Their compare-and-swap checks only the group's record.

**Fix.** A change is void if a region's record has changed since the start of the plan, or that of a node which the old or the new record names. Voiding every change for any node would be simpler, but a rolling restart of a large fleet changes some node during most plans.

**Tests.** The three tests of `internal/coordinator/sliced_plan_test.go` fail without the fix.
