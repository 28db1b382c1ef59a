package sim

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxTransientCount bounds the subscriptions that the workload opens and closes at random.
const maxTransientCount = 12

// workload is the state of the random client actions.
type workload struct {
	isRunning         bool
	subscriptionCount uint64
	deliveredBytes    int
	clientCount       int
	presenceCount     uint64
	transient         []*subscription
	// closed keeps the cursors that a later subscription may resume after.
	closed []*subscription
}

// startWorkload subscribes to most topics permanently; the others can expire and be created again.
func (s *Simulation) startWorkload() {
	s.workload.isRunning = true
	for _, c := range s.clients {
		for _, topic := range s.topics[:len(s.topics)-len(s.topics)/3] {
			if s.random.IntN(3) > 0 {
				c.subscribe(subscribeRequest{topic: topic})
			}
		}
	}
	for _, topic := range s.idleTopics {
		s.publishRandomly(s.clients[0], topic)
	}
	s.subscribeCrowd()
	s.startRegisterClients()
	if s.config.HasPresenceTraffic {
		s.startPresenceTraffic()
	}
	if s.mqtt != nil {
		s.runMQTTAction()
	}
	s.runClientAction()
}

// subscribeCrowd uses clients that have one server each and take no part in the other actions.
func (s *Simulation) subscribeCrowd() {
	servers := s.selectNodes(wire.RoleEgress)
	for index, server := range servers[:min(len(servers), s.config.CrowdSize)] {
		c := s.newClient(server)
		for range (s.config.CrowdSize + len(servers) - 1 - index) / len(servers) {
			c.subscribe(subscribeRequest{topic: s.topics[0]})
		}
	}
}

func (s *Simulation) drawInterval(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

func (s *Simulation) drawActionInterval() time.Duration {
	return s.drawSlowingInterval(s.config.ActionInterval)
}

// drawSlowingInterval grows after the fault phase: only long faults remain, and a lower rate keeps such a run short.
func (s *Simulation) drawSlowingInterval(mean time.Duration) time.Duration {
	slowdown := 1 + int(max(s.world.Now()-s.faults.phaseEndTime, 0).Seconds()/2)
	return s.drawInterval(mean * time.Duration(slowdown))
}

func (s *Simulation) runClientAction() {
	if !s.workload.isRunning {
		return
	}
	s.world.Schedule(s.drawActionInterval(), s.runClientAction)
	c := chooseOne(s.random, s.clients...)
	// The minimum of two draws leaves the last topics idle for long periods.
	topic := s.topics[min(s.random.IntN(len(s.topics)), s.random.IntN(len(s.topics)))]
	switch choice := s.random.IntN(20); {
	case choice < 11:
		s.publishRandomly(c, topic)
	case choice < 15:
		for range 2 + s.random.IntN(8) {
			s.world.Schedule(s.world.DrawDuration(3*time.Millisecond), func() { s.publishRandomly(c, topic) })
		}
	case choice < 18 && len(s.workload.transient) < maxTransientCount:
		s.subscribeRandomly(c, topic)
	case len(s.workload.transient) > 0:
		index := s.random.IntN(len(s.workload.transient))
		sub := s.workload.transient[index]
		sub.unsubscribe()
		s.workload.transient, s.workload.closed = slices.Delete(s.workload.transient, index, index+1), append(s.workload.closed, sub)
	}
}

func (s *Simulation) publishRandomly(c *client, topic string) {
	if s.workload.isRunning {
		c.publish(topic, s.random.IntN(1+s.random.IntN(s.config.MaxPayloadBytes)), nil)
	}
}

func (s *Simulation) subscribeRandomly(c *client, topic string) {
	request := subscribeRequest{topic: topic, start: chooseOne(s.random, wire.StartNext, wire.StartNext, wire.StartEarliest, wire.StartLatest)}
	if closed := s.workload.closed; len(closed) > 0 && s.random.IntN(2) == 0 {
		if previous := chooseOne(s.random, closed...); previous.isConfirmed {
			request = subscribeRequest{topic: previous.topic, start: wire.StartAfter, after: previous.cursor}
		}
	}
	if s.random.IntN(3) > 0 {
		request.onConfirmed = func() { s.publishRandomly(chooseOne(s.random, s.clients...), request.topic) }
	}
	s.workload.transient = append(s.workload.transient, c.subscribe(request))
}
