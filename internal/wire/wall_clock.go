package wire

import "github.com/hivelane/hivelane/internal/base/clustertime"

// AppendWallClockCommand appends a CommandSetWallClock. From Version7 on, it cancels the wills of the sorted
// bannedSubjects before its log time can publish them.
func AppendWallClockCommand(
	buffer []byte, unixMicro int64, clusterTime clustertime.Time, bannedSubjects ...string,
) []byte {
	buffer = AppendUint64(append(buffer, byte(CommandSetWallClock)), uint64(unixMicro))
	if clusterTime.IsZero() && len(bannedSubjects) == 0 {
		return buffer
	}
	buffer = AppendClusterTime(buffer, clusterTime)
	for _, subject := range bannedSubjects {
		buffer = AppendBytes16(buffer, subject)
	}
	return buffer
}

// DecodeWallClockCommand returns the arguments of AppendWallClockCommand.
func DecodeWallClockCommand(
	command []byte,
) (unixMicro int64, clusterTime clustertime.Time, bannedSubjects []string, err error) {
	r := NewReader(command)
	r.ReadUint8()
	unixMicro, clusterTime = int64(r.ReadUint64()), r.ReadClusterTime()
	// The previous release ignores what follows, so an error in the subjects only ends their list.
	for err = r.Finish("wall clock command"); r.HasMore(); {
		if subject := r.ReadString(); subject != "" {
			bannedSubjects = append(bannedSubjects, subject)
		}
	}
	return unixMicro, clusterTime, bannedSubjects, err
}
