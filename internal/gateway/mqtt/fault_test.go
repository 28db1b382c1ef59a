package mqtt_test

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

var seedCount = flag.Int("seeds", 10, "number of seeds of TestSessionsSurviveFaults")

// stockClient keeps a persistent session as a client library does: it reconnects to a random gateway
// and repeats its unacknowledged packets in order.
type stockClient struct {
	*client
	id             string
	isConnected    bool
	hasSession     bool
	lastProgressAt time.Duration
	// unacknowledged has PUBLISH and PUBREL packets.
	unacknowledged []packets.Packet
	// deliveries lists the numbers in the received payloads, by topic.
	deliveries map[string][]int
	// unreleased has the packet identifiers of the QoS 2 deliveries that await their PUBREL.
	unreleased map[uint16]bool
}

func (s *stockClient) reconnect() {
	c := s.cluster
	if s.process != nil && c.random.IntN(2) == 0 {
		s.process.Kill()
	} else if s.process != nil {
		s.process.PowerOff()
	}
	s.client, s.isConnected, s.lastProgressAt = c.dial(c.random.IntN(len(c.gateways))), false, c.world.Now()
	s.client.handlePacket = s.handlePacket
	s.send(makeConnect(s.id, withSession(60)))
}

func (s *stockClient) supervise() {
	if s.isClosed || s.world.Now()-s.lastProgressAt > time.Second {
		s.reconnect()
	} else if s.isConnected {
		s.send(&packets.Pingreq{})
	}
	s.world.Schedule(100*time.Millisecond, s.supervise)
}

func (s *stockClient) submit(request packets.Packet) {
	if s.unacknowledged = append(s.unacknowledged, request); s.isConnected {
		s.send(request)
	}
}

func (s *stockClient) complete(packetID uint16, reason byte) {
	checkEqual(s.t, "reason of an acknowledgment is a failure", reason >= 0x80, false)
	s.unacknowledged = slices.DeleteFunc(s.unacknowledged, func(request packets.Packet) bool {
		return (&packets.ControlPacket{Content: request}).PacketID() == packetID
	})
}

func (s *stockClient) handlePacket(received packets.Packet) {
	s.lastProgressAt = s.world.Now()
	switch received := received.(type) {
	case *packets.Connack:
		if s.isConnected = received.ReasonCode == 0; s.isConnected {
			checkEqual(s.t, "session is lost", s.hasSession && !received.SessionPresent, false)
			s.hasSession = true
			for _, request := range s.unacknowledged {
				s.send(request)
			}
		}
	case *packets.Suback:
		s.complete(received.PacketID, slices.Max(received.Reasons))
	case *packets.Puback:
		s.complete(received.PacketID, received.ReasonCode)
	case *packets.Pubrec:
		s.complete(received.PacketID, received.ReasonCode)
		s.submit(&packets.Pubrel{PacketID: received.PacketID})
	case *packets.Pubcomp:
		s.complete(received.PacketID, received.ReasonCode)
	case *packets.Publish:
		s.handleDelivery(received)
	case *packets.Pubrel:
		delete(s.unreleased, received.PacketID)
		s.send(&packets.Pubcomp{PacketID: received.PacketID})
	}
}

func (s *stockClient) handleDelivery(message *packets.Publish) {
	if message.QoS < 2 || !s.unreleased[message.PacketID] {
		number, _ := strconv.Atoi(string(message.Payload))
		s.deliveries[message.Topic] = append(s.deliveries[message.Topic], number)
	}
	if message.QoS == 2 {
		s.unreleased[message.PacketID] = true
		s.send(&packets.Pubrec{PacketID: message.PacketID})
	} else {
		s.send(&packets.Puback{PacketID: message.PacketID})
	}
}

// findFreePacketID reuses identifiers as early as MQTT allows.
func (s *stockClient) findFreePacketID() (packetID uint16) {
	for packetID = 1; slices.ContainsFunc(s.unacknowledged, func(request packets.Packet) bool {
		return (&packets.ControlPacket{Content: request}).PacketID() == packetID
	}); {
		packetID++
	}
	return packetID
}

func (c *cluster) startStockClient(id string) *stockClient {
	started := &stockClient{client: &client{cluster: c}, id: id, deliveries: map[string][]int{}, unreleased: map[uint16]bool{}}
	started.reconnect()
	started.supervise()
	return started
}

func (c *cluster) injectFault(clients []*stockClient) {
	index := c.random.IntN(len(c.gateways))
	switch c.random.IntN(8) {
	case 0:
		c.gateways[index].Kill()
		c.gateways[index] = c.startGateway(c.gateways[index].Address)
	case 1:
		c.gateways[index].Pause()
		c.world.Schedule(c.world.DrawDuration(2*time.Second), c.gateways[index].Resume)
	case 2:
		c.brokers[0].Pause()
		c.world.Schedule(c.world.DrawDuration(time.Second), c.brokers[0].Resume)
	case 3:
		c.gateways[index].ResetConnections(0.5)
	default:
		clients[c.random.IntN(len(clients))].reconnect()
	}
}

// TestSessionsSurviveFaults checks that subscribers miss nothing, that the log and the subscribers at
// QoS 2 have each QoS 2 publish once, and that each QoS 1 publish is in order. The monitor reads the log afterwards.
func TestSessionsSurviveFaults(t *testing.T) {
	t.Parallel()
	const messageCount = 400
	topics := []string{"trip/qos1", "trip/qos2", "trip/qos2b"}
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newCluster(t, seed, gateway.Config{})
			c.world.Conditions.Jitter = c.world.DrawDuration(5 * time.Millisecond)
			driver, rider, dispatch := c.startStockClient("driver"), c.startStockClient("rider"), c.startStockClient("dispatch")
			billing, audit := c.startStockClient("billing"), c.startStockClient("audit")
			clients := []*stockClient{driver, rider, dispatch, billing, audit}
			for index, topic := range topics {
				rider.submit(&packets.Subscribe{PacketID: uint16(index + 1), Subscriptions: []packets.SubOptions{{Topic: topic, QoS: 1}}})
				billing.submit(&packets.Subscribe{PacketID: uint16(index + 1), Subscriptions: []packets.SubOptions{{Topic: topic, QoS: 2}}})
			}
			dispatch.submit(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "trip/+", QoS: 1}}})
			audit.submit(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "trip/+", QoS: 2}}})
			for _, subscriber := range clients[1:] {
				c.waitUntil("subscribe", func() bool { return len(subscriber.unacknowledged) == 0 })
			}

			for number := 1; number <= messageCount; number++ {
				for index, topic := range topics {
					driver.submit(&packets.Publish{Topic: topic, Payload: fmt.Append(nil, number), QoS: byte(min(index+1, 2)), PacketID: driver.findFreePacketID()})
				}
				if c.run(c.world.DrawDuration(40 * time.Millisecond)); c.random.IntN(12) == 0 {
					c.injectFault(clients)
				}
			}
			c.waitUntil("publish", func() bool { return len(driver.unacknowledged) == 0 })
			c.run(5 * time.Second)

			monitor := c.connect(0, "monitor", withPositions)
			for index, topic := range topics {
				for _, subscriber := range clients[1:] {
					checkEqual(t, subscriber.id+"'s messages of "+topic, countFirstDeliveries(t, subscriber.deliveries[topic]), messageCount)
				}
				logged := monitor.readLog(topic)
				checkEqual(t, "logged messages of "+topic, countFirstDeliveries(t, logged), messageCount)
				if index > 0 {
					checkEqual(t, "logged messages with duplicates of "+topic, len(logged), messageCount)
					for _, subscriber := range []*stockClient{billing, audit} {
						checkEqual(t, subscriber.id+"'s messages with duplicates of "+topic, len(subscriber.deliveries[topic]), messageCount)
					}
				}
			}
		})
	}
}

// countFirstDeliveries checks that no number comes before all lower ones, and returns the highest.
func countFirstDeliveries(t *testing.T, numbers []int) (highest int) {
	for _, number := range numbers {
		if number > highest+1 {
			t.Fatalf("message %d follows %d in %v", number, highest, numbers)
		}
		highest = max(highest, number)
	}
	return highest
}

func (c *client) readLog(topic string) (numbers []int) {
	epoch, _, _ := strings.Cut(getUser(c.subscribe(topic).Properties, "position"), ":")
	c.trySubscribe(makeUser("after", epoch+":0"), packets.SubOptions{Topic: topic})
	for c.run(time.Second); len(c.received) > 0; {
		number, _ := strconv.Atoi(string(expect[*packets.Publish](c).Payload))
		numbers = append(numbers, number)
	}
	return numbers
}
