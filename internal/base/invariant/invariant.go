// Package invariant reports violated internal invariants. Malformed input is never a violation:
// it returns an error.
//
// Checks of constant cost always run. Full scans run only if IsEnabled, which the build tag
// "invariants" sets, as `make test` does for the simulator.
package invariant

import "fmt"

// Panicf stops the process, because a replica with corrupt state must not vote or answer. During the
// application of a log entry it halts only that replica; see package replica.
func Panicf(format string, arguments ...any) {
	panic(fmt.Sprintf("invariant violated: "+format, arguments...))
}
