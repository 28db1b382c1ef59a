package mqtt_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/native"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// proxiedConn is a linkConn behind a proxy, which acknowledges all that fits its buffer.
type proxiedConn struct {
	*linkConn
	bufferBytes int
}

func (c proxiedConn) CountUnsentBytes() int {
	return max(c.linkConn.CountUnsentBytes()-c.bufferBytes, 0)
}

// measureArrival returns the time until text has crossed the link.
func (c *linkConn) measureArrival(t *testing.T, text string) (elapsed time.Duration) {
	t.Helper()
	const step, timeout = 100 * time.Millisecond, 2 * time.Minute
	for ; !bytes.Contains(c.written[:c.sentBytes], []byte(text)); elapsed += step {
		if c.run(step); elapsed > timeout {
			t.Fatalf("%q has not arrived within %s", text, timeout)
		}
	}
	return elapsed
}

func TestOfferDoesNotExpireInTheSendWindow(t *testing.T) {
	t.Parallel()
	n := newSingleNode(gateway.Config{})
	n.clock.Cluster.Advance(n.clock.Now, time.Hour.Microseconds())
	phone, driver := n.openLink(n.engine.MQTT.Accept, slowLinkRate, 100*time.Millisecond), n.open()
	driver.deliver(t, encodePackets(makeConnect("driver")))
	phone.deliver(t, encodePackets(makeConnect("phone")))
	topics := []packets.SubOptions{{Topic: "prices"}, {Topic: "offer"}}
	phone.deliver(t, encodePackets(&packets.Subscribe{PacketID: 1, Subscriptions: topics}))
	// The backlog leaves room in the first window.
	publishBacklog(t, driver, "prices", 70)
	properties := &packets.Properties{MessageExpiry: new(uint32(1))}
	offer := &packets.Publish{Topic: "offer", Payload: []byte("new trip"), Properties: properties}
	driver.deliver(t, encodePackets(offer))
	age := phone.measureArrival(t, "new trip")
	knownbug.Expect(t, "MOB-4b", age > time.Second, "an offer with an expiry of 1 s arrived after %s", age)
}

// measureAnswerBehindABacklog returns the duration of a read beside a catch-up at 256 kbit/s.
func measureAnswerBehindABacklog(t *testing.T, keepaliveMillis uint32, proxyBufferBytes int) time.Duration {
	n := newSingleNode(gateway.Config{})
	phone := n.openLink(func(conn stream.Conn) stream.Handler {
		return native.Accept(n.engine.Gateway, proxiedConn{conn.(*linkConn), proxyBufferBytes})
	}, 4*slowLinkRate, 100*time.Millisecond)
	driver := n.open()
	driver.deliver(t, encodePackets(makeConnect("driver")))
	driver.deliver(t, encodePackets(&packets.Publish{Topic: "state", Payload: []byte("stored value"), Retain: true}))
	for range 500 {
		driver.deliver(t, encodePackets(&packets.Publish{Topic: "prices", Payload: make([]byte, 2000)}))
	}
	phone.deliver(t, (&wire.Hello{Version: wire.ClientProtocolVersion, KeepaliveMillis: keepaliveMillis}).Append(nil))
	phone.deliver(t, (&wire.Subscribe{ID: 1, Start: wire.StartEarliest, Topic: []byte("prices")}).Append(nil))
	phone.run(2 * time.Second)
	phone.deliver(t, (&wire.ReadRetained{ID: 2, Topic: []byte("state")}).Append(nil))
	return phone.measureArrival(t, "stored value")
}

func TestAnswerPassesABacklogBehindAProxyOrAtAServicesStart(t *testing.T) {
	t.Parallel()
	const limit = 2 * time.Second
	if duration := measureAnswerBehindABacklog(t, 60_000, 0); duration > limit {
		t.Fatalf("a phone's read took %s without a proxy, expected at most %s", duration, limit)
	}
	duration := measureAnswerBehindABacklog(t, 60_000, 256<<10)
	knownbug.Expect(t, "API-10b", duration > limit, "a read took %s behind a proxy", duration)
	if duration = measureAnswerBehindABacklog(t, 500, 0); duration > limit {
		t.Errorf("a service's read took %s, expected at most %s", duration, limit)
	}
}

func TestThrottledConnectionWithoutARefreshClosesAtItsExpiry(t *testing.T) {
	verifier := &subjectVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier, MaxPublishRate: 1})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	phone := c.connect(0, "phone", withToken("ann 4"))
	for range 100 {
		phone.send(&packets.Publish{Topic: "ann/trip"})
	}
	c.run(9 * time.Second)
	knownbug.Expect(t, "CLI7-3b", !phone.isClosed, "isClosed=%t 5 s after the token's expiry", phone.isClosed)
}
