package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// ClientInfo describes one connection to an operator.
type ClientInfo struct {
	Gateway string `json:"gateway"`
	// Subject is empty without authentication. Name is the SDK client's name or the MQTT client ID.
	Subject string `json:"subject"`
	Name    string `json:"name"`
	// Principal is how problems and usage reports name the connection.
	Principal         string `json:"principal"`
	Address           string `json:"address"`
	Protocol          string `json:"protocol"`
	ConnectedSeconds  int64  `json:"connected_s"`
	SubscriptionCount int    `json:"subscription_count"`
	PublishCount      uint64 `json:"publish_count"`
	QueuedBytes       int    `json:"queued_bytes"`
	MemoryBytes       int64  `json:"memory_bytes"`
}

// CompareClients orders the connections with the most memory first, and then those with the most publishes.
func CompareClients(a, b ClientInfo) int {
	return cmp.Or(cmp.Compare(b.MemoryBytes, a.MemoryBytes), cmp.Compare(b.PublishCount, a.PublishCount))
}

// isSelectedBy reports whether the connection has subject or, without authentication, that name.
func (c *Client) isSelectedBy(subject string) bool {
	if c.identity != nil {
		return c.identity.Subject == subject
	}
	return c.isActive && c.name == subject
}

func (c *Client) describeLoad() ClientInfo {
	return ClientInfo{MemoryBytes: c.charged.stateBytes + c.charged.bufferBytes, PublishCount: c.publishCount}
}

// ListClients returns the first maxCount connections of subject in the order of CompareClients, and the number
// of all. An empty subject selects every connection.
func (g *Gateway) ListClients(subject string, maxCount int) (listed []ClientInfo, totalCount int) {
	var selected []*Client
	// Sorting only twice maxCount at a time keeps the loop's pause short with 100,000 connections.
	var threshold *ClientInfo
	keepFirst := func() {
		slices.SortStableFunc(selected, func(a, b *Client) int { return CompareClients(a.describeLoad(), b.describeLoad()) })
		selected = selected[:min(len(selected), maxCount)]
	}
	for _, c := range g.clients {
		if !c.isActive || subject != "" && !c.isSelectedBy(subject) {
			continue
		}
		totalCount++
		if threshold == nil || CompareClients(c.describeLoad(), *threshold) < 0 {
			selected = append(selected, c)
		}
		if len(selected) == 2*maxCount {
			keepFirst()
			threshold = new(selected[maxCount-1].describeLoad())
		}
	}
	keepFirst()
	for _, c := range selected {
		info := c.describeLoad()
		info.Gateway, info.Subject, info.Name, info.Principal = g.Self.Name, string(c.publisher), c.name, c.getPrincipal().String()
		info.Address, info.Protocol, info.ConnectedSeconds = c.Conn.RemoteAddress(), c.protocol.GetProtocolName(), int64((g.Clock.Now-c.connectedAt)/time.Second)
		info.SubscriptionCount, info.QueuedBytes = c.protocol.MeasureUsage().SubscriptionCount, c.Conn.QueuedBytes()
		listed = append(listed, info)
	}
	return listed, totalCount
}

// DisconnectSubject closes the connections of subject and returns their number. The clients may reconnect.
func (g *Gateway) DisconnectSubject(subject string) (closedCount int) {
	// Disconnect reorders g.clients.
	for _, c := range slices.Clone(g.clients) {
		if c.isSelectedBy(subject) {
			c.Disconnect(wire.StatusBusy, "an operator has closed the connection")
			closedCount++
		}
	}
	return closedCount
}
