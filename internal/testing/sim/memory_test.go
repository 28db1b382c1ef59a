package sim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

var roundTopicCount = flag.Int("round-topics", 10_000, "short-lived topics and publishers in each round of TestMemoryReturnsAfterEachRound")

// visitTopics starts clients one after another. Each connects, subscribes to a topic of its own,
// publishes, receives the message and dies. They bypass the checker, whose memory would count.
func (s *Simulation) visitTopics(address string, remainingCount *int, done func()) {
	if *remainingCount == 0 {
		done()
		return
	}
	*remainingCount--
	topic := fmt.Sprintf("visit/%d", s.random.Uint64())
	c := &client{sim: s, process: s.world.StartProcess(address)}
	c.sockets.process, c.process.Machine = c.process, c
	c.core = clientcore.New(clientcore.Config{
		Servers: listAddresses(s.selectNodes(wire.RoleEgress)...), Driver: &c.sockets, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		HandleEvent: func(event clientcore.Event) {
			switch {
			case event.Err != nil:
				s.failf("topic %q: %v", topic, event.Err)
			case event.Kind == clientcore.EventSubscribed:
				c.process.Call(func() { _, _ = c.core.Publish(c.process.Clock.Now, &producer.Request{Topic: []byte(topic)}) })
			case event.Kind == clientcore.EventMessage:
				s.world.Schedule(0, func() {
					c.process.Kill()
					s.visitTopics(address, remainingCount, done)
				})
			}
		},
	})
	if _, err := c.core.Subscribe(topic, wire.StartNext, wire.Position{}, nil); err != nil {
		s.abortf("subscribe: %v", err)
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// This test is not parallel, because it measures the heap that all simulated nodes share.
func TestMemoryReturnsAfterEachRound(t *testing.T) {
	if isRaceEnabled {
		t.Skip("needs thousands of topics to stand out from the heap's noise; see scaleDown")
	}
	const concurrentClientCount = 50
	config := NewDefaultConfig(1)
	config.BrokerCount, config.ClientCount, config.Retention = 3, 0, 20*time.Second
	var idleBytes, peakBytes []int64
	_, err := runScenario(config, nil, func(s *Simulation) {
		s.waitUntilRepaired()
		for range 3 {
			remainingCount, doneCount := *roundTopicCount, 0
			for index := range concurrentClientCount {
				s.visitTopics(fmt.Sprint("visitor-", index), &remainingCount, func() { doneCount++ })
			}
			if !s.runUntil(livenessTimeout, func() bool { return doneCount == concurrentClientCount }) {
				s.abortf("%d topics of the round remain", remainingCount)
			}
			peakBytes = append(peakBytes, measureHeapBytes())
			s.runFor(5 * time.Minute) // Producer records outlive the retention window.
			idleBytes = append(idleBytes, measureHeapBytes())
			for _, n := range s.selectNodes(wire.RoleBroker) {
				if statistics := n.engine.Broker.GetStatistics(); statistics.TopicCount != 0 || statistics.FeedCount != 0 || statistics.RetainedBytes != 0 {
					s.abortf("%s still has %d topics, %d feeds and %d stored bytes", n.info.Name, statistics.TopicCount, statistics.FeedCount, statistics.RetainedBytes)
				}
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("heap bytes at the end of each round: %v; after its expiry: %v", peakBytes, idleBytes)
	// The smallest record that a topic or a publisher could leave behind is a map entry.
	if growthBytes, limitBytes := idleBytes[2]-idleBytes[0], int64(2**roundTopicCount*8); growthBytes > limitBytes {
		t.Errorf("the heap grew by %d bytes in two rounds, expected at most %d", growthBytes, limitBytes)
	}
}

func TestRunawayPublisherIsRefusedBeforeOtherTopics(t *testing.T) {
	const limitBytes = 16 << 20
	testScenario(t, func(config *Config) {
		config.Broker.MemoryLimitBytes, config.TopicCount, config.Retention = limitBytes, 8, 30*time.Second
	}, func(s *Simulation) {
		electionCount := s.countElections()
		publisher := s.clients[0]
		fillTopic := func(topic string) (status wire.Status) {
			for {
				_, err := publisher.publishAndWait(topic, 64<<10)
				if refusal, isRefusal := errors.AsType[*clientcore.StatusError](err); isRefusal && errors.Is(err, clientcore.ErrRefused) {
					return refusal.Status
				} else if err != nil {
					s.abortf("a publish on a full topic ended with %v, expected a refusal", err)
				}
			}
		}
		if status := fillTopic(s.topics[0]); status != wire.StatusTopicQuota {
			s.abortf("the first topic was refused with %q, expected its quota", status)
		}
		s.mustPublish(s.clients[1], s.topics[1])
		index := 1
		for fillTopic(s.topics[index]) != wire.StatusSubjectQuota {
			index++
		}
		s.mustPublish(s.clients[1], s.topics[index+1])
		for fillTopic(s.topics[index+1]) != wire.StatusMemoryLimit {
			publisher = s.newClient(s.selectNodes(wire.RoleIngress)...)
		}
		for _, n := range s.selectNodes(wire.RoleBroker) {
			if usedBytes := n.engine.Broker.GetStatistics().MemoryBytes; usedBytes > limitBytes {
				s.abortf("%s uses %d bytes, above its limit of %d bytes", n.info.Name, usedBytes, limitBytes)
			}
		}
		if s.countElections() != electionCount {
			s.abortf("the refusals caused %d elections", s.countElections()-electionCount)
		}
		// A full group must still replace a replica, and accept publishes once its messages have expired.
		s.findLeader(0).crash(false)
		s.waitUntilRepaired()
	})
}
