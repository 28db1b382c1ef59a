//go:build !linux

package catalog

import "time"

// readBirthTime returns the zero time, since macOS moves a copy's birth time back with its modification time.
func readBirthTime(string) time.Time { return time.Time{} }
