package savedir

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/hivelane/hivelane/internal/broker/saved"
)

// CheckReadable returns the error of the first file that the broker could not read. It only opens those with messages.
func (d *Directory) CheckReadable() error {
	names, err := d.ListFiles()
	if err != nil {
		return err
	}
	for _, name := range names {
		isRecordFile, hasStates := saved.IsRecordFile(name)
		if !isRecordFile {
			continue
		}
		file, err := os.Open(filepath.Join(d.path, name))
		if err == nil && hasStates {
			_, err = io.Copy(io.Discard, file)
		}
		file.Close()
		// A running broker, beside which --check-config works, removes files.
		if err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	return nil
}

// CheckBackup returns an error unless the files are readable, and are exactly those of the shutdown that the inventory
// describes. It changes nothing.
func (d *Directory) CheckBackup() error {
	if err := d.CheckReadable(); err != nil {
		return err
	}
	expectedNames, err := d.readInventory()
	if err != nil || expectedNames == nil {
		return err
	}
	names, err := d.ListFiles()
	if err != nil {
		return err
	}
	missing, unlisted := subtractRecordFiles(expectedNames, names), subtractRecordFiles(names, expectedNames)
	switch {
	case len(unlisted) > 0:
		return fmt.Errorf("%d files in %s, such as %s, are not from the backup's shutdown; "+
			"restore the backup into an empty directory", len(unlisted), d.path, unlisted[0])
	case len(missing) > 0:
		return fmt.Errorf("%d files of the backup, such as %s, are missing in %s; "+
			"restore them, or delete %s to start without them", len(missing), missing[0], d.path, d.path+inventorySuffix)
	}
	return nil
}

// subtractRecordFiles takes two sorted lists.
func subtractRecordFiles(names, excludedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isExcluded := slices.BinarySearch(excludedNames, name)
		isRecordFile, _ := saved.IsRecordFile(name)
		return isExcluded || !isRecordFile
	})
}

// HasRestoreMark reports whether some files are from before a call of saved.MarkRestored.
func (d *Directory) HasRestoreMark() bool {
	names, _ := d.ListFiles() // CheckReadable reports the error.
	return slices.ContainsFunc(names, saved.IsRestoreMark)
}
