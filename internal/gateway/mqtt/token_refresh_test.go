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
			// The verification takes up to 2 ms, and must end before the publish commits.
			c.world.Conditions.Latency += 2 * time.Millisecond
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

func TestNarrowerRefreshJustBeforeTheExpiryFollowsTheBacklog(t *testing.T) {
	const publishCount = 38
	verifier := &narrowingVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier, MaxPublishRate: 10})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	phone := c.connect(0, "phone", withToken("ann 3"))
	for range publishCount {
		phone.send(&packets.Publish{Topic: "ann/fares", QoS: 1, PacketID: phone.takePacketID()})
	}
	phone.send(&packets.Publish{Topic: "$hivelane/token", Payload: []byte(narrowToken), QoS: 1, PacketID: phone.takePacketID()})
	for range publishCount + 1 {
		checkEqual(t, "PUBACK reason", expect[*packets.Puback](phone).ReasonCode, 0)
	}
}
