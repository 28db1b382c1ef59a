package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestConnectionsAtTheTokensRateDoNotStarveAnother(t *testing.T) {
	const duration = 15 * time.Second
	for _, test := range []struct{ rate, busyCount int }{{1, 1}, {1, 3}, {10, 1}, {10, 20}, {100, 1}} {
		for gatewayIndex := range 2 {
			t.Run(fmt.Sprintf("%+v on gateway %d", test, gatewayIndex), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{auth.Limits{PublishesPerSecond: int64(test.rate)}}})
				rider, light := c.connect(1, "rider", withToken("rider")), c.connect(gatewayIndex, "light", withToken("driver"))
				rider.subscribe("backlog")
				var busy []*client
				for index := range test.busyCount {
					busy = append(busy, c.connect(0, fmt.Sprint(index), withToken("driver")))
				}
				for _, uploader := range busy {
					for range 30 * test.rate {
						uploader.send(&packets.Publish{Topic: "backlog"})
					}
				}
				c.run(2 * time.Second)
				for packetID := range uint16(2) {
					light.send(&packets.Publish{Topic: "backlog", QoS: 1, PacketID: packetID + 1})
				}
				c.run(duration - 2*time.Second)
				checkEqual(t, "PUBACK count", len(light.received), 2)
				// The excess is the burst, the debt, and one publish on each gateway.
				minCount := test.rate * int(duration/time.Second)
				if count, maxCount := len(rider.received), minCount+2*test.rate+2; count < minCount || count > maxCount {
					t.Errorf("%d messages passed in %s, expected %d to %d", count, duration, minCount, maxCount)
				}
			})
		}
	}
}

func TestWaitingPublishesDoNotLockOutAConnectWithAWill(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{auth.Limits{PublishesPerSecond: 1}}})
	for index := range 30 {
		uploader := c.connect(0, fmt.Sprint(index), withToken("driver"))
		for range 10 {
			uploader.send(&packets.Publish{Topic: "backlog"})
		}
	}
	for index := range 15 {
		c.run(2 * time.Second)
		c.connect(0, fmt.Sprint("phone-", index), withToken("driver"), withWill("status", 0))
	}
}

func TestBacklogOnAnotherGatewayDoesNotLockOutAConnectWithAWill(t *testing.T) {
	const connectCount = 15
	c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{auth.Limits{PublishesPerSecond: 1}}})
	for index := range 30 {
		uploader := c.connect(0, fmt.Sprint(index), withToken("driver"))
		for range 3 {
			uploader.send(&packets.Publish{Topic: "backlog"})
		}
	}
	c.run(10 * time.Second)
	admittedCount := 0
	for index := range connectCount {
		phone := c.dial(1)
		phone.send(makeConnect(fmt.Sprint("phone-", index), withToken("driver"), withWill("status", 0)))
		c.run(2130 * time.Millisecond)
		if len(phone.received) > 0 {
			checkEqual(t, "CONNACK reason", expect[*packets.Connack](phone).ReasonCode, 0)
			phone.send(&packets.Disconnect{})
			admittedCount++
		}
	}
	checkEqual(t, "admitted connections", admittedCount, connectCount)
	c.run(time.Minute)
	c.connect(1, "phone", withToken("driver"), withWill("status", 0))
}

func TestWaitingConnectionsDoNotStarveTheSubjectsNativePublishes(t *testing.T) {
	n := newSingleNode(gateway.Config{Verifier: limitingVerifier{auth.Limits{PublishesPerSecond: 50}}})
	rider, service := n.open(), n.openNativeDriver(t, 1)
	rider.deliver(t, encodePackets(makeConnect("rider", withToken("rider")), &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "event"}}}))
	uploaders, backlog := make([]*memoryConn, 20), encodePackets(&packets.Publish{Topic: "backlog"})
	for index := range uploaders {
		uploaders[index] = n.open()
		uploaders[index].deliver(t, encodePackets(makeConnect(fmt.Sprint(index), withToken("driver"))))
	}
	// The service publishes every 100 ms from the third second to the ninth.
	for step := range uint64(900) {
		for _, uploader := range uploaders {
			for !uploader.isPaused {
				uploader.handler.HandleData(backlog)
			}
		}
		if step >= 300 && step%10 == 0 {
			service.publishNative("event", step)
		}
		n.run(10 * time.Millisecond)
	}
	// An equal share of the 300 publishes is 14.
	deliveries, _ := rider.takeDeliveries(t)
	if len(deliveries) < 7 {
		t.Errorf("%d native publishes passed, expected at least 7", len(deliveries))
	}
	n.run(3 * time.Second)
	service.publishNative("event", 900)
	n.run(time.Second)
	deliveries, _ = rider.takeDeliveries(t)
	checkEqual(t, "deliveries after the backlog", len(deliveries), 1)
}

func (n *singleNode) openNativeDriver(t *testing.T, producer uint64) *memoryConn {
	conn := &memoryConn{node: n}
	conn.handler = n.engine.AcceptClient(conn)
	conn.deliver(t, (&wire.Hello{Version: wire.ClientProtocolVersion, KeepaliveMillis: 3_600_000, Producer: producer, Token: "driver"}).Append(nil))
	return conn
}

func (c *memoryConn) publishNative(topic string, counter uint64) {
	event := wire.Publish{Topic: []byte(topic), SentAtMillis: uint32(c.node.clock.Now.Milliseconds())}
	event.Counter = counter
	c.handler.HandleData(event.Append(nil))
}

func TestRefusedConnectionsDoNotStarveANewOne(t *testing.T) {
	n := newSingleNode(gateway.Config{Verifier: limitingVerifier{auth.Limits{PublishesPerSecond: 20}}})
	rider, services := n.open(), make([]*memoryConn, 20)
	rider.deliver(t, encodePackets(makeConnect("rider", withToken("rider")), &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "event"}}}))
	for index := range services {
		services[index] = n.openNativeDriver(t, uint64(index+1))
	}
	for step := range uint64(800) {
		services[step%20].publishNative("load", step+1)
		if n.run(21 * time.Millisecond); step >= 200 && step%10 == 0 {
			n.openNativeDriver(t, step).publishNative("event", 1)
		}
	}
	if deliveries, _ := rider.takeDeliveries(t); len(deliveries) < 10 {
		t.Errorf("%d of 60 new connections published, expected at least 10", len(deliveries))
	}
}

func TestBurstOfConnectsWithAWillIsAdmittedBesideABacklog(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{auth.Limits{PublishesPerSecond: 10}}})
	for index := range 100 {
		uploader := c.connect(0, fmt.Sprint(index), withToken("driver"))
		for range 5 {
			uploader.send(&packets.Publish{Topic: "backlog"})
		}
	}
	for gatewayIndex := range 2 {
		c.run(15 * time.Second)
		phones := make([]*client, 10)
		for index := range phones {
			phones[index] = c.dial(gatewayIndex)
			phones[index].send(makeConnect(fmt.Sprint("phone-", gatewayIndex, index), withToken("driver"), withWill("status", 0)))
		}
		for _, phone := range phones {
			checkEqual(t, "CONNACK reason", expect[*packets.Connack](phone).ReasonCode, 0)
		}
	}
}
