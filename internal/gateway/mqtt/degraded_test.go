package mqtt_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func TestSessionResumesOnADegradedGateway(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(60)), c.connect(0, "driver")
	rider.subscribe("trip/+")
	c.gateways[1].Output.Delay = 500 * time.Millisecond
	c.run(3 * time.Second)
	rider.closeSocket()
	driver.publish("trip/1", "queued")
	startedAt := c.world.Now()
	rider = c.resume(1, "rider", withSession(60))
	rider.expectPayloads("queued")
	pause := c.world.Now() - startedAt
	if limit := 2 * failover.MaxPause; pause > limit {
		t.Fatalf("the first delivery took %s, expected at most %s", pause, limit)
	}
	knownbug.Expect(t, "PAU-8", pause > failover.MaxPause, "the first delivery took %s", pause)
}
