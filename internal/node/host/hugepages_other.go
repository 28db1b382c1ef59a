//go:build !linux

package host

// RequestHugePageHeap does nothing: only Linux has transparent huge pages.
func RequestHugePageHeap() {}
