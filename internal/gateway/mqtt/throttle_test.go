package mqtt_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// backloggedConn offers its input as a driver does.
type backloggedConn struct {
	*memoryConn
	input []byte
}

func (c *backloggedConn) ReadAhead(maxBytes int) []byte { return c.input[:min(len(c.input), maxBytes)] }

func (c *backloggedConn) run(duration time.Duration) {
	for deadline := c.node.clock.Now + duration; c.node.clock.Now < deadline; c.node.run(50 * time.Millisecond) {
		if !c.isPaused && len(c.input) > 0 {
			c.input = c.input[c.handler.HandleData(c.input):]
		}
	}
}

// newBackloggedConn has a keepalive of 10 s, and publishes at QoS 0 that take a minute at its rate.
func newBackloggedConn(t *testing.T, publishCount, payloadBytes int) *backloggedConn {
	n := newSingleNode(gateway.Config{Verifier: limitingVerifier{auth.Limits{BytesPerSecond: int64(publishCount * payloadBytes / 60)}}})
	conn := &backloggedConn{memoryConn: &memoryConn{node: n}}
	conn.handler = n.engine.MQTT.Accept(conn)
	conn.deliver(t, encodePackets(makeConnect("phone", withToken("driver"), func(request *packets.Connect) { request.KeepAlive = 10 })))
	conn.written, conn.input = nil, bytes.Repeat(encodePackets(&packets.Publish{Topic: "trip", Payload: make([]byte, payloadBytes)}), publishCount)
	return conn
}

func TestThrottledConnectionGetsOneResponsePerPing(t *testing.T) {
	for _, publishCount := range []int{2, 600} {
		conn, response := newBackloggedConn(t, publishCount, 300), string(encodePackets(new(packets.Pingresp)))
		conn.run(15 * time.Second)
		checkEqual(t, "output without a PINGREQ", string(conn.written), "")
		for range 2 {
			conn.written, conn.input = nil, append(conn.input, encodePackets(new(packets.Pingreq))...)
			conn.run(4 * time.Second)
			checkEqual(t, "output after a PINGREQ", string(conn.written), response)
		}
		for len(conn.input) > 0 {
			conn.run(time.Second)
		}
		conn.deliver(t, encodePackets(new(packets.Pingreq)))
		checkEqual(t, "output after the backlog and a further PINGREQ", string(conn.written), response+response)
	}
}

func TestPingBehindALargeBacklogIsAnswered(t *testing.T) {
	conn := newBackloggedConn(t, 300, 10_000)
	conn.input = append(conn.input, encodePackets(new(packets.Pingreq))...)
	conn.run(10 * time.Second)
	knownbug.Expect(t, "PER-2b", len(conn.written) == 0, "the output after one keepalive has %d bytes", len(conn.written))
	conn.run(time.Minute)
	checkEqual(t, "output after the backlog", string(conn.written), string(encodePackets(new(packets.Pingresp))))
}

func TestTokenRefreshDoesNotWaitForTheRate(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{auth.Limits{BytesPerSecond: 100}}})
	phone := c.connect(0, "phone", withToken("driver"))
	phone.publish("photo", string(make([]byte, 10_000)))
	phone.publish("$hivelane/token", "driver")
	phone.publish("$hivelane/retry", "1")
	phone.send(&packets.Publish{Topic: "photo", QoS: 1, PacketID: 9})
	c.run(time.Minute)
	checkEqual(t, "answers to a publish above the rate", len(phone.received), 0)
}
