package mqtt_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// sendCounted publishes without awaiting the answer. The counter is also the payload and the packet identifier.
func (c *client) sendCounted(topic string, counter int, isDuplicate bool) {
	text := strconv.Itoa(counter)
	c.send(&packets.Publish{
		Topic: topic, QoS: 1, PacketID: uint16(counter), Payload: []byte(text), Duplicate: isDuplicate,
		Properties: makeUser("producer_id", "phone", "counter", text),
	})
}

func (c *client) expectSuccesses(count int) {
	c.t.Helper()
	for range count {
		checkEqual(c.t, "PUBACK reason", expect[*packets.Puback](c).ReasonCode, 0)
	}
}

func formatRange(first, last int) (payloads []string) {
	for number := first; number <= last; number++ {
		payloads = append(payloads, strconv.Itoa(number))
	}
	return payloads
}

func TestOvertakenPublishesAreStoredFirst(t *testing.T) {
	tests := []struct {
		name        string
		isPipelined bool
		options     []connectOption
		queuedCount int
		// setup precedes the CONNECT, and interval each publish of the queue.
		setup, interval time.Duration
	}{
		{"before the CONNACK", true, []connectOption{withSession(60)}, 5, 0, 0},
		{"before the CONNACK of a clean start", true, nil, 5, 0, 0},
		{"after the CONNACK", false, []connectOption{withSession(60)}, 5, 0, 0},
		{"without a session expiry", false, []connectOption{withSession(0)}, 5, 0, 0},
		{"a slow link", false, []connectOption{withSession(60)}, 5, 400 * time.Millisecond, 400 * time.Millisecond},
		{"a queue above the Receive Maximum", false, []connectOption{withSession(60)}, 3000, 0, 0},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider, driver := c.connect(0, "rider"), c.dial(1)
			rider.subscribe("trip")
			c.run(test.setup)
			if driver.send(makeConnect("driver", test.options...)); !test.isPipelined {
				expect[*packets.Connack](driver)
			}
			driver.sendCounted("trip", test.queuedCount+1, false)
			driver.sendCounted("trip", test.queuedCount+2, false)
			if test.isPipelined {
				expect[*packets.Connack](driver)
			}
			c.run(100 * time.Millisecond)
			for counter := 1; counter <= test.queuedCount; counter++ {
				c.run(test.interval)
				driver.sendCounted("trip", counter, counter < 3)
			}
			driver.sendCounted("trip", test.queuedCount+3, false)
			driver.expectSuccesses(test.queuedCount + 3)
			rider.expectPayloads(formatRange(1, test.queuedCount+3)...)
		})
	}
}

func TestOvertakingPublishIsNotStoredIfItsConnectionBreaks(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider"), c.connect(1, "driver", withSession(60))
	rider.subscribe("trip")
	driver.sendCounted("trip", 3, false)
	driver.closeSocket()
	c.run(time.Second)
	driver, _ = c.tryConnect(0, "driver", withSession(60))
	for counter := 1; counter <= 3; counter++ {
		driver.sendCounted("trip", counter, true)
	}
	driver.expectSuccesses(3)
	rider.expectPayloads("1", "2", "3")
}

// The counters of two topics may be unrelated.
func TestSortingKeepsEachTopicsOrder(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider"), c.connect(1, "driver", withSession(60))
	rider.subscribe("b")
	driver.sendCounted("a", 100, false)
	driver.sendCounted("b", 5, false)
	driver.send(&packets.Publish{Topic: "b", QoS: 1, PacketID: 6, Payload: []byte("6")})
	driver.sendCounted("b", 7, false)
	driver.sendCounted("a", 101, false)
	driver.expectSuccesses(5)
	rider.expectPayloads("5", "6", "7")
}

func TestOnlyAPublishThatMayOvertakeWaits(t *testing.T) {
	session := []connectOption{withSession(60)}
	tests := []struct {
		name          string
		options       []connectOption
		send          func(driver *client)
		expectedDelay time.Duration
	}{
		{"a new publish", session, func(d *client) { d.sendCounted("trip", 7, false) }, 150 * time.Millisecond},
		{"a repetition", session, func(d *client) { d.sendCounted("trip", 7, true) }, 0},
		{"the first counter", session, func(d *client) { d.sendCounted("trip", 1, false) }, 0},
		{"a clean start", nil, func(d *client) { d.sendCounted("trip", 7, false) }, 0},
		{"no counter", session, func(d *client) { d.send(&packets.Publish{Topic: "trip", QoS: 1, PacketID: 1}) }, 0},
		{"two seconds after the CONNACK", session, func(d *client) {
			d.run(2 * time.Second)
			d.sendCounted("trip", 7, false)
		}, 0},
		{"before a DISCONNECT", session, func(d *client) {
			d.sendCounted("trip", 7, false)
			d.send(&packets.Disconnect{})
		}, 0},
		{"before an acknowledgment", session, func(d *client) {
			d.subscribe("offer")
			d.connect(0, "dispatcher").publish("offer", "trip")
			offer := expect[*packets.Publish](d)
			d.sendCounted("trip", 7, false)
			d.send(&packets.Puback{PacketID: offer.PacketID})
		}, 0},
		{"before its predecessor", session, func(d *client) {
			d.sendCounted("trip", 7, false)
			d.sendCounted("other", 6, false)
		}, 0},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider := c.connect(0, "rider")
			rider.subscribe("trip")
			test.send(c.connect(1, "driver", test.options...))
			sentAt := c.world.GetUnixMicro()
			expect[*packets.Publish](rider)
			delay := time.Duration(c.world.GetUnixMicro()-sentAt) * time.Microsecond
			checkEqual(t, "delay", delay.Round(50*time.Millisecond), test.expectedDelay)
		})
	}
}

func TestCounterThatFollowsTheAnsweredOnesDoesNotWait(t *testing.T) {
	const wait = 150 * time.Millisecond
	// publish awaits each answer, and skips the counters up to first.
	publish := func(d *client, first, last int) {
		for counter := first; counter <= last; counter++ {
			d.sendCounted("earlier", counter, false)
			d.expectSuccesses(1)
		}
	}
	tests := []struct {
		name string
		// prepare uses the connection that precedes the one with the counter 7.
		prepare       func(driver *client)
		expectedDelay time.Duration
	}{
		{"consecutive counters", func(d *client) { publish(d, 1, 6) }, 0},
		{"a missing predecessor", func(d *client) { publish(d, 1, 5) }, wait},
		{"a gap that the queue may fill", func(d *client) { publish(d, 5, 6) }, wait},
		{"a gap before a PINGREQ", func(d *client) { publish(d, 5, 6); d.send(&packets.Pingreq{}) }, 0},
		{"a gap before a DISCONNECT", func(d *client) { publish(d, 5, 6); d.send(&packets.Disconnect{}) }, 0},
		{"a DISCONNECT that awaits no answer", func(d *client) {
			d.sendCounted("earlier", 6, false)
			d.send(&packets.Disconnect{})
		}, wait},
		{"a gap before a repetition", func(d *client) {
			d.sendCounted("earlier", 6, true)
			d.expectSuccesses(1)
		}, 0},
		{"an unanswered predecessor", func(d *client) {
			d.sendCounted("earlier", 6, true)
			d.closeSocket()
		}, wait},
		{"another producer_id", func(d *client) {
			d.send(&packets.Publish{
				Topic: "earlier", QoS: 1, PacketID: 1, Duplicate: true,
				Properties: makeUser("producer_id", "tablet", "counter", "6"),
			})
			d.expectSuccesses(1)
		}, wait},
		{"a connection without publishes between", func(d *client) {
			publish(d, 1, 6)
			d.tryConnect(0, "driver", withSession(60))
		}, 0},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider := c.connect(0, "rider")
			rider.subscribe("trip")
			test.prepare(c.connect(0, "driver", withSession(60)))
			c.run(time.Second)
			driver, _ := c.tryConnect(1, "driver", withSession(60))
			driver.sendCounted("trip", 7, false)
			sentAt := c.world.GetUnixMicro()
			expect[*packets.Publish](rider)
			delay := time.Duration(c.world.GetUnixMicro()-sentAt) * time.Microsecond
			checkEqual(t, "delay", delay.Round(50*time.Millisecond), test.expectedDelay)
		})
	}
}

func TestOvertakenPublishFollowsAnEarlierSubscribe(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(1, "driver", withSession(60))
	driver.sendCounted("status", 9, false)
	driver.send(&packets.Subscribe{PacketID: 100, Subscriptions: []packets.SubOptions{{Topic: "request"}}})
	driver.sendCounted("request", 1, false)
	expect[*packets.Suback](driver)
	driver.expectSuccesses(1)
	driver.expectPayloads("1")
}

func TestQoS0PublishPassesAHeldPublishOfAnotherTopic(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider"), c.connect(1, "driver", withSession(60))
	rider.subscribe("trip")
	rider.subscribe("location")
	driver.sendCounted("trip", 7, false)
	driver.send(&packets.Publish{Topic: "trip", Payload: []byte("after 7")})
	driver.send(&packets.Publish{Topic: "location", Payload: []byte("passing")})
	c.run(100 * time.Millisecond)
	checkEqual(t, "deliveries during the wait", len(rider.received), 1)
	rider.expectPayloads("passing", "7", "after 7")
}

// The packets were sent before the CONNACK, so they do not show that the client has read Session Present = 0.
func TestHeldPipelinedPublishConfirmsNoSession(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.dial(0)
	driver.send(makeConnect("driver", withSession(60)))
	driver.sendCounted("trip", 7, false)
	expect[*packets.Connack](driver)
	driver.expectSuccesses(1)
	driver.closeSocket()
	c.connect(1, "driver", withSession(60))
}

func TestQueueThatFollowsItsSuccessorLateIsStored(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(1, "driver", withSession(60))
	driver.sendCounted("trip", 3, false)
	c.run(time.Second)
	driver.sendCounted("trip", 2, true)
	driver.expectSuccesses(1)
	reason := expect[*packets.Puback](driver).ReasonCode
	knownbug.Expect(t, "PAH-1b", reason != 0, "the overtaken publish got the reason %#x", reason)
}

func TestPahoPythonPublishesWithCounters(t *testing.T) {
	t.Parallel()
	listStockLibraries(t)
	gateway := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1}).FindNode("gateway-0")
	service := connectService(t, gateway)
	// publish returns once Paho has reported each counter as published. It queues all but the last.
	publish := func(topic string, counters ...string) (stored []string) {
		arguments := append([]string{debianPython, "testdata/paho_counters.py", gateway.MQTTAddress, topic}, counters...)
		process := startStockProcess(t, arguments)
		receiveNext(t, process.exited)
		requireNoError(t, process.exitErr)
		history, err := service.ReadHistory(t.Context(), topic)
		requireNoError(t, err)
		for message, err := range history.ReceiveMessages(t.Context()) {
			requireNoError(t, err)
			stored = append(stored, string(message.Payload))
		}
		return stored
	}
	t.Run("a queue is stored before a publish in on_connect", func(t *testing.T) {
		counters := formatRange(1, 50)
		checkEqual(t, "stored messages", fmt.Sprint(publish("queue", counters...)), fmt.Sprint(counters))
	})
	t.Run("a refusal is not reported as a success", func(t *testing.T) {
		stored := strings.Join(publish("refusal", "invalid", "1"), " ")
		knownbug.Expect(t, "PAH-2", stored == "1", "Paho reported two successes, and %q is stored", stored)
	})
}
