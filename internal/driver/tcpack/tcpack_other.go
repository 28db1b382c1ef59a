//go:build !linux

package tcpack

// DelayAcknowledgments does nothing: only Linux has the option.
func DelayAcknowledgments(int) {}
