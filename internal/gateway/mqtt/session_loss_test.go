package mqtt_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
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

// topicListVerifier takes a token as the list of topics that its subject may use.
type topicListVerifier struct{ getTime func() time.Time }

func (v *topicListVerifier) VerifyToken(token string) (*auth.Identity, error) {
	topics := strings.Fields(token)
	return auth.NewIdentity("rider", v.getTime().Add(time.Hour), auth.Permissions{Publish: topics, Subscribe: topics})
}

// startRiderWithBacklog returns a client that has subscribed to "inbox" and "trip", and holds the first of three
// messages on "inbox" unacknowledged. One waits on "trip".
func startRiderWithBacklog(t *testing.T) (c *cluster, rider *client) {
	verifier := &topicListVerifier{}
	c = newCluster(t, 1, gateway.Config{Verifier: verifier})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	rider = c.connect(0, "phone", withToken("inbox trip"), withSession(600), withReceiveMaximum(1))
	rider.subscribe("inbox")
	rider.subscribe("trip")
	billing := c.connect(1, "billing", withToken("inbox trip"))
	billing.publish("inbox", "1", "2", "3")
	billing.publish("trip", "forbidden")
	c.run(100 * time.Millisecond)
	return c, rider
}

func TestResumeWithANarrowerTokenDeliversThePermittedBacklogFirst(t *testing.T) {
	c, rider := startRiderWithBacklog(t)
	rider.closeSocket()
	rider = c.resume(1, "phone", withToken("inbox"), withSession(600))
	rider.expectPayloads("1", "2", "3")
	rider.expectPlainClose()
	c.connect(0, "phone", withToken("inbox trip"), withSession(600)).expectPayloads()
	checkEqual(t, "sessions lost to a gap", c.gateways[1].engine.MQTT.GetStatistics().LostSessionCount, 0)
}

func TestResumeWithATokenThatPermitsNoSubscriptionHasNoSession(t *testing.T) {
	c, rider := startRiderWithBacklog(t)
	rider.closeSocket()
	rider = c.connect(1, "phone", withToken("other"), withSession(600))
	c.run(10 * time.Second)
	rider.expectPayloads()
	checkEqual(t, "closed", rider.isClosed, false)
}

func TestRefreshWithANarrowerTokenDeliversThePermittedBacklogFirst(t *testing.T) {
	c, rider := startRiderWithBacklog(t)
	first := expect[*packets.Publish](rider)
	rider.publish("$hivelane/token", "inbox")
	c.run(5 * time.Second)
	rider.send(&packets.Puback{PacketID: first.PacketID})
	rider.expectPayloads("2", "3")
	rider.expectDisconnect(packets.DisconnectNotAuthorized)
	c.connect(1, "phone", withToken("inbox"), withSession(600))
}

func TestEndOfAnIncompleteSessionKeepsTheWillDelay(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string][]string{"the client returns": nil, "it stays away": {"offline"}} {
		t.Run(name, func(t *testing.T) {
			c, rider := startRiderWithBacklog(t)
			rider.closeSocket()
			observer := c.connect(1, "observer", withToken("status"))
			observer.subscribe("status")
			options := []connectOption{withToken("inbox status"), withSession(600), withWill("status", 10)}
			rider = c.resume(1, "phone", options...)
			rider.expectPayloads("1", "2", "3")
			rider.expectPlainClose()
			c.run(5 * time.Second)
			observer.expectPayloads()
			if expected == nil {
				c.connect(0, "phone", options...)
			}
			c.run(20 * time.Second)
			observer.expectPayloads(expected...)
		})
	}
}

func TestEndingSessionAwaitsTheAcknowledgmentsOfItsBacklog(t *testing.T) {
	c, rider := startRiderWithBacklog(t)
	rider.closeSocket()
	rider = c.resume(1, "phone", withToken("inbox"), withSession(600))
	for range 3 {
		message := expect[*packets.Publish](rider)
		c.run(10 * time.Second)
		checkEqual(t, "closed before the PUBACK", rider.isClosed, false)
		rider.send(&packets.Puback{PacketID: message.PacketID})
	}
	rider.expectPlainClose()
}

func TestEndingSessionContinuesItsBacklogAfterABreak(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"broken connection", "killed gateway"} {
		t.Run(fault, func(t *testing.T) {
			c, rider := startRiderWithBacklog(t)
			rider.closeSocket()
			rider = c.resume(0, "phone", withToken("inbox"), withSession(600), withReceiveMaximum(1))
			c.run(time.Second)
			if fault == "killed gateway" {
				c.gateways[0].Kill()
			} else {
				rider.closeSocket()
			}
			c.run(20 * time.Second)
			// The wider token shows that the record has the mark.
			rider = c.resume(1, "phone", withToken("inbox trip"), withSession(600))
			rider.expectPayloads("1", "2", "3")
			rider.expectPlainClose()
			c.connect(1, "phone", withToken("inbox"), withSession(600))
		})
	}
}

func TestShortConnectionsDoNotProlongAnEndingSession(t *testing.T) {
	c, rider := startRiderWithBacklog(t)
	for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += 7 * time.Second {
		rider.closeSocket()
		var answer *packets.Connack
		rider, answer = c.tryConnect(1, "phone", withToken("inbox"), withSession(600))
		checkEqual(t, fmt.Sprint("Session Present after ", elapsed), answer.SessionPresent, elapsed < time.Minute)
		rider.closeSocket()
		c.run(7 * time.Second)
	}
}
