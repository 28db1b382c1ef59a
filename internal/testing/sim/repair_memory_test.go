package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// Broker 2 is alone on its host, so it holds twice as many replicas as each of the others.
func TestRunawayClientOverfillsNoBrokerOfASmallHost(t *testing.T) {
	for _, kind := range []RunawayKind{RunawayMessages, RunawaySubscribes} {
		for name, startFault := range map[string]func(small *node) (undo func()){
			"running": func(*node) func() { return func() {} },
			"paused": func(small *node) func() {
				small.process.Pause()
				return small.process.Resume
			},
			"restarted": func(small *node) func() {
				small.crash(false)
				return small.start
			},
		} {
			t.Run(fmt.Sprintf("%s while it is %s", kind, name), func(t *testing.T) {
				testScenario(t, func(config *Config) {
					configureRunaway(config, kind)
					config.HostCount, config.BrokerCount, config.TopicCount = 3, 5, 32
				}, func(s *Simulation) {
					s.subscribeOnEveryGateway()
					undo := startFault(s.nodes[2])
					s.fillWithRunaway()
					undo()
					s.runFor(10 * time.Second)
					s.checkBrokerMemory(25, 99)
					s.subscribeOnEveryGateway()
					s.publishOnEveryTopic()
					s.waitUntilComplete()
					s.addMemoryForRepair()
				})
			})
		}
	}
}

func TestBrokerRestartsBesideReplicasWithoutTheMemoryToCatchUp(t *testing.T) {
	testScenario(t, func(config *Config) {
		configureRunaway(config, RunawaySubscribes)
		config.HostCount, config.BrokerCount, config.TopicCount = 3, 5, 32
		config.Broker.IgnoresAbsentBrokers = true
	}, func(s *Simulation) {
		small, restarted := s.nodes[2], s.nodes[0]
		s.subscribeOnEveryGateway()
		small.process.Pause()
		s.fillWithRunaway()
		small.process.Resume()
		s.runFor(10 * time.Second)
		if s.getStatus().NoRoomShardCount == 0 {
			s.abortf("%s has room for all of its replicas, expected some to stay behind", small.info.Name)
		}
		restarted.crash(false)
		s.runFor(time.Second)
		restarted.start()
		s.runFor(3 * time.Second)
		s.publishOnEveryTopic()
		s.waitUntilComplete()
		s.addMemoryForRepair()
	})
}

func (s *Simulation) fillWithRunaway() {
	stop := s.startRunaway()
	s.waitUntilRunawayIsRefused()
	s.runFor(3 * time.Second)
	stop()
}

func TestBrokerNeverReturnsAfterARunawayClient(t *testing.T) {
	testScenario(t, func(config *Config) {
		configureRunaway(config, RunawayMessages)
		config.BrokerCount, config.TopicCount = 4, 32
	}, func(s *Simulation) {
		s.fillWithRunaway()
		s.nodes[0].crash(false)
		s.runFor(s.config.Controller.RepairDelay + time.Second)
		if s.getStatus().NoRoomShardCount == 0 {
			s.abortf("the status reports no lack of room 1 s after the repair has started")
		}
		s.addMemoryForRepair()
	})
}

func TestSubscribeOfAClientAtItsShareIsRefusedBeforeItsConfirmation(t *testing.T) {
	testScenario(t, func(config *Config) {
		config.Broker.MemoryLimitBytes, config.Retention = 2<<20, 20*time.Second
	}, func(s *Simulation) {
		var err error
		for index := 0; err == nil; index++ {
			_, err = s.clients[0].publishAndWait(fmt.Sprint("load/", index%16), 4<<10)
		}
		if !errors.Is(err, &clientcore.StatusError{Status: wire.StatusSubjectQuota}) {
			s.abortf("publish: %v, expected a refusal for the client's share", err)
		}
		var last *subscription
		for index := 0; index < 100 && (last == nil || last.isConfirmed); index++ {
			last = s.clients[0].subscribe(subscribeRequest{topic: fmt.Sprintf("new/%01000d", index)})
			s.runFor(10 * time.Millisecond)
		}
		if last.isConfirmed || !last.isClosed {
			s.abortf("isConfirmed = %t and isClosed = %t, expected a refusal", last.isConfirmed, last.isClosed)
		}
	})
}
