package mqtt_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
)

func TestWaitForTheRateLimitCountsTowardTheExpiry(t *testing.T) { checkExpiryOfWaitingOffers(t, false) }

func TestWaitOfARetainedPublishCountsTowardItsExpiry(t *testing.T) {
	checkExpiryOfWaitingOffers(t, true)
}

func checkExpiryOfWaitingOffers(t *testing.T, isRetained bool) {
	n := newSingleNode(gateway.Config{Verifier: limitingVerifier{auth.Limits{PublishesPerSecond: 5}}})
	n.clock.Cluster.Advance(n.clock.Now, time.Hour.Microseconds())
	driver, dispatch := n.open(), &backloggedConn{memoryConn: &memoryConn{node: n}}
	dispatch.handler = n.engine.MQTT.Accept(dispatch)
	driver.deliver(t, encodePackets(makeConnect("driver", withToken("unlimited"))))
	topics := []packets.SubOptions{{Topic: "offer"}}
	driver.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: topics}))
	withKeepAlive := func(request *packets.Connect) { request.KeepAlive = 60 }
	dispatch.deliver(t, encodePackets(makeConnect("dispatch", withToken("driver"), withKeepAlive)))
	sendOffer := func(payload string, expirySeconds uint32) {
		properties := &packets.Properties{MessageExpiry: &expirySeconds}
		offer := &packets.Publish{Topic: "offer", Payload: []byte(payload), Retain: isRetained, Properties: properties}
		dispatch.input = append(dispatch.input, encodePackets(offer)...)
	}
	// The backlog takes 9 s.
	dispatch.input = bytes.Repeat(encodePackets(&packets.Publish{Topic: "prices"}), 50)
	sendOffer("expired", 5)
	dispatch.run(8 * time.Second)
	sendOffer("valid", 5)
	dispatch.run(5 * time.Second)
	deliveries, payloads := driver.takeDeliveries(t)
	if len(payloads) != 1 || payloads[0] != "valid" || *deliveries[0].Properties.MessageExpiry > 4 {
		t.Fatalf("deliveries = %v, expected only the valid offer, with at most 4 s remaining", deliveries)
	}
}

func TestUnreadRefusalOutlastsLaterPublishes(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	largePayload := make([]byte, testTopicQuotaBytes/16)
	filler := c.connect(1, "filler")
	for range 15 {
		filler.publish("trip", string(largePayload))
	}
	driver := c.connect(0, "driver", withSession(600))
	refused := &packets.Publish{Topic: "trip", Payload: largePayload, QoS: 2, PacketID: 1}
	driver.send(refused)
	c.run(time.Second)
	driver.send(&packets.Publish{Topic: "trip", Payload: []byte("second"), QoS: 2, PacketID: 2})
	c.run(2 * testRetention)
	driver.send(&packets.Publish{Topic: "status", QoS: 2, PacketID: 3})
	c.run(time.Second)
	driver.closeSocket()
	driver, refused.Duplicate = c.resume(1, "driver", withSession(600)), true
	driver.send(refused)
	checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, packets.PubrecQuotaExceeded)
}
