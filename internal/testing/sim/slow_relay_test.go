package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// capRelay limits the relay of two topics to a fifth of the first one's rate. The second topic gets one message
// meanwhile, which must not wait behind the backlog.
func (s *Simulation) capRelay(isInput bool) {
	const period, payloadBytes = 5 * time.Millisecond, 3000
	gateways := s.selectNodes(wire.RoleEgress)
	relay, children := gateways[0], gateways[1:]
	for index, topic := range s.topics {
		// The first gateway with a feed is the relay, and stays so without a subscriber of its own.
		own := s.newClient(relay).subscribeAndWait(subscribeRequest{topic: topic})
		for _, child := range children {
			s.addClient(child).subscribeAndWait(subscribeRequest{topic: topic})
			if count := child.engine.Egress.GetStatistics().RelayedTopicCount; count != index+1 {
				s.abortf("%s has %d relayed topics, expected %d", child.info.Name, count, index+1)
			}
		}
		own.unsubscribe()
	}
	publisher := s.addClient(children[0])
	publishFor := func(duration time.Duration) {
		for range duration / period {
			publisher.publish(s.topics[0], payloadBytes, nil)
			s.runFor(period)
		}
	}
	publishFor(2 * time.Second)
	undo := s.startBottleneck(relay, bottleneck{isInput: isInput, bytesPerSecond: megabit})
	publishFor(time.Second + s.world.DrawDuration(time.Second))
	publisher.publish(s.topics[1], payloadBytes, nil)
	publishFor(3 * time.Second)
	undo()
}

func configureRelay(combinedCount int, maxPause time.Duration) func(config *Config) {
	return func(config *Config) {
		config.Broker.RelayFanOut, config.ClientCount, config.TopicCount = 1, 0, 2
		config.BrokerCount, config.CombinedCount, config.GatewayCount = 5, combinedCount, 3-combinedCount
		config.MaxPause = maxPause
	}
}

// A capped relay still sends frames, so no timeout makes its children leave it.
func TestPauseBelowACappedRelayThatIsABroker(t *testing.T) {
	for _, isInput := range []bool{false, true} {
		t.Run(fmt.Sprint("input=", isInput), func(t *testing.T) {
			testScenario(t, configureRelay(1, failover.MaxPause), func(s *Simulation) { s.capRelay(isInput) })
		})
	}
}

// No host is quarantined here, so each child judges its own link to the relay.
func TestPauseBelowACappedRelayThatIsOnlyAGateway(t *testing.T) {
	for _, isInput := range []bool{false, true} {
		t.Run(fmt.Sprint("input=", isInput), func(t *testing.T) {
			testScenario(t, configureRelay(0, failover.MaxPause), func(s *Simulation) { s.capRelay(isInput) })
		})
	}
}
