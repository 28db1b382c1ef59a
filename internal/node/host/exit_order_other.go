//go:build !linux

package host

// CloseSocketsBeforeMemory does nothing: it depends on how Linux ends a process.
func CloseSocketsBeforeMemory() {}
