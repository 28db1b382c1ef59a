package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// startBacklogAtExpiry sends publishes that take 15 s at the phone's rate, and then any refreshes. Its token lasts 8 s.
func startBacklogAtExpiry(t *testing.T, refreshes ...string) (phone, rider *client, payloads []string) {
	verifier := &subjectVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier, MaxPublishRate: 1})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	phone, rider = c.connect(0, "phone", withToken("ann 8")), c.connect(1, "rider", withToken("ann"))
	rider.subscribe("ann/trip")
	phone.subscribe("ann/offers")
	for index := range 15 {
		payloads = append(payloads, fmt.Sprint(index))
		phone.send(&packets.Publish{Topic: "ann/trip", Payload: []byte(payloads[index])})
	}
	for _, token := range refreshes {
		phone.send(&packets.Publish{Topic: "$hivelane/token", Payload: []byte(token), QoS: 1, PacketID: 1})
	}
	c.run(9 * time.Second)
	c.connect(1, "dispatcher", withToken("ann")).publish("ann/offers", "offer")
	c.run(time.Second)
	checkEqual(t, "packets after the expiry", len(phone.received), 0)
	return phone, rider, payloads
}

func TestTokenRefreshBehindThrottledPublishesPrecedesTheExpiry(t *testing.T) {
	phone, rider, payloads := startBacklogAtExpiry(t, "ann")
	phone.send(&packets.Publish{Topic: "ann/trip", Payload: []byte("late")})
	checkEqual(t, "PUBACK reason", expect[*packets.Puback](phone).ReasonCode, 0)
	phone.expectPayloads("offer")
	rider.expectPayloads(append(payloads, "late")...)
	phone.run(time.Minute)
	checkEqual(t, "closed", phone.isClosed, false)
}

func TestExpiredTokenPermitsOnlyThePacketsThatHadArrived(t *testing.T) {
	for _, refreshes := range [][]string{nil, {"bob"}} {
		phone, rider, payloads := startBacklogAtExpiry(t, refreshes...)
		phone.send(&packets.Publish{Topic: "ann/trip", Payload: []byte("late")})
		phone.send(&packets.Publish{Topic: "$hivelane/token", Payload: []byte("ann")})
		for range refreshes {
			checkEqual(t, "PUBACK reason", expect[*packets.Puback](phone).ReasonCode, packets.PubackNotAuthorized)
		}
		phone.expectDisconnect(packets.DisconnectNotAuthorized)
		rider.expectPayloads(payloads...)
	}
}

func TestInvalidRefreshAsTheLastPacketClosesAnExpiredConnection(t *testing.T) {
	phone, _, _ := startBacklogAtExpiry(t, "bob")
	checkEqual(t, "PUBACK reason", expect[*packets.Puback](phone).ReasonCode, packets.PubackNotAuthorized)
	phone.expectDisconnect(packets.DisconnectNotAuthorized)
}

func TestBanClosesAnExpiredConnectionAtOnce(t *testing.T) {
	phone, _, _ := startBacklogAtExpiry(t, "ann")
	host := phone.gateways[0]
	host.Call(func() { host.engine.SetBannedSubjects([]string{"ann"}) })
	phone.run(100 * time.Millisecond)
	checkEqual(t, "closed", phone.isClosed, true)
}
