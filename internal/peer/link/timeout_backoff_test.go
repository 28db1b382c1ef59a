package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

const fleetBrokerCount = largeClusterBrokerCount + 1

// fleet is a large cluster in which all gateways are linked to all brokers.
type fleet struct {
	fixture
	brokers, gateways []*testNode
}

func startFleet(t *testing.T, gatewayCount int) *fleet {
	t.Helper()
	f, directory := &fleet{fixture: newFixture()}, makeDirectory(fleetBrokerCount)
	for index := range fleetBrokerCount {
		f.brokers = append(f.brokers, f.startNode(index+1, wire.RoleBroker, 1, directory))
	}
	for index := range gatewayCount {
		f.gateways = append(f.gateways, f.startNode(index+100, wire.RoleIngress, 1, directory))
	}
	f.waitUntilLinked(t, time.Second)
	f.run(time.Second)
	return f
}

func (f *fleet) countMissingLinks() (count int) {
	for _, gateway := range f.gateways {
		count += len(gateway.manager.ListUnlinkedBrokers())
	}
	return count
}

func (f *fleet) waitUntilLinked(t *testing.T, timeout time.Duration) {
	t.Helper()
	for deadline := f.Now() + timeout; f.Now() < deadline; {
		if f.run(10 * time.Millisecond); f.countMissingLinks() == 0 {
			return
		}
	}
	t.Fatalf("%d links of gateways are missing after %s, expected none", f.countMissingLinks(), timeout)
}

func (f *fleet) pauseBrokers(duration time.Duration) {
	for _, broker := range f.brokers {
		broker.Pause()
	}
	f.run(duration)
	for _, broker := range f.brokers {
		broker.Resume()
	}
}

// sessionCharger spends a node's CPU time at the start of each session with a gateway.
type sessionCharger struct {
	node *testNode
	cost time.Duration
}

func (c sessionCharger) HandlePeerDown(Session) {}

func (c sessionCharger) HandlePeerUp(peer Session) {
	if !peer.GetInfo().Roles.Has(wire.RoleBroker) {
		c.node.ChargeCPU(c.cost)
	}
}

// saturateFleet ends all sessions, after which each broker needs startTime to start one with every gateway.
func saturateFleet(t *testing.T, startTime time.Duration) *fleet {
	t.Helper()
	const gatewayCount = 30
	f := startFleet(t, gatewayCount)
	for _, broker := range f.brokers {
		broker.manager.Observe(sessionCharger{node: broker, cost: startTime / gatewayCount})
	}
	f.pauseBrokers(4 * time.Second)
	return f
}

func TestSaturatedBrokersCatchUpWithTheirGateways(t *testing.T) {
	saturateFleet(t, 3*time.Second).waitUntilLinked(t, 15*time.Second)
}

func TestBrokersSlowerThanTheLongestHandshakeTimeoutCatchUp(t *testing.T) {
	f := saturateFleet(t, 2*maxHandshakeTimeout)
	f.run(40 * time.Second)
	missingCount := f.countMissingLinks()
	knownbug.Expect(t, "SAT-1", missingCount > 0, "%d links of gateways are missing", missingCount)
}

func TestAbandonedDialsStartNoSessions(t *testing.T) {
	f := newFixture()
	broker := f.startNode(1, wire.RoleBroker, 1, makeDirectory(1))
	broker.Pause()
	f.startNode(9, wire.RoleIngress, 1, makeDirectory(1))
	f.run(5 * time.Second)
	broker.Resume()
	f.run(time.Second)
	broker.expectEvents(t, "up 9")
}

func TestSessionsThatKeepTimingOutAreRedialedRarely(t *testing.T) {
	const pauseCount = 20
	f := startFleet(t, 1)
	gateway := f.gateways[0]
	gateway.events = nil
	for range pauseCount {
		f.pauseBrokers(1900 * time.Millisecond)
		f.run(100 * time.Millisecond)
	}
	// Without a backoff, each pause ends and restarts each session, which gives twice the limit.
	if limit := fleetBrokerCount * pauseCount; len(gateway.events) > limit {
		t.Errorf("the gateway had %d starts and ends of sessions, expected at most %d", len(gateway.events), limit)
	}
	f.waitUntilLinked(t, maxTimeoutBackoff)
}

func TestReconnectAfterOneLongFaultHasNoBackoff(t *testing.T) {
	const duration = 30 * time.Second
	t.Run("pause", func(t *testing.T) {
		f := startFleet(t, 1)
		f.pauseBrokers(duration)
		f.waitUntilLinked(t, 2*longTickInterval)
	})
	t.Run("partition", func(t *testing.T) {
		f := startFleet(t, 1)
		for _, broker := range f.brokers {
			f.Block(broker.Address, f.gateways[0].Address)
		}
		f.run(duration)
		for _, broker := range f.brokers {
			f.Unblock(broker.Address, f.gateways[0].Address)
		}
		f.waitUntilLinked(t, f.Conditions.DialTimeout+maxDialBackoff+2*longTickInterval)
	})
	t.Run("restart after a pause", func(t *testing.T) {
		f := startFleet(t, 1)
		f.pauseBrokers(duration)
		for _, broker := range f.brokers {
			broker.Kill()
		}
		f.run(time.Second)
		for index := range f.brokers {
			f.startNode(index+1, wire.RoleBroker, 1, makeDirectory(fleetBrokerCount))
		}
		f.waitUntilLinked(t, maxDialBackoff+2*longTickInterval)
	})
}

func TestPausesOfAStarvedGatewayEndNoSessionUntilItHangs(t *testing.T) {
	f := startFleet(t, 1)
	gateway := f.gateways[0]
	gateway.events = nil
	for _, duration := range []time.Duration{500, 500, 2000, 2000} {
		gateway.Pause()
		f.run(duration * time.Millisecond)
		gateway.Resume()
		f.run(200 * time.Millisecond)
	}
	gateway.expectEvents(t)
	gateway.Pause()
	if f.run(maxStarvedSilence + time.Second); countTimeouts(f.brokers) != fleetBrokerCount {
		t.Errorf("%d links to the hung gateway timed out, expected %d", countTimeouts(f.brokers), fleetBrokerCount)
	}
}
