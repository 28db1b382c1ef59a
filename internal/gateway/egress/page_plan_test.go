package egress

import (
	"testing"
	"time"
)

func TestPagesRestartSmallOnAnotherReplicaAndGrowAlthoughAllAreLate(t *testing.T) {
	plan := firstPagePlan
	for _, step := range []struct {
		pageCount          int
		roundTrip          time.Duration
		minBytes, maxBytes int32
	}{
		{4, time.Millisecond, maxPageBytes, maxPageBytes},
		{1, time.Second, minPageBytes, 2 * minPageBytes},
		{100, time.Second, maxPageBytes, maxPageBytes},
	} {
		for range step.pageCount {
			plan = plan.planNextPage(1, step.roundTrip, time.Millisecond)
		}
		if plan.limitBytes < step.minBytes || plan.limitBytes > step.maxBytes {
			t.Errorf("limitBytes = %d after %+v", plan.limitBytes, step)
		}
	}
}
