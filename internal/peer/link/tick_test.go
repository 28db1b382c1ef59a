package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// countingMachine records the most heartbeats that one Poll has sent.
type countingMachine struct {
	manager           *Manager
	maxHeartbeatCount int
}

func (c *countingMachine) Poll() time.Duration {
	previous := map[*Peer]time.Duration{}
	for _, peer := range c.manager.sessions {
		previous[peer] = peer.liveness.lastHeartbeatAt
	}
	deadline, heartbeatCount := c.manager.Poll(), 0
	for peer, sentAt := range previous {
		if peer.liveness.lastHeartbeatAt != sentAt {
			heartbeatCount++
		}
	}
	c.maxHeartbeatCount = max(c.maxHeartbeatCount, heartbeatCount)
	return deadline
}

func TestTickOfManySessionsTakesSeveralPollsAndMissesNone(t *testing.T) {
	const gatewayCount = 3 * maxVisitsPerPoll
	f := newFixture()
	broker := f.startNode(1, wire.RoleBroker, 1, makeDirectory(1))
	var gateways []*testNode
	for id := 2; id < 2+gatewayCount; id++ {
		gateways = append(gateways, f.startNode(id, wire.RoleEgress, 1, makeDirectory(1)))
	}
	f.run(time.Second)
	machine := &countingMachine{manager: broker.manager}
	broker.Machine, broker.events = machine, nil
	gateways[0].Pause()
	gateways[gatewayCount-1].Pause()
	f.run(2 * time.Second)
	if len(broker.events) != 2 || broker.manager.peers[2] != nil || broker.manager.peers[1+gatewayCount] != nil {
		t.Errorf("events = %q, expected the ends of the two paused gateways", broker.events)
	}
	for _, gateway := range gateways[1 : gatewayCount-1] {
		gateway.expectEvents(t, "up 1")
	}
	if count := machine.maxHeartbeatCount; count == 0 || count > maxVisitsPerPoll {
		t.Errorf("one Poll sent %d heartbeats, expected 1 to %d", count, maxVisitsPerPoll)
	}
}
