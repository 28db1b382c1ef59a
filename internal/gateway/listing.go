package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// MinLag is the lag from which a subscription counts as lagging.
	MinLag = time.Second
	// clientsPerScanStep bounds one ClientScan.Continue to about 100 µs.
	clientsPerScanStep = 64
	// minRateInterval is the shortest time over which a connection's rates are measured.
	minRateInterval = 2 * time.Second
)

// ClientInfo describes one connection to an operator.
type ClientInfo struct {
	Gateway string `json:"gateway"`
	// Subject is empty without authentication. Name is the SDK client's name or the MQTT client ID.
	Subject string `json:"subject"`
	Name    string `json:"name"`
	// Principal is how problems and usage reports name the connection.
	Principal           string  `json:"principal"`
	Address             string  `json:"address"`
	Protocol            string  `json:"protocol"`
	ConnectedSeconds    int64   `json:"connected_s"`
	SubscriptionCount   int     `json:"subscription_count"`
	PublishCount        uint64  `json:"publish_count"`
	DeliveryCount       uint64  `json:"delivery_count"`
	PublishesPerSecond  float32 `json:"publishes_per_second"`
	DeliveriesPerSecond float32 `json:"deliveries_per_second"`
	QueuedBytes         int     `json:"queued_bytes"`
	MemoryBytes         int64   `json:"memory_bytes"`
	// LagMillis is the highest of Subscriptions, which has that one first.
	LagMillis     int64              `json:"lag_ms"`
	Subscriptions []SubscriptionInfo `json:"subscriptions,omitempty"`
}

// ClientOrder names the figure by which a list of connections descends. The empty one is "memory".
type ClientOrder string

// ByLag is the ClientOrder of ClientInfo.LagMillis.
const ByLag ClientOrder = "lag"

// Validate checks that the order exists.
func (o ClientOrder) Validate() error {
	if _, exists := o.getFigure(new(ClientInfo)); !exists {
		return fmt.Errorf("sort is %q, expected memory, lag, publishes or deliveries", string(o))
	}
	return nil
}

func (o ClientOrder) getFigure(info *ClientInfo) (figure float64, exists bool) {
	switch o {
	case ByLag:
		return float64(info.LagMillis), true
	case "publishes":
		return float64(info.PublishesPerSecond), true
	case "deliveries":
		return float64(info.DeliveriesPerSecond), true
	}
	return float64(info.MemoryBytes), o == "" || o == "memory"
}

// Compare puts the connection with the higher figure first, and else the one with more publishes.
func (o ClientOrder) Compare(a, b ClientInfo) int {
	figureA, _ := o.getFigure(&a)
	figureB, _ := o.getFigure(&b)
	return cmp.Or(cmp.Compare(figureB, figureA), cmp.Compare(b.PublishCount, a.PublishCount))
}

// ClientQuery selects the first Limit connections in Order.
type ClientQuery struct {
	// Subject, unless it is empty, is a token's subject or, without authentication, a client's name. It may also
	// be a principal, an address, or a publisher's label.
	Subject string `json:"subject,omitempty"`
	// Topic, unless it is empty, selects the connections and subscriptions that receive it.
	Topic string      `json:"topic,omitempty"`
	Order ClientOrder `json:"sort,omitempty"`
	Limit int         `json:"limit"`
	// Retention, unless it is nil, makes the scan compute ClientScan.MaxWindowRatio.
	Retention *RetentionWindows `json:"-"`
}

// ClientScan answers a ClientQuery in steps, so that 100,000 connections delay no message. Unless the query has a
// Subject or a Topic, it lists only the most lagging subscription of each connection.
type ClientScan struct {
	// ConnectionCount counts the selected connections, listed or not. Of those, LaggingCount have a lag of at least
	// MinLag, in LaggingSubscriptionCount subscriptions.
	ConnectionCount, LaggingCount, LaggingSubscriptionCount int
	// MaxWindowRatio is the highest lag of such a subscription divided by its retention window.
	MaxWindowRatio float64

	query     ClientQuery
	unvisited []*Client
	// first has the best candidates so far. It is cut to query.Limit at twice that length, and isCut is then set.
	first []ClientInfo
	isCut bool
}

// StartScan returns a scan of the current connections. query.Limit must be positive.
func (g *Gateway) StartScan(query ClientQuery) *ClientScan {
	return &ClientScan{query: query, unvisited: slices.Clone(g.clients)}
}

// Continue visits some connections. Like StartScan, it runs on the driver's goroutine.
func (s *ClientScan) Continue() (isComplete bool) {
	for cost := 0; cost < clientsPerScanStep && len(s.unvisited) > 0; s.unvisited = s.unvisited[1:] {
		c := s.unvisited[0]
		cost += 1 + (int(c.subscriptionCount)+int(c.charged.cursorCount))/32
		if c.isActive && !c.isClosed && (s.query.Subject == "" || c.hasLabel(s.query.Subject)) {
			previousCount := s.LaggingSubscriptionCount
			c.gateway.subscriptionList = c.gateway.subscriptionList[:0]
			s.visitClient(c)
			// Each lagging subscription is compared with all retention rules, and each pending delivery is sorted.
			cost += s.LaggingSubscriptionCount - previousCount + len(c.gateway.subscriptionList)/4
		}
	}
	return len(s.unvisited) == 0
}

func (s *ClientScan) visitClient(c *Client) {
	maxTopicCount, maxListedCount := 0, 1
	if s.query.Subject != "" || s.query.Topic != "" {
		maxTopicCount, maxListedCount = maxListedSubscriptionCount, maxListedSubscriptionCount
	}
	subscriptions := c.listSubscriptions(s.query.Topic, maxTopicCount)
	if s.query.Topic != "" && len(subscriptions) == 0 {
		return
	}
	info := c.measureLoad()
	for _, subscription := range subscriptions {
		info.LagMillis = max(info.LagMillis, subscription.LagMillis)
		if subscription.LagMillis >= MinLag.Milliseconds() {
			s.LaggingSubscriptionCount++
			if s.query.Retention != nil {
				window := s.query.Retention.FindWindow(subscription.Filter)
				s.MaxWindowRatio = max(s.MaxWindowRatio, float64(subscription.LagMillis)/1000/window.Seconds())
			}
		}
	}
	s.ConnectionCount++
	if info.LagMillis >= MinLag.Milliseconds() {
		s.LaggingCount++
	}
	if s.isCut && s.query.Order.Compare(info, s.first[s.query.Limit-1]) >= 0 {
		return
	}
	c.addIdentity(&info)
	info.Subscriptions = slices.Clone(subscriptions[:min(len(subscriptions), maxListedCount)])
	for index := range info.Subscriptions {
		listed := &info.Subscriptions[index]
		if s.query.Topic == "" || listed.Filter == s.query.Topic || listed.LagMillis == 0 {
			listed.OldestUnixMicro = 0
		} else if listed.OldestUnixMicro == 0 { // An SDK's report has it, since that lag is as old as the report.
			listed.OldestUnixMicro = c.gateway.Clock.UnixMicro - 1000*(listed.LagMillis+1)
		}
	}
	s.first = append(s.first, info)
	if len(s.first) == 2*s.query.Limit {
		s.first, s.isCut = s.ListClients(), true
	}
}

// ListClients returns the result of a complete scan.
func (s *ClientScan) ListClients() []ClientInfo { return s.query.SelectFirst(s.first) }

// SelectFirst sorts clients, and returns the first Limit of them.
func (q *ClientQuery) SelectFirst(clients []ClientInfo) []ClientInfo {
	slices.SortStableFunc(clients, q.Order.Compare)
	return clients[:min(len(clients), q.Limit)]
}

// isSelectedBy reports whether the connection has subject or, without authentication, that name.
func (c *Client) isSelectedBy(subject string) bool {
	if c.identity != nil {
		return c.identity.Subject == subject
	}
	return c.isActive && c.name == subject
}

// hasLabel reports whether any report names the connection by text.
func (c *Client) hasLabel(text string) bool {
	if c.isSelectedBy(text) {
		return true
	}
	// Each other label has one of these characters, so most searches format nothing.
	return strings.ContainsAny(text, " :") &&
		(text == c.Conn.GetRemoteAddress() || text == c.formatLabel() || text == c.getPrincipal().String())
}

// rateMeter has a connection's rates between two scans. Its counts are truncated to save memory, and may wrap.
type rateMeter struct {
	measuredAt                              time.Duration
	publishCount, deliveryCount             uint32
	publishesPerSecond, deliveriesPerSecond float32
}

// measureLoad returns the figures that a ClientOrder compares, except for the lag. It allocates nothing.
func (c *Client) measureLoad() ClientInfo {
	now, previous := c.gateway.Clock.Now, c.rates
	if interval := now - max(previous.measuredAt, c.connectedAt); interval >= minRateInterval {
		c.rates = rateMeter{measuredAt: now, publishCount: uint32(c.publishCount), deliveryCount: uint32(c.deliveryCount)}
		c.rates.publishesPerSecond = float32(c.rates.publishCount-previous.publishCount) / float32(interval.Seconds())
		c.rates.deliveriesPerSecond = float32(c.rates.deliveryCount-previous.deliveryCount) / float32(interval.Seconds())
	}
	return ClientInfo{
		MemoryBytes: c.charged.stateBytes + c.charged.bufferBytes, PublishCount: c.publishCount, DeliveryCount: c.deliveryCount,
		PublishesPerSecond: c.rates.publishesPerSecond, DeliveriesPerSecond: c.rates.deliveriesPerSecond,
	}
}

func (c *Client) addIdentity(info *ClientInfo) {
	g := c.gateway
	info.Gateway, info.Subject, info.Name, info.Principal = g.Self.Name, string(c.publisher), c.name, c.getPrincipal().String()
	info.Address, info.Protocol = c.Conn.GetRemoteAddress(), c.protocol.GetProtocolName()
	info.ConnectedSeconds = int64((g.Clock.Now - c.connectedAt) / time.Second)
	info.SubscriptionCount, info.QueuedBytes = c.protocol.MeasureUsage().SubscriptionCount, c.Conn.CountQueuedBytes()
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
