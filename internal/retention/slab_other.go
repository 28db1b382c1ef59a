//go:build !linux

package retention

// requestHugePages does nothing, since only Linux has transparent huge pages.
func requestHugePages([]byte) {}
