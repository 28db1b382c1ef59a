package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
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
	knownbug.Expect(t, "YMQ-5", admittedCount < connectCount, "%d of %d connections were admitted", admittedCount, connectCount)
	c.run(time.Minute)
	c.connect(1, "phone", withToken("driver"), withWill("status", 0))
}
