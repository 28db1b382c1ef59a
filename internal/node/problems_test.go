package node

import (
	"strings"
	"testing"
	"time"
)

func TestClockSkewAboveOneSecondIsAProblem(t *testing.T) {
	for skew, expected := range map[time.Duration]string{
		900 * time.Millisecond: "", 20 * time.Second: "is 20s ahead of", -2 * time.Hour: "is 2h0m0s behind",
	} {
		problems := listClockProblems(skew)
		if (len(problems) == 0) != (expected == "") || (expected != "" && !strings.Contains(problems[0].Text, expected)) {
			t.Errorf("listClockProblems(%s) = %v, expected %q", skew, problems, expected)
		}
	}
}
