package mqtt_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/driver/scheduler"
	"github.com/hivelane/hivelane/internal/gateway"
)

// backloggedConn offers its input as a driver does.
type backloggedConn struct {
	*memoryConn
	input []byte
	// distantBytes at the end of input are behind the TCP window. One window arrives after each ReadAhead.
	distantBytes int
	searchCount  int
}

func (c *backloggedConn) ReadAhead(maxBytes int) []byte {
	c.searchCount++
	arrived := c.input[:min(max(len(c.input)-c.distantBytes, 0), maxBytes)]
	c.distantBytes = max(c.distantBytes-64<<10, 0)
	return arrived
}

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

func TestPingBehindTheTCPWindowIsAnswered(t *testing.T) {
	conn := newBackloggedConn(t, 900, 1000)
	conn.input, conn.distantBytes = append(conn.input, encodePackets(new(packets.Pingreq))...), 750_000
	conn.run(5 * time.Second)
	checkEqual(t, "output after half a keepalive", string(conn.written), string(encodePackets(new(packets.Pingresp))))
}

// The gateway reads at most 1 MiB ahead of a client that exceeds its rate.
func TestPingBeyondTheReadAheadWaits(t *testing.T) {
	conn := newBackloggedConn(t, 300, 10_000)
	conn.input = append(conn.input, encodePackets(new(packets.Pingreq))...)
	conn.run(10 * time.Second)
	checkEqual(t, "bytes of output after one keepalive", len(conn.written), 0)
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

func TestPublishDoesNotWaitForTheMemoryThatLaterPubacksFree(t *testing.T) {
	t.Parallel()
	const clientCount, messageCount = 64, 500
	for _, payloadBytes := range []int{9, 10_000} {
		c := newCluster(t, 1, gateway.Config{MemoryLimitBytes: 1})
		drivers, service := make([]*client, clientCount), c.connect(1, "service")
		for index := range drivers {
			drivers[index] = c.connect(0, fmt.Sprint(index), withReceiveMaximum(20))
			drivers[index].subscribe("surge/+")
		}
		for range messageCount {
			service.send(&packets.Publish{Topic: "surge/1", Payload: make([]byte, 400), QoS: 1, PacketID: service.takePacketID()})
		}
		c.run(time.Second)
		host, deliveryCount := c.gateways[0].engine.Gateway, 0
		checkEqual(t, "the backlogs leave spare buffers", host.HasSpareBuffers(0), false)
		for _, driver := range drivers {
			driver.unsent = encodePackets(&packets.Publish{Topic: "location", Payload: make([]byte, payloadBytes)})
			driver.handlePacket = func(received packets.Packet) {
				deliveryCount++
				driver.unsent = append(driver.unsent, encodePackets(&packets.Puback{PacketID: received.(*packets.Publish).PacketID})...)
				driver.flush()
			}
			for _, received := range driver.received {
				driver.process.Call(func() { driver.handlePacket(received) })
			}
		}
		c.run(time.Second)
		checkEqual(t, "deliveries", deliveryCount, clientCount*messageCount)
	}
}

func TestBacklogSearchesTakeTurnsWithOtherWork(t *testing.T) {
	conn := newBackloggedConn(t, 600, 300)
	n := conn.node
	for end := n.clock.Now + 5*time.Second; n.clock.Now < end; n.clock.Now += time.Millisecond {
		if !conn.isPaused {
			conn.input = conn.input[conn.handler.HandleData(conn.input):]
		}
		// Only the scheduler's jobs have a time budget.
		previousCount := conn.searchCount
		n.engine.Poll()
		checkEqual(t, "searches in Poll", conn.searchCount-previousCount, 0)
		n.scheduler.RunRound(scheduler.Load{})
	}
	checkEqual(t, "a search has run", conn.searchCount > 0, true)
}
