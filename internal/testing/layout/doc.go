// Package layout has no code. Its tests enforce the direction of the imports between the other
// packages, and that the sans-I/O ones stay deterministic.
package layout
