package host

import (
	"math"
	"runtime/debug"
	"testing"
)

func TestGatewayHeapLimitLeavesRoomForTheProgram(t *testing.T) {
	// programBytes is the size of the binary's text and data.
	const limitBytes, documentedExcessBytes, programBytes = 128 << 20, 64 << 20, 21 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	LimitGatewayHeap(limitBytes)
	if residentBytes := debug.SetMemoryLimit(-1) + programBytes; residentBytes > limitBytes+documentedExcessBytes {
		t.Errorf("residentBytes = %d at the heap's limit, expected at most %d", residentBytes, limitBytes+documentedExcessBytes)
	}
}
