package catalog

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestFinishSavesAwaitsASlowWriteAndStartsNoOther(t *testing.T) {
	broker := startTestCluster(t, 3).brokers[0]
	path := filepath.Join(broker.dataDirectory.path, stateFileName)
	isBusy := make(chan struct{})
	go func() {
		_ = broker.dataDirectory.disk.Run(func() error {
			err := os.Remove(path)
			close(isBusy)
			time.Sleep(300 * time.Millisecond)
			return err
		})
	}()
	<-isBusy
	broker.saveSignal.Notify()
	broker.FinishSaves()
	checkNoError(t, os.Remove(path))

	broker.saveSignal.Notify()
	time.Sleep(saveInterval + 200*time.Millisecond)
	if _, err := os.Stat(path); err == nil {
		t.Fatalf("%s was written after FinishSaves, expected no write", stateFileName)
	}
}
