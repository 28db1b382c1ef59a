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
	t.Logf("known bug %s failed as expected: %s", id, fmt.Sprintf(format, arguments...))
}
