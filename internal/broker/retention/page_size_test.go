package retention

import (
	"testing"
	"time"
)

func TestSlowHugePageFaultSelectsSmallPages(t *testing.T) {
	const mappedCount = smallSlabRunCount + 2
	for _, test := range []struct {
		name              string
		slabCount         int
		faultDuration     time.Duration
		expectedHugeCount int
	}{
		{"small arena", minHugeSlabCount - 1, 0, 0},
		{"large arena", maxHugeSlabCount, 0, 0},
		{"short faults", minHugeSlabCount, maxHugeFaultDuration, mappedCount},
		{"slow faults", minHugeSlabCount, maxHugeFaultDuration + 1, 2},
	} {
		now, hugeCount := time.Time{}, 0
		selector := pageSizeSelector{readTime: func() time.Time {
			now = now.Add(test.faultDuration)
			return now
		}}
		for range mappedCount {
			mapped := selector.mapSlab(test.slabCount)
			if len(mapped.mapping) > hugePageBytes { // Only a huge slab needs room for its alignment.
				hugeCount++
			}
			unmapSlab(mapped.mapping)
		}
		if hugeCount != test.expectedHugeCount {
			t.Errorf("%s: %d slabs have a huge page, expected %d", test.name, hugeCount, test.expectedHugeCount)
		}
	}
}
