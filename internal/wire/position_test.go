package wire

import "testing"

func TestMergedGapKeepsTheReasonOfMissingMessages(t *testing.T) {
	for _, test := range []struct{ first, second, expected GapReason }{
		{GapNone, GapRestart, GapRestart},
		{GapRestart, GapRestart, GapRestart},
		{GapExpired, GapRestart, GapExpired},
		{GapLost, GapRestart, GapLost},
		{GapLost, GapPurged, GapLost},
		{GapExpired, GapPurged, GapPurged},
	} {
		if merged := test.first.Merge(test.second); merged != test.expected || test.second.Merge(test.first) != merged {
			t.Errorf("%s.Merge(%s) = %s, expected %s in either order", test.first, test.second, merged, test.expected)
		}
	}
}
