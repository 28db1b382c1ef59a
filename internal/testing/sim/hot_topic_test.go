package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// One sweep over the phones takes longer than the interval between the hot topic's messages.
func TestSmallTopicOvertakesAnOverloadedHotTopic(t *testing.T) {
	const (
		phoneCount = 600
		maxLatency = 5 * time.Millisecond
	)
	testScenario(t, func(config *Config) { config.Network.WriteCost = 50 * time.Microsecond }, func(s *Simulation) {
		gateway := s.getGateway(0)
		var phones []*subscription
		for range phoneCount {
			phones = append(phones, s.newClient(gateway).subscribeAndWait(subscribeRequest{topic: "hot"}))
		}
		publisher, small := s.newClient(gateway), s.newClient(gateway).subscribeAndWait(subscribeRequest{topic: "small"})
		s.mustPublish(publisher, "warm-up")
		const messageCount = 20
		for sequence := uint64(1); sequence <= messageCount; sequence++ {
			publisher.publish("hot", 100, nil)
			s.runFor(10 * time.Millisecond)
			publisher.publish("small", 100, nil)
			if !s.runUntil(maxLatency, func() bool { return small.cursor.Sequence == sequence }) {
				s.abortf("message %d of the small topic has not arrived after %s", sequence, maxLatency)
			}
		}
		for _, phone := range phones {
			if phone.cursor.Sequence < messageCount/2 {
				s.abortf("a phone has %d of %d hot messages while the load lasts, expected at least half", phone.cursor.Sequence, messageCount)
			}
		}
		for _, phone := range phones {
			s.waitForCursor(phone, wire.Position{Epoch: phone.cursor.Epoch, Sequence: messageCount}, time.Second)
		}
	})
}
