package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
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

// stateScenario retains and removes state, beside latest-only subscribers that are away for longer than the window.
type stateScenario struct {
	latestScenario
	publisher *client
}

func (s *stateScenario) startPublisher() {
	c := &client{sim: s.Simulation, process: s.world.StartProcess("state")}
	c.sockets.process, c.process.Machine = c.process, c
	c.core = clientcore.New(clientcore.Config{
		Driver: &c.sockets, Random: s.random, Servers: listAddresses(s.selectNodes(wire.RoleIngress)...),
		HandleEvent: func(event clientcore.Event) {
			if topic, isOutcome := event.Context.(string); isOutcome {
				if s.pendingCount--; event.Err == nil && s.newest[topic].Before(event.Position) {
					s.newest[topic] = event.Position
				}
			}
		},
	})
	s.publisher = c
}

func (s *stateScenario) runAction() {
	if l := chooseOne(s.random, s.subscribers...); l.process != nil && s.random.IntN(10) == 0 {
		l.stopProcess()
		s.world.Schedule(s.world.DrawDuration(20*time.Second), l.startProcess)
	}
	// Most topics change rarely, so their last message expires.
	topic := fmt.Sprint("state/", s.random.IntN(1+s.random.IntN(40)))
	payload := make([]byte, chooseOne(s.random, 0, 10, 2000))
	s.publisher.process.Call(func() {
		request := producer.Request{Topic: []byte(topic), Flags: wire.PublishRetain, Payload: payload, Context: topic}
		if _, err := s.publisher.core.Publish(s.publisher.process.Clock.Now, &request); err == nil {
			s.pendingCount++
		}
	})
}

func runStateScenario(simulation *Simulation) {
	s := &stateScenario{latestScenario: latestScenario{Simulation: simulation, newest: make(map[string]wire.Position)}}
	s.waitUntilRepaired()
	s.startPublisher()
	for _, pattern := range []string{"state/0", "state/5", "state/20", "state/+", "state/#"} {
		added := s.startLatestSubscriber(pattern, s.selectNodes(wire.RoleEgress)...)
		added.maxHandlerDuration = chooseOne(s.random, 0, 5*time.Millisecond, 300*time.Millisecond)
		// After an absence, a filter may repeat a retained message.
		added.handleMessage = func(event *clientcore.Event) {
			added.mayRepeat[string(event.Topic)] = filter.HasWildcard(pattern)
		}
		s.subscribers = append(s.subscribers, added)
	}
	s.runFor(5 * time.Second)
	isRunning := true
	var repeatAction func()
	repeatAction = func() {
		if isRunning {
			s.world.Schedule(s.world.DrawDuration(200*time.Millisecond), repeatAction)
			s.runAction()
		}
	}
	repeatAction()
	for range s.config.ShutdownCount {
		s.restartCluster()
	}
	s.runFaults()
	isRunning = false
	s.waitUntilRepaired()
	s.pollUntil(3*wire.MaxRetryAge, func() bool { return s.pendingCount == 0 })
	if !s.pollUntil(livenessTimeout, func() bool { return s.findOutdated() == "" }) {
		s.abortf("liveness: %s", s.findOutdated())
	}
}

func TestLatestOnlyStateSeeds(t *testing.T) {
	runSeedsWith(t, *seedCount/10, runStateScenario, func(seed uint64) Config {
		config := DrawConfig(seed)
		config.FaultsDuringStart, config.IsUpgrading, config.RunawayKind = false, false, ""
		config.FaultKinds = slices.DeleteFunc(config.FaultKinds, func(kind FaultKind) bool {
			return kind == FaultRunaway || kind == FaultPurge
		})
		if seed%3 == 0 {
			config = addShutdowns(config)
		}
		config.Retention = 4 * time.Second
		return config
	})
}
