package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/dev/history"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxProbeDelay is a gateway's link timeout and its search for a proxy, with one tick of slack.
const maxProbeDelay = failover.GatewayLinkTimeout + 3*failover.LinkCheckInterval + 100*time.Millisecond

// startFilterProbes publishes on each shard through each gateway every 20 ms, for a filter subscription on the
// gateway. The run fails if a filter has not received a message within maxProbeDelay of its publish.
func (s *Simulation) startFilterProbes(gateways ...*node) (stop func()) {
	isRunning := true
	for gatewayIndex, gateway := range gateways {
		service := &filterService{
			sim: s, servers: []*node{gateway}, filter: fmt.Sprintf("probe/%d/#", gatewayIndex), cursor: cursors.NewFilterCursor(wire.AllShards),
			delivered: make(map[topicPosition]history.MessageID), gapCounts: make(map[wire.ShardID]int),
		}
		service.deployInstances(1, wire.StartNext)
		s.runFor(time.Second)
		publisher, topics := s.addClient(gateway), make([]string, s.config.ShardCount)
		for index := 0; slices.Contains(topics, ""); index++ {
			topic := fmt.Sprintf("probe/%d/%d", gatewayIndex, index)
			topics[wire.HashToShard([]byte(topic), len(topics))] = topic
		}
		var publishProbes func()
		publishProbes = func() {
			if !isRunning {
				return
			}
			s.world.Schedule(20*time.Millisecond, publishProbes)
			for _, topic := range topics {
				message := topicPosition{topic: topic}
				publisher.publish(topic, 100, func(position wire.Position, _ error) { message.position = position })
				s.world.Schedule(maxProbeDelay, func() {
					if _, isDelivered := service.delivered[message]; !isDelivered {
						s.failf("the filter on %s lacks %v of shard %d after %s", gateway.info.Name, message, slices.Index(topics, topic), maxProbeDelay)
					}
				})
			}
		}
		publishProbes()
	}
	return func() { isRunning = false }
}

func TestPartialPartitionOfABrokerPausesNoFilterForLong(t *testing.T) {
	for _, name := range []string{"fixed links", "random links"} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, func(config *Config) { config.BrokerCount, config.ShardCount = 5, 32 }, func(s *Simulation) {
				brokers, gateways := s.selectNodes(wire.RoleBroker), s.selectNodes(wire.RoleEgress)[:2]
				target, receivers, senders := brokers[0], brokers[1:2], []*node{brokers[2], brokers[4], gateways[1]}
				if name == "random links" {
					receivers, senders = nil, nil
					for _, n := range slices.Concat(brokers[1:], gateways) {
						switch s.random.IntN(4) {
						case 0:
							receivers = append(receivers, n)
						case 1:
							senders = append(senders, n)
						}
					}
				}
				stopProbes := s.startFilterProbes(gateways...)
				s.runFor(s.world.DrawDuration(time.Second))
				healOutput := s.blockTraffic(listAddresses(target), listAddresses(receivers...), true)
				healInput := s.blockTraffic(listAddresses(senders...), listAddresses(target), true)
				s.runFor(6 * time.Second)
				healOutput()
				healInput()
				s.runFor(3 * time.Second)
				stopProbes()
			})
		})
	}
}
