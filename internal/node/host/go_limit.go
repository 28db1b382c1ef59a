package host

import "runtime/debug"

// gatewayBaseBytes is what a gateway needs without clients: the runtime, the routes and the cache of messages. The rest of the
// documented 64 MiB is for the program's own pages, which the garbage collector does not count.
const gatewayBaseBytes = 40 << 20

// LimitGatewayHeap makes the garbage collector keep a node without the broker role within limitBytes and a
// fixed base. By default it would let garbage double the heap. A lower GOMEMLIMIT stays in effect.
func LimitGatewayHeap(limitBytes int64) {
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), limitBytes+gatewayBaseBytes))
}
