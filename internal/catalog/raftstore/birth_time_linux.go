package raftstore

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadBirthTime returns the zero time if the file system does not record it.
func ReadBirthTime(path string) time.Time {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))
}
