package generator

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/report"
	"github.com/hivelane/hivelane/bench/internal/target"
)

type describedConnection struct{ target.Connection }

func (describedConnection) DescribeSocket() string { return "total_retrans=3" }

func TestEachProcessReportsItsLongestDelay(t *testing.T) {
	var first, second report.LongDelays
	keepLongestDelay(&first, "a", time.Second, 2*time.Second, nil)
	keepLongestDelay(&first, "b", 2*time.Second, 3*time.Second, nil)
	keepLongestDelay(&first, "c", 3*time.Second, time.Second, nil)
	keepLongestDelay(&second, "d", 4*time.Second, 5*time.Second, describedConnection{})
	first.Merge(second)
	expected := report.LongDelays{
		{Topic: "d", ScheduledSeconds: 4, Milliseconds: 5000, Socket: "total_retrans=3"},
		{Topic: "b", ScheduledSeconds: 2, Milliseconds: 3000},
	}
	if !slices.Equal(first, expected) {
		t.Errorf("the delays are %+v, expected %+v", first, expected)
	}
}
