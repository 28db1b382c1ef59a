package host

import "testing"

func TestHeapHeadroomFollowsTheMemoryLimit(t *testing.T) {
	t.Cleanup(func() { ballast = nil })
	for limitBytes, expected := range map[int64]int{256 << 20: 64 << 20, 2 << 30: 128 << 20, 100 << 30: 256 << 20} {
		ExtendHeapHeadroom(limitBytes)
		if len(ballast) != expected {
			t.Errorf("the ballast has %d bytes at memoryLimitBytes=%d, expected %d", len(ballast), limitBytes, expected)
		}
	}
}
