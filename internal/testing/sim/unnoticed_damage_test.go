package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestDamageInASavedFileIsFoundBeforeTheNextStart(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
		s.publishSeveral(20, 30_000)
		s.runFor(oneDiskLoss)
		n, damagedFiles := s.selectNodes(wire.RoleBroker)[0], map[string][]byte{}
		for name, data := range n.disk.files {
			if strings.HasSuffix(name, ".messages") && len(data) > 30_000 {
				damagedFiles[name] = flipBit(slices.Clone(data), len(data)/2)
				n.disk.files[name] = slices.Clone(damagedFiles[name])
			}
		}
		if len(damagedFiles) == 0 {
			s.abortf("%s has no file with a message", n.info.Name)
		}
		s.runFor(2 * time.Minute)
		hasDamage := false
		for name, data := range damagedFiles {
			hasDamage = hasDamage || bytes.HasPrefix(n.disk.files[name], data)
		}
		knownbug.Expect(t, "UNL-42", hasDamage && !s.hasSaveProblem(n),
			"after 2 minutes, hasDamage=%t and hasSaveProblem=%t", hasDamage, s.hasSaveProblem(n))
	})
}
