# A command exited 0 although its output was not written

**Found by** an independent test of the operator's tools.

**Symptom.** `volume uri db > /dev/full` exited 0, so a script on a full disk continued with an empty file.

**Cause.** `printLine` and the help discarded the error of their write.

**Fix.** Standard output keeps its first error, and every command fails with it at its end.

**Test.** `TestOutputErrorFailsCommand` failed without the fix. The original case passes on real processes.
