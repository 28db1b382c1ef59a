package retention

import (
	"testing"
	"time"
)

func TestSlowHugePageFaultSelectsSmallPages(t *testing.T) {
	for _, test := range []struct {
		name               string
		slabCount          int
		faultDuration      time.Duration
		expectedFaultCount int
	}{
		{"small arena", minHugeSlabCount - 1, 0, 0},
		{"large arena", maxHugeSlabCount, 0, 0},
		{"short faults", minHugeSlabCount, maxHugeFaultDuration, slowFaultSlabCount + 2},
		{"slow faults", minHugeSlabCount, maxHugeFaultDuration + 1, 2},
	} {
		faultCount := 0
		selector := pageSizeSelector{arena: new(arena), faultPage: func([]byte) time.Duration {
			faultCount++
			return test.faultDuration
		}}
		for index := range test.slabCount {
			selector.arena.mapped.Add(index)
		}
		for range slowFaultSlabCount + 2 {
			unmapSlab(selector.mapSlab().mapping)
		}
		if faultCount != test.expectedFaultCount {
			t.Errorf("%s: %d faults on huge pages, expected %d", test.name, faultCount, test.expectedFaultCount)
		}
	}
}
