package catalog

import (
	"testing"

	"github.com/hivelane/hivelane/internal/base/wakeup"
)

func TestOnlyOneSaveStartsAfterFinishSaves(t *testing.T) {
	a, signal, saveCount := newAgent(Config{}), wakeup.NewSignal(), 0
	defer a.cancel()
	signal.Notify()
	a.saveOnSignal(signal, nil, func() error {
		a.FinishSaves()
		// On a slow disk, a change arrives during each write.
		if saveCount++; saveCount < 10 {
			signal.Notify()
		}
		return nil
	})
	if saveCount != 2 {
		t.Fatalf("saveCount = %d, expected 2: the running write and one for the pending change", saveCount)
	}
}
