package mqtt_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func newClusterWithTokens(t *testing.T) *cluster {
	verifier := &narrowingVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	return c
}

func TestInvalidTokenRefreshIsRefusedAndKeepsThePreviousToken(t *testing.T) {
	c := newClusterWithTokens(t)
	phone := c.connect(0, "phone", withToken("ann 10"))
	for _, token := range []string{"", "bob"} {
		checkEqual(t, "PUBACK reason", phone.tryPublish(packets.Publish{Topic: "$hivelane/token", Payload: []byte(token)}).ReasonCode, packets.PubackNotAuthorized)
	}
	phone.publish("ann/trip", "permitted")
	checkEqual(t, "PUBACK reason", phone.tryPublish(packets.Publish{Topic: "bob/trip"}).ReasonCode, packets.PubackNotAuthorized)
	c.run(10 * time.Second)
	phone.expectDisconnect(packets.DisconnectNotAuthorized)
}

func TestInvalidTokenRefreshIsAnsweredBeforeTheCloseInVersion311(t *testing.T) {
	c := newClusterWithTokens(t)
	phone := c.dial(0)
	phone.isRaw = true
	const connect = "\x10\x15\x00\x04MQTT\x04\xc2\x00\x00\x00\x01p\x00\x01u\x00\x03ann"
	const first, refresh, last = "\x32\x07\x00\x03ann\x00\x01", "\x32\x13\x00\x0f$hivelane/token\x00\x02", "\x32\x07\x00\x03ann\x00\x03"
	_, _ = phone.Write([]byte(connect + first + refresh + last))
	c.waitUntil("close", func() bool { return phone.isClosed })
	checkEqual(t, "answers", hex.EncodeToString(phone.rawReceived), "20020000"+"40020001"+"40020002")
}

func TestNarrowerTokenIsAnsweredBeforeTheClose(t *testing.T) {
	for name, hasWill := range map[string]bool{"will": true, "subscription": false} {
		t.Run(name, func(t *testing.T) {
			c, options := newClusterWithTokens(t), []connectOption{withToken("ann"), withSession(60)}
			var phone *client
			if hasWill {
				phone = c.connect(0, "phone", append(options, withWill("ann/status", 0))...)
			} else {
				phone = c.connect(0, "phone", options...)
				phone.subscribe("ann/trip")
			}
			_, _ = phone.Write(encodePackets(
				&packets.Publish{Topic: "ann/trip", Payload: []byte("not delivered"), QoS: 1, PacketID: 7},
				&packets.Publish{Topic: "$hivelane/token", Payload: []byte(narrowToken), QoS: 1, PacketID: 8},
			))
			for _, packetID := range []uint16{7, 8} {
				checkEqual(t, "PUBACK packet identifier", expect[*packets.Puback](phone).PacketID, packetID)
			}
			phone.expectDisconnect(packets.DisconnectNotAuthorized)
			c.connectExpecting(hasWill, 1, "phone", options...)
		})
	}
}

func TestQoS2TokenRefreshIsCompletedBeforeTheClose(t *testing.T) {
	phone := newClusterWithTokens(t).connect(0, "phone", withToken("ann"), withWill("ann/status", 0))
	phone.send(&packets.Publish{Topic: "$hivelane/token", Payload: []byte(narrowToken), QoS: 2, PacketID: 8})
	expect[*packets.Pubrec](phone)
	phone.publish("ann/trip", "queued")
	phone.send(&packets.Pubrel{PacketID: 8})
	expect[*packets.Pubcomp](phone)
	phone.expectDisconnect(packets.DisconnectNotAuthorized)
}

// connectWithBacklog has a token that expires after 8 s, and publishes that take 30 s at the gateway's rate.
func connectWithBacklog(t *testing.T) (phone, rider *client) {
	verifier := &narrowingVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier, MaxPublishRate: 1})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	rider, phone = c.connect(1, "rider", withToken("ann")), c.connect(0, "phone", withToken("ann 8"), withWill("ann/status", 0))
	rider.subscribe("ann/status")
	for packetID := range uint16(30) {
		phone.send(&packets.Publish{Topic: "ann/trip", QoS: 1, PacketID: packetID + 1})
	}
	return phone, rider
}

func TestWaitingRefreshesApplyInTurnAndAreAnsweredInOrder(t *testing.T) {
	phone, rider := connectWithBacklog(t)
	topic, alias := "$hivelane/token", &packets.Properties{TopicAlias: new(uint16(1))}
	for index, token := range []string{"bob", "ann 8", "ann 30"} {
		phone.send(&packets.Publish{Topic: topic, Payload: []byte(token), QoS: 1, PacketID: uint16(31 + index), Properties: alias})
		topic = ""
	}
	phone.run(40 * time.Second)
	for packetID := uint16(1); packetID <= 33; packetID++ {
		answer := expect[*packets.Puback](phone)
		checkEqual(t, "PUBACK packet identifier", answer.PacketID, packetID)
		checkEqual(t, "the publish is refused", answer.ReasonCode != 0, packetID == 31)
	}
	checkEqual(t, "published wills", len(rider.received), 0)
	// The last token was verified after 15 s, and only once.
	phone.run(6 * time.Second)
	checkEqual(t, "closed after the last token's lifetime", phone.isClosed, true)
}

func TestWaitingRefreshKeepsNoForbiddenState(t *testing.T) {
	for token, expectedWillCount := range map[string]int{narrowToken: 0, "bob": 1} {
		phone, rider := connectWithBacklog(t)
		phone.send(&packets.Publish{Topic: "$hivelane/token", Payload: []byte(token)})
		phone.run(8100 * time.Millisecond)
		checkEqual(t, "closed at the expiry", phone.isClosed, true)
		phone.run(20 * time.Second)
		checkEqual(t, "published wills", len(rider.received), expectedWillCount)
	}
}
