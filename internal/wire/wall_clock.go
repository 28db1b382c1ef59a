package wire

import "github.com/hivelane/hivelane/internal/base/clustertime"

// AppendWallClockCommand appends a CommandSetWallClock.
func AppendWallClockCommand(buffer []byte, unixMicro int64, clusterTime clustertime.Time) []byte {
	buffer = AppendUint64(append(buffer, byte(CommandSetWallClock)), uint64(unixMicro))
	if clusterTime.IsZero() {
		return buffer
	}
	return AppendClusterTime(buffer, clusterTime)
}

// DecodeWallClockCommand returns the times of a CommandSetWallClock.
func DecodeWallClockCommand(command []byte) (unixMicro int64, clusterTime clustertime.Time, err error) {
	r := NewReader(command)
	r.ReadUint8()
	return int64(r.ReadUint64()), r.ReadClusterTime(), r.Finish("wall clock command")
}
