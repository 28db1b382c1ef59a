package retention

import "golang.org/x/sys/unix"

// requestHugePages is only advice: a kernel without transparent huge pages refuses it and uses small pages.
func requestHugePages(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) }
