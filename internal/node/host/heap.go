package host

// ballastBytes adds that much garbage between a broker's collections. Each delays deliveries by a few
// milliseconds for about 35 ms, which at the default rate was more than 1% of the time.
const ballastBytes = 64 << 20

var ballast []byte //nolint:unused // Only its size matters.

// ExtendHeapHeadroom lets garbage accumulate for longer. GOGC cannot say this: its headroom is proportional
// to the heap, which retained messages and send queues can make large. The ballast is never touched.
func ExtendHeapHeadroom() { ballast = make([]byte, ballastBytes) }
