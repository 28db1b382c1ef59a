package mqtt_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
)

// limitingVerifier takes a subject as its token, permits every topic, and gives the subject "driver" limits.
type limitingVerifier struct{ limits auth.Limits }

func (v limitingVerifier) VerifyToken(subject string) (*auth.Identity, error) {
	permissions := auth.Permissions{Publish: []string{"#"}, Subscribe: []string{"#"}}
	if subject == "driver" {
		permissions.Limits = v.limits
	}
	return auth.NewIdentity(subject, time.Unix(1<<32, 0), permissions)
}

func TestWillsCountAgainstTheRatesOfTheToken(t *testing.T) {
	const payloadBytes = 1000
	withPayload := func(request *packets.Connect) { request.WillMessage = make([]byte, payloadBytes) }
	for _, limits := range []auth.Limits{{PublishesPerSecond: 1}, {BytesPerSecond: payloadBytes}} {
		c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{limits}})
		rider := c.connect(1, "rider", withToken("rider"))
		rider.subscribe("status")
		clock := &c.gateways[0].Clock
		for index, end := 0, clock.Now+10*time.Second; clock.Now < end; index++ {
			driver := c.dial(index % 2)
			driver.send(makeConnect(fmt.Sprint(index), withToken("driver"), withWill("status", 0), withPayload))
			c.run(100 * time.Millisecond)
			if driver.isClosed {
				driver.expectPlainClose()
			} else {
				driver.closeSocket()
			}
		}
		// The excess is the burst, the debt that a will may add, and the first will on the second gateway.
		if willCount := len(rider.received); willCount < 10 || willCount > 13 {
			t.Errorf("limits %+v passed %d wills in 10 s, expected 10 to 13", limits, willCount)
		}
	}
}

func TestBanCancelsTheWillsOfItsSubject(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{}})
	rider := c.connect(1, "rider", withToken("rider"))
	rider.subscribe("banned")
	rider.subscribe("permitted")
	c.connect(0, "connected", withToken("driver"), withWill("banned", 0))
	c.connect(0, "delayed", withToken("driver"), withSession(60), withWill("banned", 5))
	c.connect(0, "closed", withToken("driver"), withSession(60), withWill("banned", 5)).closeSocket()
	c.connect(0, "closed", withToken("other"), withSession(60), withWill("permitted", 5)).closeSocket()
	c.run(time.Second)
	for _, n := range slices.Concat(c.brokers, c.gateways) {
		n.Call(func() { n.engine.SetBannedSubjects([]string{"driver"}) })
	}
	c.run(30 * time.Second)
	checkEqual(t, "will count", len(rider.received), 1)
	checkEqual(t, "will topic", expect[*packets.Publish](rider).Topic, "permitted")
}

func TestPropertiesCountAgainstTheByteRateOfTheToken(t *testing.T) {
	const propertyBytes = 10_000
	c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{auth.Limits{BytesPerSecond: propertyBytes}}})
	rider, driver := c.connect(1, "rider", withToken("rider")), c.connect(0, "driver", withToken("driver"))
	rider.subscribe("status")
	for range 20 {
		driver.send(&packets.Publish{Topic: "status", Properties: makeUser("context", strings.Repeat("c", propertyBytes))})
	}
	c.run(5 * time.Second)
	if count := len(rider.received); count < 5 || count > 7 {
		t.Errorf("%d messages passed in 5 s, expected one per second and the burst", count)
	}
}
