// Package knownbug marks a test as expected to fail. Such a test runs the case of an open bug, decides whether
// the bug showed, and reports every other failure in the ordinary way. Each ID is in docs/known-issues.md.
package knownbug

import (
	"fmt"
	"testing"
)

// Expect fails the test unless the bug id showed, so that a fix also turns the test into an ordinary one.
// format and arguments describe what the test observed.
func Expect(t testing.TB, id string, isShown bool, format string, arguments ...any) {
	t.Helper()
	if !isShown {
		t.Errorf("known bug %s no longer shows (%s): assert the promise, and remove the bug from the known issues",
			id, fmt.Sprintf(format, arguments...))
		return
	}
	ExpectAtTimes(t, id, isShown, format, arguments...)
}

// ExpectAtTimes is Expect for a bug that shows only in some runs. It records the outcome in the test's log.
func ExpectAtTimes(t testing.TB, id string, isShown bool, format string, arguments ...any) {
	t.Helper()
	outcome := "did not show in this run"
	if isShown {
		outcome = "failed as expected"
	}
	t.Logf("known bug %s %s: %s", id, outcome, fmt.Sprintf(format, arguments...))
}
