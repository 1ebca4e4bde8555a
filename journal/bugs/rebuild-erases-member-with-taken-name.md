# A rebuild erased a member whose name a newer volume had taken

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** A forced rebuild omitted a group, and the operator reused one of its names. The next rebuild restored the group without that member, and every node freed it.

**Cause.** Only unlisted records were checked for clashes. A node that had never joined the forced quorum still had a listed one, whose clash counted as a deletion.

**Fix.** A record that clashes with one of a later quorum counts as unlisted, so its group stays whole, with a warning. A deleted group whose tombstone is gone then keeps its space too.

**Test.** `TestGroupThatMissedARebuildStaysWholeIfItsNameIsTaken` failed without the fix, and the script that showed the bug passes.
