package wire

// AppendWallClockCommand appends a CommandSetWallClock.
func AppendWallClockCommand(buffer []byte, unixMicro int64) []byte {
	return AppendUint64(append(buffer, byte(CommandSetWallClock)), uint64(unixMicro))
}

// DecodeWallClockCommand returns the time of a CommandSetWallClock.
func DecodeWallClockCommand(command []byte) (unixMicro int64, err error) {
	r := NewReader(command)
	r.ReadUint8()
	return int64(r.ReadUint64()), r.Finish("wall clock command")
}
