package savedir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The previous release removes and writes the inventory, but does not know the record of the memory.
func TestMemoryRecordAppliesOnlyToItsOwnInventory(t *testing.T) {
	cases := []struct {
		name              string
		changeInventory   func(path string) error
		expectedToBeValid bool
	}{
		{"unchanged", func(string) error { return nil }, true},
		{"removed by a start", os.Remove, false},
		{"replaced by a shutdown", func(path string) error { return os.WriteFile(path, []byte("later\n"), 0o600) }, false},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			dataDirectory := t.TempDir()
			d := New(dataDirectory, func(func()) {})
			go d.Serve(t.Context(), nil)
			err := errors.Join(
				os.MkdirAll(d.path, 0o700), os.WriteFile(filepath.Join(d.path, "earlier"), nil, 0o600),
				d.Seal(StartMemory{NeededBytes: 2, MinLimitBytes: 2}, time.Minute), c.changeInventory(d.path+inventorySuffix),
			)
			if err != nil {
				t.Fatal(err)
			}
			if err := CheckMemoryLimit(dataDirectory, 1); (err != nil) != c.expectedToBeValid {
				t.Errorf("CheckMemoryLimit(1 byte) = %v, expected a refusal: %t", err, c.expectedToBeValid)
			}
		})
	}
}
