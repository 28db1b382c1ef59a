//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadLines prefetches each 64-byte line that overlaps the range.
//
//go:noescape
func loadLines(address unsafe.Pointer, size uintptr)

//go:noescape
func loadThreeLines(first, second, third unsafe.Pointer)
