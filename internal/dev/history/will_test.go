package history

import "testing"

func TestWillsAreChecked(t *testing.T) {
	const start = "subscribed s1; confirmed s1 1:0; will_sent m1.1; "
	for script, expected := range map[string]Check{
		"settled": "",
		"will_due m1.1; wait 15s; delivered s1 m1.1 1:1; settled":      "",
		"delivered s1 m1.1 1:1; will_due m1.1; settled":                "",
		"will_due m1.1; loss_permitted; settled":                       "",
		"will_due m1.1; settled":                                       CheckWill,
		"will_sent m2.1; delivered s1 m1.1 1:1; delivered s1 m1.1 1:2": CheckDuplicate,
		"published m2.1; acknowledged m2.1 1:1; delivered s1 m1.1 1:1": CheckPositionReuse,
		"will_due m2.1": CheckRecord,
	} {
		checker := NewChecker(testLimits)
		for _, event := range parseScript(t, start+script) {
			checker.Add(&event)
		}
		var actual Check
		if violations := checker.Finish().Violations; len(violations) > 0 {
			actual = violations[0].Check
		}
		if actual != expected {
			t.Errorf("%q has the violation %q, expected %q", script, actual, expected)
		}
	}
}
