package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestLatestOnlyResumeHasExpiredStateAlsoAfterAShutdown(t *testing.T) {
	const retention = 10 * time.Second
	for _, test := range []struct {
		name string
		// A negative delayAfterShutdown omits the shutdown.
		delayBeforeShutdown, delayAfterShutdown time.Duration
	}{
		{"expired", 2 * retention, -1},
		{"forgotten", 15 * time.Minute, -1},
		{"expired before a shutdown", 2 * retention, 0},
		{"expired in an archive", time.Second, 2 * retention},
		{"expired with its archive", time.Second, 2 * time.Minute},
		{"forgotten after a shutdown", time.Second, 15 * time.Minute},
	} {
		t.Run(test.name, func(t *testing.T) {
			configure := func(config *Config) {
				configureSaves(broker.SaveState)(config)
				config.Retention = retention
			}
			testScenario(t, configure, func(s *Simulation) {
				payloadSizes := map[string]int{}
				var subscribers []*latestSubscriber
				for _, pattern := range []string{"state/replaced", "state/removed", "state/+"} {
					added := s.startLatestSubscriber(pattern, s.selectNodes(wire.RoleEgress)...)
					added.handleMessage = func(event *clientcore.Event) {
						var content wire.Content
						_ = content.Decode(event.Content)
						payloadSizes[fmt.Sprint(pattern, " ", string(event.Topic))] = len(content.Payload)
					}
					subscribers = append(subscribers, added)
				}
				publisher := s.addStateClient(0)
				publisher.publishState("state/replaced", wire.PublishRetain, 1)
				publisher.publishState("state/removed", wire.PublishRetain, 1)
				s.runFor(3 * time.Second)
				for _, subscriber := range subscribers {
					subscriber.stopProcess()
				}
				publisher.publishState("state/replaced", wire.PublishRetain, 2)
				publisher.publishState("state/removed", wire.PublishRetain, 0)
				if s.runFor(test.delayBeforeShutdown); test.delayAfterShutdown >= 0 {
					s.shutDown()
					s.startAndWait()
					s.runFor(test.delayAfterShutdown)
				}
				for _, subscriber := range subscribers {
					subscriber.startProcess()
				}
				s.runFor(5 * time.Second)
				expected := map[string]int{
					"state/replaced state/replaced": 2, "state/removed state/removed": 0,
					"state/+ state/replaced": 2, "state/+ state/removed": 0,
				}
				if !maps.Equal(payloadSizes, expected) {
					s.abortf("the last payloads have the sizes %v, expected %v", payloadSizes, expected)
				}
			})
		})
	}
}

func TestLatestOnlyFilterDropsAPurgedMessageThatWaits(t *testing.T) {
	testScenario(t, func(*Config) {}, func(s *Simulation) {
		subscriber := s.startLatestSubscriber("city/#", s.getGateway(0))
		s.runFor(time.Second)
		publisher := s.addStateClient(0)
		// The first message awaits its acknowledgment until the purge has ended.
		subscriber.process.Call(func() { subscriber.queued.Push(clientcore.Event{Kind: clientcore.EventProgress}) })
		for range 2 {
			publisher.publishState("city/1/location", 0, 1)
			s.runFor(time.Second)
		}
		s.purgeCities()
		s.runFor(time.Second)
		subscriber.scheduleHandler()
		if s.runFor(time.Second); subscriber.messageCount != 1 {
			s.abortf("messageCount=%d, expected only the message that was sent before the purge", subscriber.messageCount)
		}
		publisher.publishState("city/1/location", 0, 1)
		if s.runFor(time.Second); subscriber.last["city/1/location"].Sequence != 3 {
			s.abortf("the last position is %s, expected sequence 3", subscriber.last["city/1/location"])
		}
		s.idleTopics = nil // The checker knows no purges.
	})
}
