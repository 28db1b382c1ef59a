//go:build !linux

package retention

// Only Linux takes this advice.

func requestHugePages([]byte, bool) {}

func populatePages([]byte) {}

func discardPages([]byte) {}
