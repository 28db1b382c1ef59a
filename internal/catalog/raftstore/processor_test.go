package raftstore

import (
	"runtime"
	"testing"
	"time"
)

func TestDiskOperationLeavesAProcessorForOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, test := range []struct{ processorCount, expectedDuring int }{{1, 2}, {3, 3}} {
		runtime.GOMAXPROCS(test.processorCount)
		var countDuring int
		// The inner operation stands for a concurrent one that ends first.
		err := NewDisk(time.Minute).Run(func() error {
			innerErr := NewDisk(time.Minute).Run(func() error { return nil })
			countDuring = runtime.GOMAXPROCS(0)
			return innerErr
		})
		if countAfter := runtime.GOMAXPROCS(0); err != nil || countDuring != test.expectedDuring || countAfter != test.processorCount {
			t.Errorf("GOMAXPROCS is %d during the operation and %d after it (error %v), expected %d and %d",
				countDuring, countAfter, err, test.expectedDuring, test.processorCount)
		}
	}
}
