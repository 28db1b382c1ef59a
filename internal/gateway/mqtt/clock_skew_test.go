package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// runWithEachClockError passes a function that sets one wall clock wrong, by more than the tests' expiry intervals.
func runWithEachClockError(t *testing.T, test func(t *testing.T, c *cluster, stepClock func())) {
	t.Parallel()
	for name, selectNodes := range map[string]func(c *cluster) []*node{
		"gateway 0": func(c *cluster) []*node { return c.gateways[:1] },
		"gateway 1": func(c *cluster) []*node { return c.gateways[1:2] },
		"brokers":   func(c *cluster) []*node { return c.brokers },
	} {
		for _, step := range []time.Duration{20 * time.Second, -2 * time.Hour} {
			t.Run(fmt.Sprintf("%s by %s", name, step), func(t *testing.T) {
				c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
				test(t, c, func() {
					for _, n := range selectNodes(c) {
						n.StepWallClock(step)
					}
				})
			})
		}
	}
}

func (c *client) publishWithExpiry(topic, payload string, seconds uint32, isRetained bool) {
	properties := &packets.Properties{MessageExpiry: &seconds}
	c.tryPublish(packets.Publish{Topic: topic, Payload: []byte(payload), Retain: isRetained, Properties: properties})
}

// expectExpiry expects exactly one message, with no user property.
func (c *client) expectExpiry(t *testing.T, payload string, remainingSeconds uint32) {
	t.Helper()
	properties := c.expectPayloads(payload)[0].Properties
	checkEqual(t, "remaining interval", *properties.MessageExpiry, remainingSeconds)
	checkEqual(t, "user properties", len(properties.User), 0)
}

func TestLiveMessageKeepsItsExpiryWithAWrongClock(t *testing.T) {
	runWithEachClockError(t, func(t *testing.T, c *cluster, stepClock func()) {
		stepClock()
		driver, dispatch := c.connect(0, "driver"), c.connect(1, "dispatch")
		driver.subscribe("offer/7")
		dispatch.publishWithExpiry("offer/7", "offer", 15, false)
		driver.expectExpiry(t, "offer", 15)
	})
}

func TestStoredMessagesExpireOnTimeAcrossAClockStepAndAFailover(t *testing.T) {
	runWithEachClockError(t, func(t *testing.T, c *cluster, stepClock func()) {
		filters := []string{"quote/1", "quote/+", sharedFilter}
		for _, filter := range filters {
			driver := c.connect(0, filter, withSession(60))
			driver.subscribe(filter)
			driver.closeSocket()
		}
		c.run(100 * time.Millisecond)
		dispatch := c.connect(1, "dispatch")
		dispatch.publishWithExpiry("quote/1", "expired", 2, false)
		stepClock()
		dispatch.publishWithExpiry("quote/1", "expired too", 2, false)
		dispatch.publishWithExpiry("quote/1", "current", 15, false)
		c.brokers[0].Kill()
		c.run(4200 * time.Millisecond)
		var drivers []*client
		for _, filter := range filters {
			drivers = append(drivers, c.resume(0, filter, withSession(60)))
		}
		for _, driver := range drivers {
			driver.expectExpiry(t, "current", 11)
		}
		checkEqual(t, "expired deliveries", c.gateways[0].engine.MQTT.GetStatistics().ExpiredDeliveryCount, 6)
	})
}

func TestRetainedMessageKeepsItsExpiryWithAWrongClockOnANewGateway(t *testing.T) {
	runWithEachClockError(t, func(t *testing.T, c *cluster, stepClock func()) {
		c.connect(1, "pricing").publishWithExpiry("surge/1", "1.5", 15, true)
		c.gateways[1].Kill()
		c.gateways[0] = c.startGateway("replacement")
		stepClock()
		c.run(3300 * time.Millisecond)
		rider := c.connect(0, "rider")
		rider.subscribe("surge/+")
		rider.expectExpiry(t, "1.5", 12)
	})
}

func TestWillKeepsItsExpiryWithAWrongClockAndAnOutage(t *testing.T) {
	runWithEachClockError(t, func(t *testing.T, c *cluster, stepClock func()) {
		stepClock()
		clientID, topic := findClientID(0, ""), findTopic("status/", 3)
		dispatch, driver := c.connect(0, findClientID(0, "dispatch")), c.dial(1)
		dispatch.subscribe(topic)
		// Paho's codec omits a will's Message Expiry Interval. Here it is 10 s.
		body := fmt.Sprintf("\x00\x04MQTT\x05\x0e\x00\x00\x00\x00%c%s\x05\x02\x00\x00\x00\x0a\x00%c%s\x00\x07offline",
			len(clientID), clientID, len(topic), topic)
		_, _ = fmt.Fprintf(driver, "\x10%c%s", len(body), body)
		expect[*packets.Connack](driver)
		(&willCluster{cluster: c}).interruptWillShard(12 * time.Second)
		c.run(16 * time.Second)
		driver.closeSocket()
		dispatch.expectExpiry(t, "offline", 10)
	})
}

func TestNativePublishGetsItsExpiryFromTheGateway(t *testing.T) {
	runWithEachClockError(t, func(t *testing.T, c *cluster, stepClock func()) {
		driver := c.connect(0, "driver")
		driver.subscribe("offer/7")
		// A service has copied the headers of an earlier message.
		copiedStart := c.gateways[0].Clock.GetClusterTime()
		c.run(20 * time.Second)
		stepClock()
		headers := wire.Headers(nil).Add(wire.MessageExpiryHeader, "15").AddExpiryStart(copiedStart)
		c.publishNatively("offer/7", "offer", headers)
		driver.expectExpiry(t, "offer", 15)
	})
}

func TestRepetitionHasTheDUPFlagWithAPublishersClockAhead(t *testing.T) {
	for _, filter := range []string{"trip/42", "trip/+"} {
		c := newCluster(t, 1, gateway.Config{})
		c.gateways[1].StepWallClock(20 * time.Second)
		rider := c.connect(0, "rider", withSession(60))
		rider.subscribe(filter)
		c.connect(1, "driver").publish("trip/42", "unsaved")
		checkEqual(t, "DUP of the first attempt", expect[*packets.Publish](rider).Duplicate, false)
		c.gateways[0].Kill()
		c.gateways[1].StepWallClock(-20 * time.Second)
		repeated := c.resume(1, "rider", withSession(60)).expectPayloads("unsaved")[0]
		checkEqual(t, "DUP of the repetition", repeated.Duplicate, true)
	}
}

func TestRepetitionHasTheDUPFlagAfterASecondResumeWithTheGatewaysClockBehind(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.gateways[1].StepWallClock(-time.Hour)
	rider := c.connect(0, "rider", withSession(60))
	rider.subscribe("trip/42")
	c.connect(0, "driver").publish("trip/42", "first")
	c.connect(0, "driver").publish("trip/42", "second")
	rider.expectPayloads("first", "second")
	c.gateways[0].Kill()
	// The second connection repeats only one of the two.
	rider = c.resume(1, "rider", withSession(60), withReceiveMaximum(1))
	checkEqual(t, "DUP of the second attempt", expect[*packets.Publish](rider).Duplicate, true)
	rider.closeSocket()
	c.run(2 * time.Second)
	for _, repeated := range c.resume(1, "rider", withSession(60)).expectPayloads("first", "second") {
		checkEqual(t, "DUP of "+string(repeated.Payload), repeated.Duplicate, true)
	}
}

func TestGatewaysAgreeOnTheExpiryOfAMessageFromBeforeAStopOfAllNodes(t *testing.T) {
	runWithEachClockError(t, func(t *testing.T, c *cluster, stepClock func()) {
		stepClock()
		drivers := []*client{c.connect(0, "driver-0"), c.connect(1, "driver-1")}
		for _, driver := range drivers {
			driver.subscribe("offer/7")
		}
		headers := wire.Headers(nil).Add(wire.MessageExpiryHeader, "15").AddExpiryStart(clustertime.Time{Epoch: 1})
		c.storeMessage("offer/7", wire.Content{Headers: headers, Payload: []byte("offer")})
		for _, driver := range drivers {
			driver.expectExpiry(t, "offer", 15)
		}
	})
}

func TestOnlyTheNodeWithTheWrongClockMeasuresASkew(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.gateways[0].StepWallClock(20 * time.Second)
	c.brokers[0].StepWallClock(-3 * time.Second)
	c.run(time.Second)
	for n, expected := range map[*node]time.Duration{
		c.gateways[0]: 20 * time.Second, c.gateways[1]: 0, c.brokers[0]: -3 * time.Second, c.brokers[1]: 0,
	} {
		checkEqual(t, "skew of "+n.Address, n.engine.Links.MeasureClockSkew().Round(100*time.Millisecond), expected)
	}
}
