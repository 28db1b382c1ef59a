package auth

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t testing.TB, name string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: error = %v, expected one that contains %q", name, err, expected)
	}
}

func TestPatternCoversName(t *testing.T) {
	for _, test := range []struct {
		pattern, name string
		expected      bool
	}{
		{"a/b", "a/b", true}, {"a/b", "a/bc", false}, {"a/b", "a", false}, {"a/b", "a/b/", false},
		{"a/+", "a/b", true}, {"a/+", "a/", true}, {"a/+", "a", false}, {"a/+", "a/b/c", false},
		{"a/#", "a", true}, {"a/#", "a/b/c", true}, {"a/#", "ab", false}, {"#", "/", true},
		{"#", "$system/a", false}, {"+/a", "$system/a", false},
		{"a/+", "a/+", true}, {"a/b", "a/+", false}, {"a/+", "a/#", false}, {"a/#", "a/+/#", true}, {"a/+/#", "a/#", false},
		{"user/{sub}/#", "user/ann/inbox", true}, {"user/{sub}/#", "user/anna/inbox", false},
		{"user/{sub}/#", "user/+/inbox", false}, {"car-{sub}", "car-ann", true},
	} {
		identity, err := NewIdentity("ann", time.Time{}, Permissions{Filter: []string{test.pattern}})
		requireNoError(t, err)
		if actual := identity.CanFilter([]byte(test.name)); actual != test.expected {
			t.Errorf("pattern %q: CanFilter(%q) = %t, expected %t", test.pattern, test.name, actual, test.expected)
		}
	}
}

func TestPermissionsAreIndependentAndAllocateNothing(t *testing.T) {
	identity, err := NewIdentity("ann", time.Time{}, Permissions{Publish: []string{"x", "out/#"}, Subscribe: []string{"in/#"}})
	requireNoError(t, err)
	outbound, inbound := []byte("out/"+strings.Repeat("a", 100)), []byte("in/1")
	var unauthenticated *Identity
	if allocationCount := testing.AllocsPerRun(10, func() {
		if !identity.CanPublish(outbound) || identity.CanPublish(inbound) || !identity.CanSubscribe(inbound) ||
			identity.CanSubscribe(outbound) || identity.CanFilter(inbound) {
			t.Error("a permission applies to the wrong operation")
		}
		if !unauthenticated.CanPublish(inbound) || !unauthenticated.CanSubscribe(inbound) || !unauthenticated.CanFilter(inbound) {
			t.Error("a nil identity refused an operation")
		}
	}); allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func TestNewIdentityRejectsInvalidInput(t *testing.T) {
	for _, subject := range []string{"", "+", "#", "ann/inbox", "$system", "a\x00", "\xff", strings.Repeat("a", wire.MaxSubjectBytes+1)} {
		_, err := NewIdentity(subject, time.Time{}, Permissions{Publish: []string{"{sub}/#"}})
		expectError(t, subject, err, "subject")
	}
	for _, pattern := range []string{"", "a/#/b", "a+", "a/b#", "{subject}", "{sub}+", "$system/#"} {
		_, err := NewIdentity("ann", time.Time{}, Permissions{Subscribe: []string{pattern}})
		expectError(t, pattern, err, "subscribe permission: ")
	}
	// A subject that no pattern uses may be a URI.
	_, err := NewIdentity("spiffe://example/pricing", time.Time{}, Permissions{Publish: []string{"#"}})
	requireNoError(t, err)
}

func FuzzSubjectCannotWidenPattern(f *testing.F) {
	f.Add("ann", "user/ann/inbox")
	f.Add("{sub}", "user/+/#")
	f.Fuzz(func(t *testing.T, subject, name string) {
		identity, err := NewIdentity(subject, time.Time{}, Permissions{Filter: []string{"user/{sub}/#"}})
		if err != nil {
			return
		}
		levels := strings.Split(name, "/")
		expected := len(levels) >= 2 && levels[0] == "user" && levels[1] == subject
		if actual := identity.CanFilter([]byte(name)); actual != expected {
			t.Errorf("subject %q: CanFilter(%q) = %t, expected %t", subject, name, actual, expected)
		}
	})
}
