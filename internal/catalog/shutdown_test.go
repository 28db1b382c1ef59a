package catalog

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestBlockedProbeIsASlowDisk(t *testing.T) {
	agent := &Agent{dataDirectory: &dataDirectory{path: t.TempDir()}}
	// Opening a FIFO without a reader blocks, as a write to a frozen disk does.
	path := filepath.Join(agent.dataDirectory.path, probeFileName)
	checkNoError(t, syscall.Mkfifo(path, 0o600))
	if !agent.IsDiskSlow() {
		t.Error("IsDiskSlow() = false with a blocked probe, expected true")
	}
	if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		t.Cleanup(func() { file.Close() })
	}
}
