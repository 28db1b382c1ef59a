// Package layout has no code. Its tests enforce the direction of the imports between the other
// packages, that the sans-I/O ones stay deterministic, and that the links in the documentation resolve.
package layout
