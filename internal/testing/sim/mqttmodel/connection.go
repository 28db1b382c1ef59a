package mqttmodel

import (
	"fmt"
	"time"
)

// connection is a Connection with a complete CONNECT, and what follows from its transfers.
type connection struct {
	*Connection
	client  *Client
	name    string
	connect *Packet
	isFirst bool
	// next is the client's following connection, or nil.
	next *connection
	// acceptedAt is the arrival of a CONNACK that the client has read, or Never.
	acceptedAt       time.Duration
	isSessionPresent bool
	// disconnect is the client's DISCONNECT, or nil.
	disconnect *Transfer
	// The server ends the connection no sooner than earliestEnd. Without faults, it has done so at latestEnd.
	earliestEnd, latestEnd time.Duration
}

func (c *connection) isAccepted() bool { return c.acceptedAt != Never }

// getLeftAt returns the time from which the client no longer relies on the connection.
func (c *connection) getLeftAt() time.Duration {
	leftAt := min(c.BrokenAt, c.ClosedAt, c.ClosedByServerAt)
	if c.disconnect != nil {
		return min(leftAt, c.disconnect.Time)
	}
	return leftAt
}

// findNextAccepted returns nil if no later connection has got a CONNACK.
func (c *connection) findNextAccepted() *connection {
	next := c.next
	for next != nil && !next.isAccepted() {
		next = next.next
	}
	return next
}

// mayEndSession reports whether the session may end with the connection.
func (c *connection) mayEndSession() bool {
	return c.connect.SessionExpiry == 0 || (c.disconnect != nil && c.disconnect.EndsSession)
}

// describeConnections omits the connections whose CONNECT the server cannot have read.
func (k *checker) describeConnections(client *Client) (connections []*connection) {
	for index, recorded := range client.Connections {
		if len(recorded.Transfers) == 0 {
			continue
		}
		c := &connection{
			Connection: recorded, client: client, name: fmt.Sprintf("%s/%d", client.ID, index),
			connect: recorded.Transfers[0].Packet, acceptedAt: Never, isFirst: len(connections) == 0,
		}
		for index := range c.Transfers {
			switch transfer := &c.Transfers[index]; {
			case transfer.Direction == Received && transfer.Type == Connack && transfer.Reason == 0:
				c.acceptedAt, c.isSessionPresent = transfer.Time, transfer.SessionPresent
			case transfer.Direction == Sent && transfer.Type == Disconnect:
				c.disconnect = transfer
			}
		}
		c.earliestEnd = min(c.getLeftAt(), k.findFault(ScopeGateway, c.Gateway, c.DialedAt, k.now)) - k.MaxDelay
		c.latestEnd = max(c.ClosedAt, c.StalledUntil) + k.MaxDelay
		if !c.HasSentEnd {
			c.latestEnd += c.connect.KeepAlive * 3 / 2
		}
		c.latestEnd = min(c.latestEnd, c.ClosedByServerAt)
		if len(connections) > 0 {
			connections[len(connections)-1].next = c
		}
		connections = append(connections, c)
	}
	return connections
}

// isUninterrupted reports whether neither a fault nor a gap can have made the server close c around its DISCONNECT.
func (k *checker) isUninterrupted(c *connection) bool {
	end := c.disconnect.Time + k.getStepTimeout()
	return k.mustServe(c.DialedAt, end) && !k.hasLoss(0, end) && (c.connect.HasPositions || end < k.Retention)
}

// hasReadDisconnect reports whether the server must have read a DISCONNECT on c, and acted on it by the given time.
func (k *checker) hasReadDisconnect(c *connection, at time.Duration) bool {
	if c.disconnect == nil || !c.isAccepted() || c.disconnect.Time+k.MaxDelay >= c.BrokenAt {
		return false
	}
	if k.isUninterrupted(c) {
		return true
	}
	// Only the server's FIN shows that it did not close first.
	closedAt := c.ClosedByServerAt
	isInTime := closedAt != Never && closedAt > c.disconnect.Time+2*k.MaxDelay
	return isInTime && k.findFault(ScopeGateway, c.Gateway, c.DialedAt, max(at, closedAt)) == Never
}
