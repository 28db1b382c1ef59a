package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func (f *fixture) scanClients(query gateway.ClientQuery) *gateway.ClientScan {
	scan := f.gateway.StartScan(query)
	for isComplete := false; !isComplete; {
		isComplete = scan.Continue()
	}
	return scan
}

func TestRetryIsNoPublish(t *testing.T) {
	f := newAuthenticatingFixture(t)
	c := f.connect(newHello("ann trip"))
	for attempt := range uint16(3) {
		publish := f.newPublish(1, "trip", 10)
		publish.Attempt = attempt + 1
		c.send(publish)
		c.expectResult(wire.StatusAcknowledged, "")
	}
	c.send(f.newPublish(2, "other", 10), &wire.Subscribe{ID: 1, Topic: []byte("other")})
	c.expectSubscribeFailure(wire.StatusForbidden, "")
	if s := f.gateway.GetStatistics(); s.PublishCount != 2 || s.RefusedPublishCount != 1 {
		t.Errorf("PublishCount = %d and RefusedPublishCount = %d, expected 2 and 1", s.PublishCount, s.RefusedPublishCount)
	}
}

func TestStoppedSubscriberHasALagAndNoDeliveries(t *testing.T) {
	const messageCount = 100
	f := newFixture(t, gateway.Config{})
	publisher, stopped := f.connect(newHello("")), f.connect(newHello(""))
	stopped.subscribe(1, "trip")
	stopped.setReadPaused(true)
	for counter := range uint64(messageCount) {
		publisher.send(f.newPublish(counter+1, "trip", 100<<10))
		publisher.expectResult(wire.StatusAcknowledged, "")
	}
	f.RunFor(5 * time.Second)
	scan := f.scanClients(gateway.ClientQuery{Topic: "trip", Order: gateway.ByLag, Limit: 5})
	listed := scan.ListClients()
	if len(listed) != 1 || scan.LaggingCount != 1 || listed[0].LagMillis < 5000 || listed[0].DeliveryCount == messageCount ||
		listed[0].Subscriptions[0].PendingCount+f.gateway.GetStatistics().DeliveryCount != messageCount {
		t.Errorf("the subscribers are %+v, expected one that is 5 s behind, with each message pending or delivered", listed)
	}
	stopped.setReadPaused(false)
	f.WaitUntil(5*time.Second, "the end of the lag", func() bool { return f.scanClients(gateway.ClientQuery{Limit: 1}).LaggingCount == 0 })
}

func TestPingReportsPermittedBacklogs(t *testing.T) {
	f := newAuthenticatingFixture(t)
	c := f.connect(newHello("ann trip/#"))
	oldestUnixMicro := f.node.Clock.UnixMicro - 20_000_000
	c.send(&wire.Ping{Backlogs: []wire.Backlog{
		{Filter: "trip/+", MessageCount: 19_800, OldestUnixMicro: oldestUnixMicro},
		{Filter: "other", MessageCount: 1, OldestUnixMicro: oldestUnixMicro},
	}})
	c.expectFrame(wire.TypePong, new(wire.Pong))
	query := gateway.ClientQuery{Subject: "ann", Limit: 1}
	if listed := f.scanClients(query).ListClients()[0].Subscriptions; len(listed) != 1 || listed[0].PendingCount != 19_800 || listed[0].LagMillis/1000 != 20 {
		t.Errorf("the subscriptions are %+v, expected only trip/+, 20 s and 19,800 messages behind", listed)
	}
	c.send(new(wire.Ping))
	c.expectFrame(wire.TypePong, new(wire.Pong))
	if listed := f.scanClients(query).ListClients()[0].Subscriptions; len(listed) != 0 {
		t.Errorf("after an empty ping the subscriptions are %+v, expected none", listed)
	}
	c.send(&wire.Ping{Backlogs: make([]wire.Backlog, wire.MaxPingBacklogCount+1)})
	c.expectDisconnection(wire.StatusInvalid, "at most 4 backlogs")
	if closed := f.gateway.ListDisconnections("ann"); len(closed) != 1 || !strings.Contains(closed[0].Cause, "at most 4 backlogs") {
		t.Errorf("the disconnections are %+v, expected one with its cause", closed)
	}
}

func TestClosedConnectionIsFoundByTheLabelOfAProblem(t *testing.T) {
	f := newAuthenticatingFixture(t)
	hello := newHello("ann trip")
	hello.Name = "worker"
	c := f.connect(hello)
	address := f.scanClients(gateway.ClientQuery{Limit: 1}).ListClients()[0].Address
	c.send(&wire.Ping{Backlogs: make([]wire.Backlog, wire.MaxPingBacklogCount+1)})
	c.expectDisconnection(wire.StatusInvalid, "at most 4 backlogs")
	for label, expectedCount := range map[string]int{"worker ann " + address: 1, address: 1, "other ann " + address: 0} {
		if closed := f.gateway.ListDisconnections(label); len(closed) != expectedCount {
			t.Errorf("ListDisconnections(%q) = %+v, expected %d entries", label, closed, expectedCount)
		}
	}
}

// A stopped process differs from a running one only in that it sends no ping within its keepalive.
func TestStoppedSubscriberOfSmallMessagesHasALag(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	connectService := func(name string, producer uint64) *testClient {
		hello := newHello("")
		hello.Name, hello.Producer, hello.KeepaliveMillis = name, producer, 1000
		c := f.connect(hello)
		c.subscribe(1, "trip")
		c.subscribe(2, "fare")
		c.setReadPaused(true)
		return c
	}
	publisher, running := f.connect(newHello("")), connectService("running", 43)
	connectService("stopped", 44)
	for index := range uint64(70) {
		publisher.send(f.newPublish(index+1, []string{"trip", "fare"}[index%2], 100))
		publisher.expectResult(wire.StatusAcknowledged, "")
		if index%10 == 0 {
			running.send(&wire.Ping{})
		}
		f.RunFor(100 * time.Millisecond)
	}
	for topic, minLagMillis := range map[string]int64{"trip": 6900, "fare": 4500} {
		listed := f.scanClients(gateway.ClientQuery{Topic: topic, Order: gateway.ByLag, Limit: 5}).ListClients()
		if len(listed) != 2 || listed[0].Name != "stopped" || listed[0].LagMillis < minLagMillis ||
			listed[0].Subscriptions[0].PendingCount < 20 || listed[1].LagMillis != 0 {
			t.Errorf("the subscribers of %s are %+v, expected a lag of %d ms or more, only for the stopped one",
				topic, listed, minLagMillis)
		}
	}
}
