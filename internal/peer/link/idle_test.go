package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

func (n *testNode) setServing(isServing bool) { n.Call(func() { n.manager.SetServing(isServing) }) }

// startIdleCluster returns the brokers of startLargeCluster and a gateway, none of which has served a client.
func startIdleCluster() (f fixture, brokers []*testNode, gateway *testNode) {
	f, brokers = startLargeCluster()
	gateway = f.startNode(100, wire.RoleIngress, 1, brokers[0].manager.GetDirectory())
	for _, n := range append(brokers, gateway) {
		n.setServing(false)
	}
	f.run(2 * failover.IdleHeartbeatPeriod)
	for _, n := range append(brokers, gateway) {
		n.events = nil
	}
	return f, brokers, gateway
}

func (f fixture) countHeartbeats(receiver *testNode, duration time.Duration) (count int) {
	handlers := &receiver.manager.handlers
	handleHeartbeat := handlers[wire.TypeHeartbeat]
	handlers[wire.TypeHeartbeat] = func(peer Session, body []byte) error {
		count++
		return handleHeartbeat(peer, body)
	}
	f.run(duration)
	handlers[wire.TypeHeartbeat] = handleHeartbeat
	return count
}

func TestOnlyTheSessionsOfAServingNodeHaveFrequentHeartbeats(t *testing.T) {
	f, brokers, gateway := startIdleCluster()
	expectCount := func(receiver *testNode, expected int) {
		t.Helper()
		if count := f.countHeartbeats(receiver, 10*time.Second); count != expected {
			t.Errorf("%s received %d heartbeats in 10 s, expected %d", receiver.Address, count, expected)
		}
	}
	expectCount(gateway, 4*len(brokers))
	expectCount(brokers[0], 4*len(brokers))
	gateway.setServing(true)
	f.run(time.Second)
	expectCount(gateway, 20*len(brokers))
	expectCount(brokers[0], 4*(len(brokers)-1)+20)
	f.run(demandDuration)
	expectCount(gateway, 4*len(brokers))
	gateway.expectEvents(t)
}

func TestIdleSessionEndsAfterItsTimeout(t *testing.T) {
	f, brokers, gateway := startIdleCluster()
	brokers[0].Pause()
	f.run(failover.IdleLinkTimeout - failover.IdleHeartbeatPeriod - longTickInterval)
	gateway.expectEvents(t)
	brokers[1].expectEvents(t)
	f.run(failover.IdleHeartbeatPeriod + withManyGateways.heartbeatPeriod + longTickInterval)
	gateway.expectEvents(t, "down 1")
	brokers[1].expectEvents(t, "down 1")
}

func TestFirstClientShortensTheTimeoutOfABrokenIdleSession(t *testing.T) {
	for delay := time.Duration(0); delay < failover.IdleHeartbeatPeriod; delay += 370 * time.Millisecond {
		f, brokers, gateway := startIdleCluster()
		f.run(delay)
		brokers[0].Pause()
		f.run(withManyGateways.heartbeatPeriod)
		gateway.setServing(true)
		f.run(failover.MaxGatewayLinkTimeout - withManyGateways.heartbeatPeriod + longTickInterval)
		gateway.expectEvents(t, "down 1")
	}
}

func TestStartsAndEndsOfIdleTimeEndNoSessionAndRaiseNoSuspicion(t *testing.T) {
	for _, latency := range []time.Duration{0, 40 * time.Millisecond} {
		f, brokers, gateway := startIdleCluster()
		f.Conditions.Latency += latency
		f.run(10 * time.Second)
		random, nodes := rand.New(rand.NewPCG(1, 2)), append(brokers[:3:3], gateway)
		for range 400 {
			switch n := nodes[random.IntN(len(nodes))]; random.IntN(6) {
			case 0:
				n.setServing(true)
			case 1:
				brokers[random.IntN(3)].watch(brokers[random.IntN(3)], brokers[3], brokers[4])
			case 2:
				brokers[random.IntN(3)].watch()
			default:
				n.manager.servingUntil = 0
			}
			for range 1 + random.IntN(1<<random.IntN(7)) {
				f.run(50 * time.Millisecond)
				for _, n := range nodes {
					n.expectEvents(t)
					if n.manager.MayHaveSlowPeers() || n.manager.IsOutlier() {
						t.Fatalf("%s finds a host slow at %s, with latency=%s", n.Address, f.Now(), latency)
					}
				}
			}
		}
	}
}

func TestServingGatewayTellsHungBrokersFromItsOwnBrokenLinks(t *testing.T) {
	start := func() (fixture, []*testNode, *testNode) {
		f, brokers, gateway := startIdleCluster()
		brokers[5].watch(brokers[0])
		gateway.setServing(true)
		f.run(time.Second)
		return f, brokers[:3], gateway
	}
	f, brokers, gateway := start()
	for _, broker := range brokers {
		broker.Pause()
	}
	for range 80 {
		if f.run(100 * time.Millisecond); gateway.manager.IsMissingBrokers() {
			t.Fatalf("the gateway takes the hung brokers for running ones at %s", f.Now())
		}
	}

	f, brokers, gateway = start()
	for _, broker := range brokers {
		f.Block(broker.Address, gateway.Address)
	}
	if f.run(failover.MaxPause - longTickInterval); !gateway.manager.IsMissingBrokers() {
		t.Errorf("the gateway has not noticed that the other nodes hear %d more brokers", len(brokers))
	}
}

func TestIdleGatewayRedialsRarelyUntilItsFirstClient(t *testing.T) {
	f, brokers, gateway := startIdleCluster()
	brokers[0].Kill()
	f.run(10 * time.Second)
	target := gateway.manager.targetsByAddress[brokers[0].Address]
	if limit := 2 + int(10*time.Second/(maxIdleDialBackoff/2)); target.failureCount > limit {
		t.Errorf("failureCount = %d after 10 s, expected at most %d", target.failureCount, limit)
	}
	count := target.failureCount
	gateway.setServing(true)
	if f.run(10 * time.Millisecond); target.failureCount == count {
		t.Error("the gateway has not dialed for its first client")
	}
}
