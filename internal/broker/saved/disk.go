package saved

import (
	"errors"
	"fmt"
)

// ErrNoSpace is the error of a write to a disk that is full.
var ErrNoSpace = errors.New("no space left")

// Disk is one directory. Its methods but Run block, so a Store calls them only in Open and within Run.
type Disk interface {
	// ListFiles returns the sorted names of the files.
	ListFiles() ([]string, error)
	ReadFile(name string) ([]byte, error)
	// ReadFileAt is io.ReaderAt for a file. A pass from its start to its end reads the device, and no cache.
	ReadFileAt(name string, buffer []byte, offset int64) (byteCount int, err error)
	// WriteFile creates a file durably. After an error or a crash, the file is absent or complete. It does not
	// retain parts.
	WriteFile(name string, parts [][]byte) error
	// RemoveFiles removes files durably. An absent one is no error.
	RemoveFiles(names []string) error
	// Run calls operation on another goroutine, after the earlier ones, and then done on the driver's. A Store has at
	// most MaxOperationCount outstanding.
	Run(operation, done func())
	// String returns the directory's path.
	String() string
}

// MaxOperationCount is one write and one read.
const MaxOperationCount = 2

// The suffixes of the kinds of file. Each name starts with a number that is higher than all earlier ones.
const (
	stateSuffix   = ".state"
	messageSuffix = ".messages"
	// A file with restoreSuffix is empty, and says that the earlier ones are from a backup.
	restoreSuffix = ".restored"
)

func formatFileName(number uint64, suffix string) string {
	return fmt.Sprintf("%016x%s", number, suffix)
}

// parseFileName returns an empty suffix for a file that is not a Store's.
func parseFileName(name string) (number uint64, suffix string) {
	_, err := fmt.Sscanf(name, "%16x%s", &number, &suffix)
	isKnown := suffix == stateSuffix || suffix == messageSuffix || suffix == restoreSuffix
	if err != nil || !isKnown || name != formatFileName(number, suffix) {
		return 0, ""
	}
	return number, suffix
}

// IsRecordFile reports whether name is that of a Store's file with records, and whether those are states.
func IsRecordFile(name string) (isRecordFile, hasStates bool) {
	_, suffix := parseFileName(name)
	return suffix == stateSuffix || suffix == messageSuffix, suffix == stateSuffix
}
