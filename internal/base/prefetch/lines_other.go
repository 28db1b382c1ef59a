//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func loadLines(unsafe.Pointer, uintptr) {}

func loadThreeLines(_, _, _ unsafe.Pointer) {}
