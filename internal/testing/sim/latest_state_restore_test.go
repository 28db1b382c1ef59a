package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// resumeAfterRestart resumes a latest-only filter that lacks an expired retained message of an earlier generation. The
// broker at brokerIndex has restarted meanwhile, from the files of the first shutdown if isRestored is set.
func resumeAfterRestart(t *testing.T, brokerIndex int, isRestored bool) (hasMessage, hasNotice bool) {
	t.Helper()
	config := NewDefaultConfig(1)
	configureSaves(broker.SaveState)(&config)
	config.ShardCount, config.Retention = 1, 10*time.Second
	_, err := runScenario(config, nil, func(s *Simulation) {
		s.waitUntilRepaired()
		subscriber := s.startLatestSubscriber("state/+", s.selectNodes(wire.RoleEgress)...)
		publisher := s.addStateClient(0)
		publisher.publishState("state/received", wire.PublishRetain, 1)
		s.runFor(3 * time.Second)
		subscriber.stopProcess()
		publisher.publishState("state/missed", wire.PublishRetain, 1)
		s.runFor(time.Second)

		s.shutDown()
		restarted := s.selectNodes(wire.RoleBroker)[brokerIndex]
		backup := maps.Clone(restarted.disk.files)
		s.startAndWait()
		s.runFor(2 * config.Retention)
		if restarted.crash(false); isRestored {
			restarted.disk.files = backup
			if err := saved.MarkRestored(restarted.disk); err != nil {
				s.abortf("mark the files of %s: %v", restarted.info.Name, err)
			}
		}
		restarted.start()
		s.runFor(time.Second)
		s.waitUntilRepaired()

		// An unexpired message in an ended generation makes the resume read the archives.
		publisher.publishState("state/unexpired", wire.PublishRetain, 1)
		s.runFor(time.Second)
		s.shutDown()
		s.startAndWait()
		subscriber.startProcess()
		s.runFor(2 * config.Retention)
		if subscriber.last["state/unexpired"].IsZero() {
			s.abortf("the subscriber has the positions %v, expected one of topic \"state/unexpired\"", subscriber.last)
		}
		hasMessage, hasNotice = !subscriber.last["state/missed"].IsZero(), subscriber.hasLoss
	})
	if err != nil {
		t.Fatalf("brokerIndex=%d, isRestored=%t: %v", brokerIndex, isRestored, err)
	}
	return hasMessage, hasNotice
}

func TestLatestOnlyFilterHasExpiredStateAfterOneBrokerIsRestored(t *testing.T) {
	t.Parallel()
	// Only the broker that a gateway scans first matters, so each one is restored in turn.
	var silentIndexes []int
	for brokerIndex := range 3 {
		if hasMessage, _ := resumeAfterRestart(t, brokerIndex, false); !hasMessage {
			t.Errorf("brokerIndex=%d: the retained message is missing after a restart without a restore", brokerIndex)
		}
		if hasMessage, hasNotice := resumeAfterRestart(t, brokerIndex, true); !hasMessage && !hasNotice {
			silentIndexes = append(silentIndexes, brokerIndex)
		}
	}
	knownbug.Expect(t, "FIN10-1", len(silentIndexes) > 0,
		"the subscriber got neither the retained message nor a gap after a restore of the brokers %v", silentIndexes)
}
