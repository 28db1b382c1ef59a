package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/health"
)

// moveState is the progress of a connection whose gateway drains or is isolated. MQTT has no packet that asks a client
// to move, so the gateway closes the connection at a point where that repeats the least. The state only increases.
type moveState uint8

const (
	moveNotStarted moveState = iota
	// moveCompletesDeliveries starts no further QoS 2 delivery, and in a drain none at QoS 1.
	moveCompletesDeliveries
	// From moveAwaitsDisconnect on, the client's publishes are left to its next connection. A connection with a will
	// stays in this state for disconnectReadDelay, to read a DISCONNECT that is in its socket.
	moveAwaitsDisconnect
	// moveAwaitsAnswers closes the connection as soon as no PUBLISH or PUBREL awaits its answer.
	moveAwaitsAnswers
	// moveFoundDisconnect accepts the publishes before that DISCONNECT, since no next connection repeats them.
	moveFoundDisconnect
)

// completionTimeout limits a drain's wait for deliveries in flight. It is half of the time that a moving client has.
const completionTimeout = time.Second

// SendGoAway implements gateway.Protocol.
func (c *connection) SendGoAway() {
	stream.SetInputPostponable(c.client.Conn, false)
	c.client.HandOverMembers(c.subscriptions.listMembers(), c.closeAfterExactlyOnceDeliveries)
}

// closeAfterExactlyOnceDeliveries lets a drain complete the QoS 2 deliveries first. libmosquitto 2.0 discards a
// message whose PUBCOMP it cannot write. With TLS it exits at a failed PUBACK too, so the drain also waits for those.
// It waits for TCP's acknowledgment of a persistent session's QoS 0 deliveries, which the next connection would repeat.
// Any other move is due to a fault of this gateway, and does not wait.
func (c *connection) closeAfterExactlyOnceDeliveries() {
	c.client.move = max(c.client.move, moveCompletesDeliveries)
	if c.client.server.gateway.Health.GetStatus().State != health.Draining || c.outbox.window.areDeliveriesComplete() {
		c.closeAfterAnswers()
		return
	}
	c.client.server.schedule(c.client.server.gateway.LimitDrainWait(completionTimeout), c.closeAfterAnswers)
	c.pollDeliveryCompletion()
}

// pollDeliveryCompletion notices TCP's acknowledgments, which cause no event.
func (c *connection) pollDeliveryCompletion() {
	c.client.server.schedule(transitPollInterval, func() {
		if !c.client.IsClosed() && c.client.move < moveAwaitsDisconnect {
			c.closeIfDeliveriesAreComplete()
			c.pollDeliveryCompletion()
		}
	})
}

func (c *connection) closeIfDeliveriesAreComplete() {
	if c.client.move != moveNotStarted && c.outbox.window.areDeliveriesComplete() {
		c.closeAfterAnswers()
	}
}

func (c *connection) closeAfterAnswers() {
	switch {
	case c.client.move >= moveAwaitsDisconnect:
	case c.will.isPending():
		c.client.move = moveAwaitsDisconnect
		c.client.server.schedule(disconnectReadDelay, func() {
			c.client.move = max(c.client.move, moveAwaitsAnswers)
			c.inbox.sendDueAcks()
		})
	default:
		c.client.move = moveAwaitsAnswers
	}
	c.inbox.sendDueAcks()
}
