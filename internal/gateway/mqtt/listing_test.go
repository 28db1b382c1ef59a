package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestLagIncludesUnacknowledgedDeliveries(t *testing.T) {
	for _, filter := range []string{"trip/1", "trip/+"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider"), c.connect(1, "driver")
		measureLag := func() gateway.SubscriptionInfo {
			scan := c.gateways[0].engine.Gateway.StartScan(gateway.ClientQuery{Subject: "rider", Limit: 1})
			checkEqual(t, "the scan is complete", scan.Continue(), true)
			return scan.ListClients()[0].Subscriptions[0]
		}
		driver.retain("trip/1", "retained")
		c.run(time.Second)
		rider.subscribe(filter)
		driver.publish("trip/1", "1", "2", "3")
		c.run(5500 * time.Millisecond)
		checkEqual(t, "lag in seconds", measureLag().LagMillis/1000, 5)
		checkEqual(t, "pending messages", measureLag().PendingCount, 3)
		for range 4 {
			rider.send(&packets.Puback{PacketID: expect[*packets.Publish](rider).PacketID})
		}
		c.run(100 * time.Millisecond)
		checkEqual(t, "lag after the acknowledgments", measureLag().LagMillis, 0)
	}
}

func TestWatchCountsTheGatewaysOwnRefusalsOfItsTopic(t *testing.T) {
	c := newClusterWithTokens(t)
	driver, g := c.connect(0, "driver", withToken("ann")), c.gateways[0].engine.Gateway
	watch := g.StartWatch("bob/a")
	for _, topic := range []string{"bob/a", "bob/b", "bob/a"} {
		driver.tryPublish(packets.Publish{Topic: topic})
	}
	_, refusals := g.FinishWatch(watch)
	checkEqual(t, "reasons", len(refusals), 1)
	for _, refusal := range refusals {
		checkEqual(t, "refusals", refusal.MessageCount, 2)
	}
}
