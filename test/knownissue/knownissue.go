// Package knownissue marks a test as expected to fail because of a bug in docs/known-issues.md.
package knownissue

import "testing"

// ExpectFailure passes while checkError is non-nil, and fails the test once the bug is gone.
// checkError is the result of checking the promised behavior. The test reports a failure of its own
// setup through t as usual. title is the bug's title in docs/known-issues.md.
func ExpectFailure(t testing.TB, title string, checkError error) {
	t.Helper()
	if checkError == nil {
		t.Errorf("known issue %q no longer occurs: assert the promised behavior, and remove the issue from docs/known-issues.md", title)
		return
	}
	t.Logf("expected failure, known issue %q: %v", title, checkError)
}
