package sim

import (
	"bytes"
	"testing"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s *Simulation) countFilesWith(text string) (fileCount int) {
	for _, n := range s.selectNodes(wire.RoleBroker) {
		for _, data := range n.disk.files {
			if bytes.Contains(data, []byte(text)) {
				fileCount++
			}
		}
	}
	return fileCount
}

func TestPurgeRemovesAPayloadFromTheMessageFiles(t *testing.T) {
	const payload = "home address"
	testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
		s.setRetained("city/secret", payload)
		s.setRetained("config", "kept")
		s.runFor(oneDiskLoss)
		if s.countFilesWith(payload) == 0 {
			s.abortf("no file has the payload before the purge")
		}
		s.purgeCities()
		s.runFor(oneDiskLoss)
		fileCount := s.countFilesWith(payload)
		knownbug.Expect(t, "UNL-31c", fileCount > 0, "fileCount=%d after the purge", fileCount)
	})
}
