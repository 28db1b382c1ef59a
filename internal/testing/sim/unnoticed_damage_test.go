package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/wire"
)

// damageLargeFiles changes each file of n that has suffix and over minBytes.
func (s *Simulation) damageLargeFiles(n *node, suffix string, minBytes int, damage func([]byte, int) []byte) {
	damagedCount := 0
	for name, data := range n.disk.files {
		if strings.HasSuffix(name, suffix) && len(data) > minBytes {
			n.disk.files[name] = damage(slices.Clone(data), len(data)/2)
			damagedCount++
		}
	}
	if damagedCount == 0 {
		s.abortf("%s has no file with the suffix %s and over %d bytes", n.info.Name, suffix, minBytes)
	}
}

func (s *Simulation) expectSaveProblems(expected bool) {
	for _, n := range s.selectNodes(wire.RoleBroker) {
		if s.hasSaveProblem(n) != expected {
			s.abortf("%s has hasSaveProblem=%t, expected %t", n.info.Name, !expected, expected)
		}
	}
}

// Every copy is damaged, so only those that the brokers write again have the messages.
func TestDamageInASavedFileIsFoundBeforeTheNextStart(t *testing.T) {
	for name, damage := range map[string]func([]byte, int) []byte{"bit": flipBit, "truncation": truncateFile} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
				first := s.publishSeveral(1, 100)
				s.publishSeveral(20, 30_000)
				s.runFor(oneDiskLoss)
				for _, n := range s.selectNodes(wire.RoleBroker) {
					s.damageLargeFiles(n, ".messages", 30_000, damage)
				}
				s.runFor(2 * time.Minute)
				s.expectSaveProblems(true)
				s.shutDown()
				s.startAndWait()
				s.expectResume(first, 20, wire.GapRestart)
			})
		})
	}
}

// The files are those of an idle cluster, which has verified them once, and saves nothing further by itself.
func TestDamagedStateFileIsReplacedBeforeAPowerCut(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.Retention = time.Minute
	}
	testScenarioSeeds(t, 1, 1, configure, func(s *Simulation) {
		payload := strings.Repeat("x", 600_000)
		s.setRetained("config", payload)
		s.runFor(6 * time.Minute)
		s.expectSaveProblems(false)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			s.damageLargeFiles(n, ".state", len(payload), flipBit)
		}
		s.runFor(11 * time.Minute)
		s.expectSaveProblems(true)
		s.stopAllNodes(false)
		s.startAndWait()
		s.expectRetained("config", payload, true)
	})
}
