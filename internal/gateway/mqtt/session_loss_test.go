package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// leaveStaleSession returns the client ID of an offline session whose record on shard 0 has been inherited without its
// second subscription. The first has the message "waiting".
func (c *cluster) leaveStaleSession(options ...connectOption) (clientID string) {
	clientID = findClientID(0, "rider")
	rider, driver := c.connect(0, clientID, options...), c.connect(1, findClientID(1, "driver"))
	rider.subscribe(findTopic("kept/", 1))
	c.run(time.Second)
	c.changeShards(c.brokers[:1], fenceShard, 0)
	rider.subscribe(findTopic("forgotten/", 1))
	rider.closeSocket()
	driver.publish(findTopic("kept/", 1), "waiting")
	c.recreateShards(0)
	return clientID
}

func TestInheritedSessionDeliversItsBacklogAndEnds(t *testing.T) {
	t.Parallel()
	for _, options := range [][]connectOption{{withSession(600)}, {withSession(600), withPositions}} {
		t.Run(fmt.Sprint("positions=", len(options) > 1), func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			clientID := c.leaveStaleSession(options...)
			rider := c.resume(1, clientID, options...)
			rider.expectPayloads("waiting")
			rider.expectPlainClose()
			c.connect(0, clientID, options...).subscribe("trip")
			c.resume(1, clientID, options...).expectPayloads()
		})
	}
}

func TestInheritedSessionEndsDespiteItsGatewaysDeath(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	clientID := c.leaveStaleSession(withSession(600))
	c.resume(0, clientID, withSession(600))
	c.gateways[0].Kill()
	rider, answer := c.tryConnect(1, clientID, withSession(600))
	checkEqual(t, "CONNACK reason", answer.ReasonCode, 0)
	if answer.SessionPresent {
		// The gateway has died before its first save after the CONNACK.
		rider.expectPayloads("waiting")
		rider.expectPlainClose()
		c.connect(1, clientID, withSession(600))
	}
}

func TestConnectedSessionOutlivesTheRecreationOfItsShard(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	clientID, topic := findClientID(0, "rider"), findTopic("trip/", 1)
	rider := c.connect(0, clientID, withSession(600))
	c.run(time.Second)
	c.changeShards(c.brokers[:1], fenceShard, 0)
	rider.subscribe(topic)
	c.recreateShards(0)
	rider.send(new(packets.Disconnect))
	c.connect(1, findClientID(1, "driver")).publish(topic, "a")
	rider = c.resume(1, clientID, withSession(600))
	rider.expectPayloads("a")
	c.run(10 * time.Second)
	checkEqual(t, "closed", rider.isClosed, false)
}
