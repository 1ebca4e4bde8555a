# `quorum status --json` omitted unknown fields

**Found by** an independent test of the command line.

**Symptom.** An unreachable controller had no `term` or `member_id`, although the manual promises `null`.

**Cause.** The fields had `omitempty`.

**Fix.** Unknown values are `null`, and `detail` is always present.

**Cost.** None.

**Test.** `TestQuorumStatusHasNullForUnknownFields`.
