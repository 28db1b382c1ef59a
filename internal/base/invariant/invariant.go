// Package invariant reports violated internal invariants. Malformed input is never a violation:
// it returns an error.
package invariant

import "fmt"

// Panicf stops the process. A replica with corrupt state must not vote or answer.
func Panicf(format string, arguments ...any) {
	panic(fmt.Sprintf("invariant violated: "+format, arguments...))
}
