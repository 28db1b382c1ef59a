package sim

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	shareFilter       = "$share/" + groupName + "/job/+"
	sharePingInterval = 5 * time.Second
)

// shareConnection is the MQTT 5 connection of a groupWorker with usesMQTT. It starts the deliveries in their order, and
// sends each PUBACK after the call. The worker exits when the connection ends, and is restarted.
type shareConnection struct {
	worker *groupWorker
	// conn is nil during the dial.
	conn           stream.Conn
	waiting        []*packets.Publish
	isUnsubscribed bool
}

func (w *groupWorker) dialShare(gateway *node) {
	c := &shareConnection{worker: w}
	w.share, w.process.Machine = c, c
	w.process.DialMQTT(gateway.info.Address, func(conn stream.Conn) stream.Handler {
		c.conn = conn
		w.sim.world.Schedule(0, func() { w.process.Call(c.join) })
		return c
	}, c.HandleClose)
}

func (c *shareConnection) send(packet packets.Packet) {
	var encoded bytes.Buffer
	if _, err := packet.WriteTo(&encoded); err != nil {
		c.worker.sim.failf("encode %v: %v", packet, err)
	}
	c.conn.Commit(append(c.conn.Buffer(encoded.Len()), encoded.Bytes()...), stream.Immediate)
}

func (c *shareConnection) join() {
	w := c.worker
	settings := []packets.User{
		{Key: "positions", Value: "true"}, {Key: "group_timeout", Value: w.service.timeout.String()},
	}
	if w.concurrency > 1 {
		settings = append(settings, packets.User{Key: "group_concurrency", Value: strconv.Itoa(w.concurrency)})
	}
	c.send(&packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: w.process.Address, CleanStart: true,
		KeepAlive: uint16(2 * sharePingInterval / time.Second), Properties: &packets.Properties{User: settings},
	})
	c.send(&packets.Subscribe{
		PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: shareFilter, QoS: 1}}, Properties: &packets.Properties{},
	})
	c.schedulePing()
}

func (c *shareConnection) schedulePing() {
	w := c.worker
	w.sim.world.Schedule(sharePingInterval, func() {
		w.process.Call(func() {
			c.send(&packets.Pingreq{})
			c.schedulePing()
		})
	})
}

func (c *shareConnection) leave() {
	if c.conn == nil {
		c.worker.sim.world.Schedule(0, c.worker.kill)
		return
	}
	c.send(&packets.Unsubscribe{PacketID: 2, Topics: []string{shareFilter}, Properties: &packets.Properties{}})
}

// Poll implements stream.Machine.
func (c *shareConnection) Poll() time.Duration { return stream.Never }

// HandleDrain implements stream.Handler.
func (c *shareConnection) HandleDrain() {}

// HandleClose implements stream.Handler.
func (c *shareConnection) HandleClose(error) {
	if w := c.worker; !w.isKilled {
		w.isKilled, w.restartDelay = true, max(w.restartDelay, 100*time.Millisecond)
		w.sim.world.Schedule(0, w.crash)
	}
}

// HandleData implements stream.Handler.
func (c *shareConnection) HandleData(data []byte) (consumedBytes int) {
	for rest := data; len(rest) > 1; rest = data[consumedBytes:] {
		bodyBytes, lengthBytes := binary.Uvarint(rest[1:])
		packetBytes := 1 + lengthBytes + int(bodyBytes)
		if lengthBytes <= 0 || packetBytes > len(rest) {
			break
		}
		consumedBytes += packetBytes
		packet, err := packets.ReadPacket(bytes.NewReader(rest[:packetBytes]))
		if err != nil {
			c.worker.sim.failf("an MQTT member has received an invalid packet: %v", err)
			break
		}
		c.handlePacket(packet.Content)
	}
	c.startCalls()
	return consumedBytes
}

func (c *shareConnection) handlePacket(packet packets.Packet) {
	switch packet := packet.(type) {
	case *packets.Suback:
		if c.worker.isConfirmed = packet.Reasons[0] == packets.SubackGrantedQoS1; !c.worker.isConfirmed {
			c.HandleClose(nil)
		}
	case *packets.Unsuback:
		c.isUnsubscribed = true
	case *packets.Publish:
		c.waiting = append(c.waiting, packet)
	}
}

func (c *shareConnection) startCalls() {
	w := c.worker
	for !w.isKilled && w.runningCount < w.concurrency && len(c.waiting) > 0 {
		delivery := c.waiting[0]
		c.waiting = c.waiting[1:]
		w.startCall([]wire.GroupMessage{c.convertDelivery(delivery)}, func(hasFailed bool) {
			if hasFailed {
				request := fmt.Appendf(nil, "%d", delivery.PacketID)
				if w.retryDelay > 0 {
					request = fmt.Append(request, " ", w.retryDelay)
				}
				c.send(&packets.Publish{Topic: "$hivelane/retry", Payload: request, Properties: &packets.Properties{}})
			}
			c.send(&packets.Puback{PacketID: delivery.PacketID, Properties: &packets.Properties{}})
			c.startCalls()
		})
	}
	if c.isUnsubscribed && !w.isKilled && w.runningCount == 0 {
		w.isKilled = true
		c.send(&packets.Disconnect{Properties: &packets.Properties{}})
		c.conn.Close()
	}
}

// convertDelivery gives a gap notice all shards, since it names only the filter.
func (c *shareConnection) convertDelivery(delivery *packets.Publish) (message wire.GroupMessage) {
	s := c.worker.sim
	if delivery.Topic == "$hivelane/gap" {
		var notice mqttmodel.Notice
		err := json.Unmarshal(delivery.Payload, &notice)
		reasons := []wire.GapReason{wire.GapExpired, wire.GapLost, wire.GapPurged, wire.GapNoCheckpoint}
		index := slices.IndexFunc(reasons, func(reason wire.GapReason) bool { return reason.String() == notice.Reason })
		if err != nil || index < 0 {
			s.failf("an MQTT member has received the invalid notice %q", delivery.Payload)
		}
		var shards wire.ShardList
		for shard := range wire.ShardID(s.config.ShardCount) {
			shards = shards.Add(shard)
		}
		return wire.GroupMessage{Gap: reasons[max(index, 0)], Content: shards}
	}
	message.Topic, message.Shard = []byte(delivery.Topic), s.findShard([]byte(delivery.Topic))
	for _, property := range delivery.Properties.User {
		var err error
		switch property.Key {
		case "position":
			message.Position, err = wire.ParsePosition(property.Value)
		case "fencing_token":
			message.Token, err = wire.ParsePosition(property.Value)
		case "attempt":
			_, err = fmt.Sscan(property.Value, &message.Attempt)
		}
		if err != nil {
			s.failf("an MQTT member has received %s=%q: %v", property.Key, property.Value, err)
		}
	}
	return message
}
