//go:build !(linux && amd64)

package host

// StartMemoryHolder does nothing: the holder exists only for Linux on amd64.
func StartMemoryHolder() error { return nil }
