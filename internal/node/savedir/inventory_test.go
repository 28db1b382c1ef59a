package savedir

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/raftstore"
)

func TestSealWaitsForASlowDiskAndNotForAFrozenOne(t *testing.T) {
	const timeout = 5 * time.Second
	for writeDuration, expectedError := range map[time.Duration]error{
		timeout / 2: nil, 2 * timeout: raftstore.ErrTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			dataDirectory := t.TempDir()
			d := New(dataDirectory, func(func()) {})
			go d.Serve(t.Context(), nil)
			d.Run(func() { time.Sleep(writeDuration) }, nil)
			synctest.Wait()
			err := d.Seal(StartMemory{NeededBytes: 2, MinLimitBytes: 2}, timeout)
			if !errors.Is(err, expectedError) {
				t.Errorf("Seal behind a write of %s returned %v, expected %v", writeDuration, err, expectedError)
			}
			if err == nil && CheckMemoryLimit(dataDirectory, 1) == nil {
				t.Error("CheckMemoryLimit accepts 1 byte after Seal, expected a refusal")
			}
			time.Sleep(writeDuration)
		})
	}
}
