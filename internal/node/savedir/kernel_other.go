//go:build !linux

package savedir

import "os"

// Only Linux pins event loops.
func yieldCPU() {}

func dropCachedPages(*os.File) {}
