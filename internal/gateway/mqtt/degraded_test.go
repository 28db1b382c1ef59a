package mqtt_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway"
)

// The rider's library dials gateway 1 first. It then tries the other gateway, or the same if it has only that address.
func TestSessionResumesOnADegradedGateway(t *testing.T) {
	for nextGatewayIndex, limit := range []time.Duration{failover.MaxPause, 2 * failover.MaxPause} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider", withSession(60)), c.connect(0, "driver")
		rider.subscribe("trip/+")
		c.gateways[1].Output.Delay = 500 * time.Millisecond
		c.run(3 * time.Second)
		rider.closeSocket()
		driver.publish("trip/1", "queued")
		startedAt := c.world.Now()
		refused := c.dial(1)
		refused.send(makeConnect("rider", withSession(60)))
		refused.expectPlainClose()
		c.resume(nextGatewayIndex, "rider", withSession(60)).expectPayloads("queued")
		if pause := c.world.Now() - startedAt; pause > limit {
			t.Errorf("the first delivery on gateway %d took %s, expected at most %s", nextGatewayIndex, pause, limit)
		}
		c.connect(1, "client with a clean start")
	}
}
