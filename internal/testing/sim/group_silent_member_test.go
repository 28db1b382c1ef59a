package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// A member is paused before it receives a valid message, and killed 1.9 s later. Another member then has 2.1 s of the
// retention for a call of 1 ms. The SDK member is the control.
func TestCrashOfAPausedMemberMakesNoDeadLetter(t *testing.T) {
	for name, usesMQTT := range map[string]bool{"SDK": false, "MQTT": true} {
		t.Run(name, func(t *testing.T) {
			var deadLetterCount int
			testScenario(t, func(config *Config) { config.Retention = 4 * time.Second }, func(s *Simulation) {
				g := newGroupService(s)
				g.timeout, g.handler.usesMQTT = 30*time.Second, usesMQTT
				paused := g.startConfirmedWorker()
				s.runFor(time.Second)
				paused.process.Pause()
				g.publish("job/0")
				s.runFor(1800 * time.Millisecond)
				g.startWorkerWithHandler(groupHandler{})
				s.runFor(100 * time.Millisecond)
				paused.kill()
				s.runFor(s.config.Retention)
				if len(g.acknowledged) != 1 {
					s.abortf("%d publishes are acknowledged, expected 1", len(g.acknowledged))
				}
				key := g.acknowledged[0]
				if _, isHandled := g.finishedAt[key]; isHandled == g.isDeadLetter(key) {
					s.abortf("%v has isHandled = %t, expected either a success or a dead letter", key, isHandled)
				}
				if g.isDeadLetter(key) {
					deadLetterCount++
				}
			})
			if usesMQTT {
				knownbug.Expect(t, "SIM10-4", deadLetterCount > 0, "%d seeds have a dead letter", deadLetterCount)
			} else if deadLetterCount > 0 {
				t.Errorf("%d seeds have a dead letter, expected none", deadLetterCount)
			}
		})
	}
}
