package rendezvous

import "testing"

func TestScoresEqualThoseOfThePreviousRelease(t *testing.T) {
	for _, row := range []struct{ hash, number, expected uint64 }{
		{0x1, 0, 0xab169eb805b8c71c},
		{0x7, 1023, 0x830e2c6920f8650f},
		{0xfedcba9876543210, 12, 0x398484a105cfe406},
	} {
		if score := ComputeScore(row.hash, row.number); score != row.expected {
			t.Errorf("ComputeScore(%#x, %d) = %#x, expected %#x", row.hash, row.number, score, row.expected)
		}
	}
}
