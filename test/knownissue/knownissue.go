// Package knownissue marks a test as expected to fail because of a bug in docs/reference/known-issues.md.
package knownissue

import (
	"regexp"
	"testing"
)

// ExpectFailure passes only while checkError matches the regular expression errorPattern. It fails
// the test once the bug is gone, and for any other error, which may be a worse bug.
// checkError is the result of checking the promised behavior. The test reports a failure of its own
// setup through t as usual. title is the bug's title in docs/reference/known-issues.md.
func ExpectFailure(t testing.TB, title string, checkError error, errorPattern string) {
	t.Helper()
	switch {
	case checkError == nil:
		t.Errorf("known issue %q no longer occurs: assert the promised behavior, and remove the issue from docs/reference/known-issues.md", title)
	case !regexp.MustCompile(errorPattern).MatchString(checkError.Error()):
		t.Errorf("the error is %q, expected that of known issue %q, which matches %q", checkError, title, errorPattern)
	default:
		t.Logf("expected failure, known issue %q: %v", title, checkError)
	}
}
