package mqtt_test

import (
	"fmt"
	"slices"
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
	checkEqual(t, "the offer is delivered", len(phone.received) > 0, slices.Contains(refreshes, "ann"))
	return phone, rider, payloads
}

func TestTokenRefreshBehindThrottledPublishesPrecedesTheExpiry(t *testing.T) {
	phone, rider, payloads := startBacklogAtExpiry(t, "ann")
	phone.send(&packets.Publish{Topic: "ann/trip", Payload: []byte("late")})
	phone.expectPayloads("offer")
	checkEqual(t, "PUBACK reason", expect[*packets.Puback](phone).ReasonCode, 0)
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

func TestBacklogAtAnExpiryIsLimitedUnlessItHasARefresh(t *testing.T) {
	for name, test := range map[string]struct {
		refresh            string
		isOpen, hasMessage bool
	}{
		"no refresh":      {},
		"another subject": {refresh: "bob"},
		"short refresh":   {refresh: "ann 5"},
		"valid refresh":   {refresh: "ann", isOpen: true, hasMessage: true},
	} {
		t.Run(name, func(t *testing.T) {
			verifier := &subjectVerifier{}
			c := newCluster(t, 1, gateway.Config{Verifier: verifier, MaxPublishRate: 1})
			verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
			phone := c.connect(0, "phone", withToken("ann 4"))
			phone.subscribe("ann/offers")
			for range 100 {
				phone.send(&packets.Publish{Topic: "ann/trip"})
			}
			if test.refresh != "" {
				phone.send(&packets.Publish{Topic: "$hivelane/token", Payload: []byte(test.refresh)})
			}
			c.run(11 * time.Second)
			c.connect(1, "dispatcher", withToken("ann")).publish("ann/offers", "offer")
			c.run(time.Second)
			checkEqual(t, "the offer is delivered", len(phone.received) > 0, test.hasMessage)
			c.run(10 * time.Second)
			checkEqual(t, "the connection is open", !phone.isClosed, test.isOpen)
		})
	}
}
