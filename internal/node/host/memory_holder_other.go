//go:build !(linux && (amd64 || arm64))

package host

// StartMemoryHolder returns 0: the holder exists only for Linux on amd64 and arm64.
func StartMemoryHolder() (processID int, err error) { return 0, nil }

// StopMemoryHolder does nothing.
func StopMemoryHolder(int) {}
