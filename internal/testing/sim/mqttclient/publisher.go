package mqttclient

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
)

// maxPendingCount limits a client's unacknowledged publishes. The program drops further ones.
const maxPendingCount = 24

// publisher is a client's state as a sender of messages.
type publisher struct {
	lastSerial int
	// pending has the publishes at QoS 1 and 2 that are not complete, in order.
	pending []*pendingPublish
}

type pendingPublish struct {
	mqttmodel.Packet
	payloadBytes, attemptCount int
	// isReleased means that the PUBREC has arrived, so only the PUBREL is repeated.
	isReleased bool
}

// forgetSession keeps only the publishes that have never been sent (MQTT-3.2.2-5).
func (p *publisher) forgetSession() {
	p.pending = slices.DeleteFunc(p.pending, func(publish *pendingPublish) bool { return publish.attemptCount > 0 })
}

// Publish sends a message with the Topic, QoS, Retain, Expiry and HasCounter of template, and a unique payload of at
// least payloadBytes, or an empty one for 0. While offline, it drops a message at QoS 0 and queues any other.
func (c *Client) Publish(template mqttmodel.Packet, payloadBytes int) {
	p := &c.publisher
	if len(p.pending) >= maxPendingCount {
		return
	}
	p.lastSerial++
	publish := &pendingPublish{Packet: template, payloadBytes: payloadBytes}
	publish.Type, publish.Serial = mqttmodel.Publish, p.lastSerial
	if publish.QoS > 0 {
		publish.ID = c.findFreeID()
		p.pending = append(p.pending, publish)
	}
	c.sendPublish(publish)
}

// findFreeID returns the lowest unused packet identifier, so that the server meets their reuse as early as possible.
func (c *Client) findFreeID() uint16 {
	for id := uint16(1); ; id++ {
		hasID := func(publish *pendingPublish) bool { return publish.ID == id }
		if c.subscriber.requests[id] == nil && !slices.ContainsFunc(c.publisher.pending, hasID) {
			return id
		}
	}
}

func (c *Client) sendPublish(publish *pendingPublish) {
	if !c.canSend() {
		return
	}
	if publish.isReleased {
		c.send(&mqttmodel.Packet{Type: mqttmodel.Pubrel, ID: publish.ID})
		return
	}
	packet := publish.Packet
	packet.Duplicate = publish.attemptCount > 0
	publish.attemptCount++
	if publish.payloadBytes > 0 {
		packet.Payload = fmt.Sprintf("%s#%d", c.ID, packet.Serial)
		// The server may store each such repetition, and the model has to tell the copies apart.
		if packet.Duplicate && packet.QoS == 1 && !packet.HasCounter {
			packet.Payload += fmt.Sprintf(".%d", publish.attemptCount)
		}
		packet.Payload = fmt.Sprintf("%-*s", publish.payloadBytes, packet.Payload)
	}
	c.send(&packet)
}

func (c *Client) repeatPublishes() {
	for _, publish := range c.publisher.pending {
		c.sendPublish(publish)
	}
}

func (c *Client) handlePublishAnswer(answer *mqttmodel.Packet) {
	p := &c.publisher
	index := slices.IndexFunc(p.pending, func(publish *pendingPublish) bool { return publish.ID == answer.ID })
	switch {
	case index < 0: // The model reports it.
	case answer.Type == mqttmodel.Pubrec && answer.Reason < 0x80:
		p.pending[index].isReleased = true
		c.sendPublish(p.pending[index])
	default:
		p.pending = slices.Delete(p.pending, index, index+1)
	}
}
