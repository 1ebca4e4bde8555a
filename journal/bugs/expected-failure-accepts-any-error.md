# An expected failure accepted any error

**Found by** a review of the known defects and their tests.

**Symptom.** `knownissue.ExpectFailure` passed for every non-nil error. A test of a delay would thus have passed on wrong data, unless its author had checked the error separately.

**Cause.** The function took no description of the expected error.

**Fix.** It takes a regular expression, and fails the test for an error that does not match. Each existing call got the text of the error that it produced. None had been hiding another one.

**Test.** `TestOnlyTheIssuesOwnErrorIsExpected`.
