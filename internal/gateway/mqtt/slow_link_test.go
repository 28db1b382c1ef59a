package mqtt_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/native"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	linkStep = time.Millisecond
	// slowLinkRate is 64 kbit/s.
	slowLinkRate = 8000
)

// linkConn is a socket with an unlimited buffer, on a link with a rate and a round trip.
type linkConn struct {
	memoryConn
	bytesPerSecond int
	roundTrip      time.Duration
	// maxInFlightBytes is TCP's window, or 0 for no limit.
	maxInFlightBytes int
	// routerBufferBytes is the queue before the link, which a loss-based TCP fills.
	routerBufferBytes int
	// sentBytes of written have crossed the link. sentTotals has that count for each step of the last round trip.
	sentBytes, acknowledgedBytes int
	sentTotals                   fifo.Queue[int]
	isDrainRequested             bool
}

func (c *linkConn) CountUnacknowledgedBytes() int { return len(c.written) - c.acknowledgedBytes }
func (c *linkConn) NotifyWhenDrained()            { c.isDrainRequested = true }

func (c *linkConn) CountUnsentBytes() int {
	return max(len(c.written)-c.sentBytes-c.routerBufferBytes, 0)
}

func (n *singleNode) openLink(accept stream.Acceptor, bytesPerSecond int, roundTrip time.Duration) *linkConn {
	conn := &linkConn{memoryConn: memoryConn{node: n}, bytesPerSecond: bytesPerSecond, roundTrip: roundTrip}
	conn.handler = accept(conn)
	return conn
}

func (c *linkConn) run(duration time.Duration) {
	for range duration / linkStep {
		c.sentBytes = min(c.sentBytes+c.bytesPerSecond/int(time.Second/linkStep), len(c.written))
		if c.maxInFlightBytes > 0 {
			c.sentBytes = min(c.sentBytes, c.acknowledgedBytes+c.maxInFlightBytes)
		}
		for c.sentTotals.Push(c.sentBytes); c.sentTotals.Len() > int(c.roundTrip/linkStep); {
			c.acknowledgedBytes = c.sentTotals.Pop()
		}
		if c.isDrainRequested {
			c.isDrainRequested = false
			c.handler.HandleDrain()
		}
		c.node.run(linkStep)
	}
}

// expectArrival fails unless text crosses the link within timeout.
func (c *linkConn) expectArrival(t *testing.T, text string, timeout time.Duration) {
	t.Helper()
	if c.run(timeout); !bytes.Contains(c.written[:c.sentBytes], []byte(text)) {
		t.Fatalf("%q has not arrived within %s, and %d bytes are queued", text, timeout, len(c.written)-c.sentBytes)
	}
}

func publishBacklog(t *testing.T, driver *memoryConn, topic string, messageCount int) {
	for index := range messageCount {
		payload := fmt.Appendf(nil, "%-200s", fmt.Sprintf("message %d.", index+1))
		driver.deliver(t, encodePackets(&packets.Publish{Topic: topic, Payload: payload}))
	}
}

func TestOfferPassesABacklogOnASlowLink(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"city/prices", "city/#"} {
		t.Run(filter, func(t *testing.T) {
			n := newSingleNode(gateway.Config{})
			phone, driver := n.openLink(n.engine.MQTT.Accept, slowLinkRate, 100*time.Millisecond), n.open()
			driver.deliver(t, encodePackets(makeConnect("driver")))
			phone.deliver(t, encodePackets(makeConnect("phone")))
			topics := []packets.SubOptions{{Topic: filter}, {Topic: "offer"}}
			phone.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: topics}))
			publishBacklog(t, driver, "city/prices", 500)
			phone.run(2 * time.Second)
			driver.deliver(t, encodePackets(&packets.Publish{Topic: "offer", Payload: []byte("new trip")}))
			phone.expectArrival(t, "new trip", 2*time.Second)
			// The backlog alone needs 13.6 s.
			phone.expectArrival(t, "message 500.", 10*time.Second)
		})
	}
}

func TestOfferPassesABacklogOnALinkWithALargeRouterBuffer(t *testing.T) {
	t.Parallel()
	n := newSingleNode(gateway.Config{})
	phone, driver := n.openLink(n.engine.MQTT.Accept, slowLinkRate, 100*time.Millisecond), n.open()
	phone.routerBufferBytes = 64 << 10
	driver.deliver(t, encodePackets(makeConnect("driver")))
	phone.deliver(t, encodePackets(makeConnect("phone")))
	topics := []packets.SubOptions{{Topic: "city/prices"}, {Topic: "offer"}}
	phone.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: topics}))
	publishBacklog(t, driver, "city/prices", 2000)
	phone.run(15 * time.Second)
	driver.deliver(t, encodePackets(&packets.Publish{Topic: "offer", Payload: []byte("new trip")}))
	phone.run(2 * time.Second)
	hasArrived := bytes.Contains(phone.written[:phone.sentBytes], []byte("new trip"))
	knownbug.Expect(t, "MOB-4c", !hasArrived, "after 2 s, the offer has arrived: %t", hasArrived)
	// The router's buffer takes 8.2 s, and the rest of the backlog would take 40 s.
	phone.expectArrival(t, "new trip", 9*time.Second)
}

func TestAnswersAndTopicsPassANativeFilterOnASlowLink(t *testing.T) {
	t.Parallel()
	n := newSingleNode(gateway.Config{})
	accept := func(conn stream.Conn) stream.Handler { return native.Accept(n.engine.Gateway, conn) }
	phone, driver := n.openLink(accept, slowLinkRate, 100*time.Millisecond), n.open()
	driver.deliver(t, encodePackets(makeConnect("driver")))
	driver.deliver(t, encodePackets(&packets.Publish{Topic: "state", Payload: []byte("stored value"), Retain: true}))
	phone.deliver(t, (&wire.Hello{Version: wire.ClientProtocolVersion, KeepaliveMillis: 60_000}).Append(nil))
	phone.deliver(t, (&wire.Subscribe{ID: 1, Topic: []byte("offer")}).Append(nil))
	publishBacklog(t, driver, "city/prices", 500)
	filter := wire.SubscribeFilter{ID: 2, Start: wire.StartEarliest, Partition: wire.AllShards, Filter: []byte("city/#")}
	phone.deliver(t, filter.Append(nil))
	phone.run(2 * time.Second)

	phone.deliver(t, (&wire.ReadRetained{ID: 3, Topic: []byte("state")}).Append(nil))
	phone.expectArrival(t, "stored value", 2*time.Second)
	driver.deliver(t, encodePackets(&packets.Publish{Topic: "offer", Payload: []byte("new trip")}))
	phone.expectArrival(t, "new trip", 2*time.Second)
	phone.expectArrival(t, "message 500.", 13*time.Second)
	checkEqual(t, "messages of the filter", strings.Count(string(phone.written), "message "), 500)
}

func TestSendWindowGrowsOnALongRoundTrip(t *testing.T) {
	t.Parallel()
	n := newSingleNode(gateway.Config{})
	phone, driver := n.openLink(n.engine.MQTT.Accept, 10<<20, 300*time.Millisecond), n.open()
	driver.deliver(t, encodePackets(makeConnect("driver")))
	phone.deliver(t, encodePackets(makeConnect("phone")))
	phone.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "map"}}}))
	for range 100 {
		driver.deliver(t, encodePackets(&packets.Publish{Topic: "map", Payload: make([]byte, 10_000)}))
	}
	publishBacklog(t, driver, "map", 1)
	// The first window would need 15 s.
	phone.expectArrival(t, "message 1.", 3500*time.Millisecond)
}

// Each case has a feed of 50 kB/s, which its link can carry.
func TestSendWindowKeepsUpWithAFeedOnAnyPath(t *testing.T) {
	t.Parallel()
	const messagesPerSecond, durationSeconds = 50, 30
	// Each function sets the conditions for one second.
	for name, configureLink := range map[string]func(link *linkConn, second int){
		"round trip of 0.9 s": func(link *linkConn, _ int) { link.roundTrip = 900 * time.Millisecond },
		"round trip of 5 s":   func(link *linkConn, _ int) { link.roundTrip = 5 * time.Second },
		"small TCP window": func(link *linkConn, _ int) {
			link.roundTrip, link.maxInFlightBytes = 2*time.Second, 128<<10
		},
		"round trip that rises": func(link *linkConn, second int) {
			if second == 10 {
				link.roundTrip = 3 * time.Second
			}
		},
		"acknowledgments in bursts": func(link *linkConn, second int) {
			link.roundTrip = []time.Duration{3 * time.Second, 3 * time.Second, 1200 * time.Millisecond}[second%3]
		},
		"rate that recovers": func(link *linkConn, second int) {
			link.roundTrip, link.bytesPerSecond = 1200*time.Millisecond, []int{slowLinkRate, 0, 1 << 20}[second/10]
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newSingleNode(gateway.Config{})
			phone, driver := n.openLink(n.engine.MQTT.Accept, 1<<20, 50*time.Millisecond), n.open()
			driver.deliver(t, encodePackets(makeConnect("driver")))
			phone.deliver(t, encodePackets(makeConnect("phone")))
			topics := []packets.SubOptions{{Topic: "feed"}}
			phone.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: topics}))
			for second := range durationSeconds {
				configureLink(phone, second)
				for range messagesPerSecond {
					driver.deliver(t, encodePackets(&packets.Publish{Topic: "feed", Payload: make([]byte, 1000)}))
					phone.run(time.Second / messagesPerSecond)
				}
			}
			publishBacklog(t, driver, "feed", 1)
			phone.expectArrival(t, "message 1.", 100*time.Millisecond)
		})
	}
}

func TestLastingBacklogDoesNotGrowTheWindowOfASlowLink(t *testing.T) {
	t.Parallel()
	n := newSingleNode(gateway.Config{})
	phone, driver := n.openLink(n.engine.MQTT.Accept, slowLinkRate, 100*time.Millisecond), n.open()
	driver.deliver(t, encodePackets(makeConnect("driver")))
	phone.deliver(t, encodePackets(makeConnect("phone")))
	topics := []packets.SubOptions{{Topic: "prices"}, {Topic: "offer"}}
	phone.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: topics}))
	publishBacklog(t, driver, "prices", 2000)
	phone.run(2 * time.Second)
	for index := range 20 {
		offer := fmt.Sprintf("offer %d.", index)
		driver.deliver(t, encodePackets(&packets.Publish{Topic: "offer", Payload: []byte(offer)}))
		phone.expectArrival(t, offer, 2500*time.Millisecond)
	}
	// The backlog alone needs 53.5 s.
	phone.expectArrival(t, "message 2000.", 4*time.Second)
}

func TestFeedKeepsUpOnARoundTripAboveASecond(t *testing.T) {
	t.Parallel()
	const messageInterval, phaseDuration = 20 * time.Millisecond, 30 * time.Second
	for _, roundTrips := range [][]time.Duration{
		{900 * time.Millisecond}, {1200 * time.Millisecond}, {100 * time.Millisecond, 1500 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(roundTrips), func(t *testing.T) {
			n := newSingleNode(gateway.Config{})
			phone, driver := n.openLink(n.engine.MQTT.Accept, 10<<20, 0), n.open()
			driver.deliver(t, encodePackets(makeConnect("driver")))
			phone.deliver(t, encodePackets(makeConnect("phone")))
			topics := []packets.SubOptions{{Topic: "feed"}}
			phone.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: topics}))
			for _, phone.roundTrip = range roundTrips {
				for range phaseDuration / messageInterval {
					driver.deliver(t, encodePackets(&packets.Publish{Topic: "feed", Payload: make([]byte, 1000)}))
					phone.run(messageInterval)
				}
			}
			publishBacklog(t, driver, "feed", 1)
			phone.expectArrival(t, "message 1.", 100*time.Millisecond)
		})
	}
}

// Four reads of 16 kB keep 2 s of answers in the queue of a link of 256 kbit/s.
func TestConcurrentReadsStarveNoSubscription(t *testing.T) {
	t.Parallel()
	const readerCount, offerCount, offerInterval = 4, 150, 200 * time.Millisecond
	n := newSingleNode(gateway.Config{})
	accept := func(conn stream.Conn) stream.Handler { return native.Accept(n.engine.Gateway, conn) }
	phone, driver := n.openLink(accept, 4*slowLinkRate, 100*time.Millisecond), n.open()
	driver.deliver(t, encodePackets(makeConnect("driver")))
	value := fmt.Appendf(nil, "%16000s", "stored value")
	driver.deliver(t, encodePackets(&packets.Publish{Topic: "state", Payload: value, Retain: true}))
	phone.deliver(t, (&wire.Hello{Version: wire.ClientProtocolVersion, KeepaliveMillis: 60_000}).Append(nil))
	phone.deliver(t, (&wire.Subscribe{ID: 1, Topic: []byte("offer")}).Append(nil))
	countArrivals := func(text string) int { return bytes.Count(phone.written[:phone.sentBytes], []byte(text)) }
	readCount := 0
	for index := range offerCount {
		for ; readCount < countArrivals("stored value")+readerCount; readCount++ {
			phone.deliver(t, (&wire.ReadRetained{ID: uint32(2 + readCount), Topic: []byte("state")}).Append(nil))
		}
		offer := fmt.Appendf(nil, "%-500s", "new trip")
		driver.deliver(t, encodePackets(&packets.Publish{Topic: "offer", Payload: offer}))
		phone.run(offerInterval)
		if delay := time.Duration(index+1-countArrivals("new trip")) * offerInterval; delay > 5*time.Second {
			t.Fatalf("after %d offers, the delay is %s, expected at most 5s", index+1, delay)
		}
	}
	if answerCount := countArrivals("stored value"); answerCount < 50 {
		t.Errorf("%d answers have arrived, expected at least 50 of the 55 that fit the link", answerCount)
	}
}

// The locations have six times the link's rate.
func TestLatestOnlyTopicsStarveNoOrdinaryTopic(t *testing.T) {
	t.Parallel()
	const topicCount, roundCount, roundInterval = 100, 60, 500 * time.Millisecond
	n := newSingleNode(gateway.Config{})
	accept := func(conn stream.Conn) stream.Handler { return native.Accept(n.engine.Gateway, conn) }
	phone, driver := n.openLink(accept, slowLinkRate, 100*time.Millisecond), n.open()
	driver.deliver(t, encodePackets(makeConnect("driver")))
	phone.deliver(t, (&wire.Hello{Version: wire.ClientProtocolVersion, KeepaliveMillis: 60_000}).Append(nil))
	phone.deliver(t, (&wire.Subscribe{ID: 1, Topic: []byte("offer")}).Append(nil))
	for index := range uint32(topicCount) {
		request := wire.Subscribe{ID: 2 + index, Start: wire.StartLatest, Topic: fmt.Appendf(nil, "location/%d", index)}
		phone.deliver(t, (&wire.SubscribeLatest{Request: wire.ParseRawFrame(request.Append(nil))}).Append(nil))
	}
	readBytes, locationCount := 0, 0
	acknowledgeLocations := func() {
		for {
			input := phone.written[readBytes:phone.sentBytes]
			frameType, body, frameBytes, _ := wire.SplitFrame(input, wire.MaxClientBodyBytes)
			if frameBytes == 0 {
				return
			}
			readBytes += frameBytes
			var message wire.LatestMessage
			if frameType == wire.TypeLatestMessage && message.Decode(body) == nil {
				locationCount++
				phone.deliver(t, (&wire.LatestAcknowledgment{ID: message.ID, Count: 1}).Append(nil))
			}
		}
	}
	for round := range roundCount {
		for index := range topicCount {
			publishBacklog(t, driver, fmt.Sprintf("location/%d", index), 1)
		}
		driver.deliver(t, encodePackets(&packets.Publish{Topic: "offer", Payload: []byte("new trip")}))
		for range roundInterval / linkStep {
			phone.run(linkStep)
			acknowledgeLocations()
		}
		offerCount := bytes.Count(phone.written[:phone.sentBytes], []byte("new trip"))
		if delay := time.Duration(round+1-offerCount) * roundInterval; delay > 3*time.Second {
			t.Fatalf("after %d offers, the delay is %s, expected at most 3s", round+1, delay)
		}
	}
	if locationCount < 800 {
		t.Errorf("%d locations have arrived, expected at least 800", locationCount)
	}
}
