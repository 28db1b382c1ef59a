package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// fillUntilRefused publishes to the topics that getTopic returns until a quota refuses that.
func (c *client) fillUntilRefused(payloadBytes int, getTopic func() string) {
	for c.tryPublish(packets.Publish{Topic: getTopic(), Payload: make([]byte, payloadBytes)}).ReasonCode == 0 {
		checkEqual(c.t, "the quota is exceeded", c.lastPacketID > 200, false)
	}
}

func TestRefusalOfACounterFencesItsFirstCopy(t *testing.T) {
	t.Parallel()
	const retention, payloadBytes = 8 * time.Second, 500_000
	for _, isTopicQuota := range []bool{true, false} {
		for _, isDuplicate := range []bool{true, false} {
			t.Run(fmt.Sprintf("isTopicQuota=%t,isDuplicate=%t", isTopicQuota, isDuplicate), func(t *testing.T) {
				c := newClusterWithRetention(t, 1, gateway.Config{Verifier: limitingVerifier{}}, 3, retention, func(c *cluster) { c.brokerMemoryBytes = 32 << 20 })
				options := []connectOption{withToken("ann"), withSession(600)}
				fare := packets.Publish{Topic: "trip", Payload: make([]byte, payloadBytes), QoS: 1, PacketID: 1, Properties: makeUser("producer_id", "driver", "counter", "1")}
				rider, filler, driver := c.connect(1, "rider", withToken("bob")), c.connect(1, "filler", withToken("ann")), c.connect(0, "driver", options...)
				driver.subscribe("offers")
				c.gateways[0].Pause()
				driver.send(&fare)
				driver = c.resume(1, "driver", options...)
				filler.fillUntilRefused(payloadBytes/2, func() string {
					return map[bool]string{true: "trip", false: fmt.Sprint(filler.lastPacketID)}[isTopicQuota]
				})
				// Another subject's message lowers the share.
				rider.publish("map", string(fare.Payload))
				rider.subscribe("trip")
				fare.Duplicate = isDuplicate
				checkEqual(t, "reason of the repetition", driver.tryPublish(fare).ReasonCode,
					map[bool]byte{false: packets.PubackQuotaExceeded, true: packets.PubackUnspecifiedError}[isDuplicate])
				c.run(retention * 3 / 2)
				c.gateways[0].Resume()
				c.run(5 * time.Second)
				checkEqual(t, "deliveries of the refused publish", len(rider.received), 0)
				fare.Duplicate, fare.Payload = false, []byte("again")
				checkEqual(t, "reason of the counter's next use", driver.tryPublish(fare).ReasonCode, 0)
				rider.expectPayloads("again")
			})
		}
	}
}

func TestRepetitionThatANewTokenForbidsGetsTheOutcomeOfItsFirstCopy(t *testing.T) {
	for name, fare := range map[string]packets.Publish{
		"counter":          {QoS: 1, Properties: makeUser("producer_id", "phone", "counter", "1")},
		"counter at QoS 2": {QoS: 2, Properties: makeUser("producer_id", "phone", "counter", "1")},
		"QoS 2":            {QoS: 2},
	} {
		t.Run(name, func(t *testing.T) {
			reasonCounts := map[byte]int{}
			// The first gateway pauses at each stage of the publish.
			for delay := time.Duration(0); reasonCounts[0] == 0; delay += 100 * time.Microsecond {
				c := newClusterWithTokens(t)
				rider, phone := c.connect(1, "rider", withToken("ann")), c.connect(0, "phone", withToken("ann"), withSession(60))
				rider.subscribe("ann/fares")
				c.run(time.Second)
				phone.publish("ann/trip", "confirms the session")
				c.run(time.Second)
				fare.Topic, fare.PacketID, fare.Duplicate = "ann/fares", 7, false
				phone.send(&fare)
				c.run(delay)
				c.gateways[0].Pause()
				phone, fare.Duplicate = c.resume(1, "phone", withToken(narrowToken), withSession(60)), true
				var reason byte
				if phone.send(&fare); fare.QoS == 1 {
					reason = expect[*packets.Puback](phone).ReasonCode
				} else {
					reason = expect[*packets.Pubrec](phone).ReasonCode
				}
				c.gateways[0].Resume()
				c.run(5 * time.Second)
				checkEqual(t, fmt.Sprint("reason after a pause at ", delay), reason, []byte{packets.PubackUnspecifiedError, 0}[len(rider.received)])
				reasonCounts[reason]++
				phone.publish("ann/trip", "later")
			}
			checkEqual(t, "a repetition was refused", reasonCounts[packets.PubackUnspecifiedError] > 0, true)
		})
	}
}

// Only a client ID orders two connections, so the first attempt's outcome stays unknown, and it is stored once.
func TestRefusalFencesOnlyItsOwnClientID(t *testing.T) {
	c := newClusterWithTokens(t)
	rider, phone := c.connect(1, "rider", withToken("ann")), c.connect(0, "first", withToken("ann"))
	rider.subscribe("ann/fares")
	fare := packets.Publish{Topic: "ann/fares", QoS: 1, PacketID: 1, Properties: makeUser("producer_id", "phone", "counter", "1")}
	c.gateways[0].Pause()
	phone.send(&fare)
	phone = c.connect(1, "second", withToken(narrowToken))
	checkEqual(t, "reason of the retry", phone.tryPublish(fare).ReasonCode, packets.PubackNotAuthorized)
	c.gateways[0].Resume()
	c.run(5 * time.Second)
	checkEqual(t, "reason of a further retry", phone.tryPublish(fare).ReasonCode, 0)
	c.run(time.Second)
	checkEqual(t, "deliveries", len(rider.received), 1)
}

func TestRepetitionOfAForgottenCounterGetsNoDefiniteRefusal(t *testing.T) {
	t.Parallel()
	c := newClusterWithTokens(t)
	fare := packets.Publish{Topic: "ann/fares", Properties: makeUser("producer_id", "phone", "counter", "1")}
	checkEqual(t, "first reason", c.connect(0, "phone", withToken("ann"), withSession(60)).tryPublish(fare).ReasonCode, 0)
	c.run(7 * time.Minute)
	phone, _ := c.tryConnect(1, "phone", withToken(narrowToken), withSession(60))
	fare.Duplicate = true
	checkEqual(t, "reason of the repetition", phone.tryPublish(fare).ReasonCode, packets.PubackUnspecifiedError)
}

func TestForbiddenRepetitionInVersion311KeepsItsReceipt(t *testing.T) {
	c := newClusterWithTokens(t)
	rider := c.connect(1, "rider", withToken("ann"))
	rider.subscribe("ann/fares")
	publishFare := func(gatewayIndex int, token string, firstByte byte) {
		phone := c.dial(gatewayIndex)
		phone.isRaw = true
		_, _ = fmt.Fprintf(phone, "\x10%c\x00\x04MQTT\x04\xc0\x00\x00\x00\x01p\x00\x01u\x00%c%s", 18+len(token), len(token), token)
		c.run(time.Second)
		_, _ = fmt.Fprintf(phone, "%c\x11\x00\x09ann/fares\x00\x07fare", firstByte)
		c.run(50 * time.Millisecond)
	}
	publishFare(0, "ann", 0x34)
	c.gateways[0].Kill()
	publishFare(1, narrowToken, 0x3c)
	publishFare(1, "ann", 0x3c)
	rider.expectPayloads("fare")
}

func TestRefusalFencesTheUnansweredCopyOfAReleasedConnection(t *testing.T) {
	verifier := &narrowingVerifier{}
	c := newClusterWithBrokers(t, 1, gateway.Config{Verifier: verifier}, 6)
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	// The session is on the first three brokers, and the topic on the others.
	const keyPrefix = wire.SessionKeyPrefix + "\x03\x00ann"
	clientID, topic := findTopic(keyPrefix, 0)[len(keyPrefix):], findTopic("ann/fares/", 3)
	rider, phone := c.connect(1, "rider", withToken("ann")), c.connect(0, clientID, withToken("ann"), withSession(60))
	rider.subscribe(topic)
	for _, broker := range c.brokers[3:] {
		c.world.Block(c.gateways[0].Address, broker.Address)
	}
	fare := packets.Publish{Topic: topic, QoS: 1, PacketID: 1, Properties: makeUser("producer_id", "phone", "counter", "1")}
	phone.send(&fare)
	c.run(5 * time.Millisecond)
	// A takeover on the same gateway gives up that copy, and both connections release the session.
	phone, _ = c.tryConnect(0, clientID, withToken("ann"), withSession(60))
	phone.send(new(packets.Disconnect))
	c.run(10 * time.Millisecond)
	phone, _ = c.tryConnect(1, clientID, withToken(narrowToken), withSession(60))
	checkEqual(t, "reason of the retry", phone.tryPublish(fare).ReasonCode, packets.PubackNotAuthorized)
	for _, broker := range c.brokers[3:] {
		c.world.Unblock(c.gateways[0].Address, broker.Address)
	}
	c.run(5 * time.Second)
	rider.expectPayloads()
}
