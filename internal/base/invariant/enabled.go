//go:build invariants

package invariant

// IsEnabled selects the checks that are too slow for production.
const IsEnabled = true
