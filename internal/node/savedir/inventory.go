package savedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hivelane/hivelane/internal/catalog/raftstore"
)

// The inventory names the files that a shutdown has left, one per line. It is beside the directory, so that it outlasts
// the removal of that, and exists only while no process changes the files.
const inventorySuffix = ".inventory"

// Seal makes Serve write the inventory and memory, and run no further operation. It returns once they are durable, or
// when a write has taken timeout. It may be called once.
func (d *Directory) Seal(memory StartMemory, timeout time.Duration) error {
	disk := raftstore.NewDisk(timeout)
	return disk.Run(func() error {
		result := make(chan error, 1)
		d.sealRequests <- func() {
			disk.RecordProgress()
			err := d.writeInventory()
			disk.RecordProgress()
			result <- errors.Join(err, d.writeStartMemory(memory), disk.SyncPath(filepath.Dir(d.path)))
		}
		return <-result
	})
}

func (d *Directory) writeInventory() error {
	names, err := d.ListFiles()
	if err != nil || len(names) == 0 {
		return err
	}
	content := []byte(strings.Join(names, "\n") + "\n")
	return renameio.WriteFile(d.path+inventorySuffix, content, 0o600, renameio.WithTempDir(filepath.Dir(d.path)))
}

// CheckInventory returns an error if files have disappeared since a shutdown. It removes the inventory, and must
// precede every operation.
func (d *Directory) CheckInventory() error {
	_ = os.Remove(d.path + memorySuffix) // The start has passed CheckMemoryLimit.
	names, err := d.readInventory()
	if names == nil && err == nil {
		return nil
	}
	path := d.path + inventorySuffix
	if err := errors.Join(err, os.Remove(path), raftstore.SyncPath(filepath.Dir(path))); err != nil {
		return err
	}
	missingCount := 0
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(d.path, name)); err != nil {
			missingCount++
		}
	}
	if missingCount > 0 {
		return fmt.Errorf("%d of the %d files of the last shutdown are missing", missingCount, len(names))
	}
	return nil
}

// readInventory returns the sorted names, or nil if there is no inventory.
func (d *Directory) readInventory() ([]string, error) {
	content, err := os.ReadFile(d.path + inventorySuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Split(strings.TrimSuffix(string(content), "\n"), "\n"), err
}
