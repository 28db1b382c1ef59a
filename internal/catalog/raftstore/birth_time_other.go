//go:build !linux

package raftstore

import "time"

// ReadBirthTime returns the zero time, since macOS moves a copy's birth time back with its modification time.
func ReadBirthTime(string) time.Time { return time.Time{} }
