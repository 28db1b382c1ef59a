package saved

// MarkRestored records that the files on disk may be older than the cluster's last run, even if they are from a
// shutdown. It must precede Open. The mark is removed with the last of them.
func MarkRestored(disk Disk) error {
	names, err := disk.ListFiles()
	var lastNumber uint64
	for _, name := range names {
		number, _ := parseFileName(name)
		lastNumber = max(lastNumber, number)
	}
	if err != nil || lastNumber == 0 {
		return err
	}
	return disk.WriteFile(formatFileName(lastNumber+1, restoreSuffix), nil)
}

// IsRestoreMark reports whether name is that of a file of MarkRestored.
func IsRestoreMark(name string) bool {
	_, suffix := parseFileName(name)
	return suffix == restoreSuffix
}
