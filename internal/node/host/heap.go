package host

import (
	"runtime/debug"
)

// ballastBytes adds that much garbage between a broker's collections. Each delays deliveries by a few
// milliseconds for about 35 ms, which at the default rate was more than 1% of the time.
const ballastBytes = 64 << 20

const ballastBlockBytes = 1 << 20

var ballast [][]byte

// allocateBlocks splits totalBytes because the runtime clears a whole block if any of its pages was used before.
func allocateBlocks(totalBytes, blockBytes int) [][]byte {
	blocks := make([][]byte, totalBytes/blockBytes)
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
	}
	return blocks
}

// ExtendHeapHeadroom lets garbage accumulate for longer. GOGC cannot say this: its headroom is proportional
// to the heap, which retained messages and send queues can make large. The ballast is never touched.
func ExtendHeapHeadroom() { ballast = allocateBlocks(ballastBytes, ballastBlockBytes) }

// brokerBaseBytes is the heap that a broker needs besides what it accounts for: the runtime, the catalog and room for garbage.
const brokerBaseBytes = 32 << 20

// environmentLimitBytes is GOMEMLIMIT, or the largest integer.
var environmentLimitBytes = debug.SetMemoryLimit(-1)

// LimitBrokerHeap makes the garbage collector keep the heap near limitBytes. By default it would let the
// retained messages and the logs take twice their size.
func LimitBrokerHeap(limitBytes int64) {
	debug.SetMemoryLimit(min(environmentLimitBytes, max(limitBytes, 0)+brokerBaseBytes+int64(len(ballast))*ballastBlockBytes))
}
