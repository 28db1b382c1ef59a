package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// The memory limit is divided in eighths. Clients may hold clientEighths, ingress one for the publishes that
// wait for a leader, and the rest lets garbage accumulate between collections.
const (
	clientEighths = 5
	// minMemoryLimitBytes is used instead of a smaller limit, which would leave no room for one largest message.
	minMemoryLimitBytes = 32 << 20
)

// These estimates of what a client's state costs are rounded up from the sizes in docs/performance.md.
const (
	plainConnectionBytes = 4 << 10
	tlsConnectionBytes   = 24 << 10
	// subscriptionBytes includes a topic's feed, and cursorBytes one shard of a filter's feed.
	subscriptionBytes = 640
	cursorBytes       = 40
)

const (
	// maxCursorCount limits the filters' cursors to 16,384 filters of 1,024 shards, since a failover visits each.
	maxCursorCount = 1 << 24
	// A principal is charged for whole multiples of bufferUnitBytes, so most writes do not touch its account.
	// A connection with less is never held back or closed.
	bufferUnitBytes = 4 << 10
	// stallTimeout is the time without progress after which a send queue is subject to the dynamic threshold.
	stallTimeout = 100 * time.Millisecond
)

// Usage is what a protocol holds for one connection, besides the driver's buffers.
type Usage struct {
	// SubscriptionCount includes the filters, whose cursors are in CursorCount.
	SubscriptionCount, CursorCount int
	// SubscriptionBytes are the names, and whatever else varies between subscriptions.
	SubscriptionBytes int
	// MessageBytes are the queued deliveries and unresolved publishes.
	MessageBytes int
}

func (u Usage) countStateBytes() int64 {
	return int64(u.SubscriptionCount*subscriptionBytes + u.CursorCount*cursorBytes + u.SubscriptionBytes)
}

// memoryBudget has the pools of what clients hold. State, which is connections and subscriptions, is refused
// by the dynamic threshold. Buffers grow without a request that could be refused, so the threshold only stops
// stalled send queues, and at maxBufferBytes connections are closed.
type memoryBudget struct {
	state, cursors, buffers fairshare.Pool
	clientBytes             int64
	maxBufferBytes          int64
	// lastEvicted is the last connection that the previous eviction closed.
	lastEvicted *Client
}

func computeClientBytes(memoryLimitBytes int64) int64 {
	return max(memoryLimitBytes, minMemoryLimitBytes) / 8 * clientEighths
}

func computeStateCapacity(clientBytes int64) int64 { return clientBytes / 4 * 3 }

func (c Config) getConnectionBytes() int64 {
	if c.UsesTLS {
		return tlsConnectionBytes
	}
	return plainConnectionBytes
}

// ComputeConnectionLimit returns the number of connections with one subscription each that fit in the memory limit.
func (c Config) ComputeConnectionLimit() int {
	capacity := computeStateCapacity(computeClientBytes(c.applyDefaults().MemoryLimitBytes))
	return int(capacity / (c.getConnectionBytes() + subscriptionBytes))
}

// SetMemoryLimit replaces Config.MemoryLimitBytes, on a node whose broker takes a varying part of the memory.
func (g *Gateway) SetMemoryLimit(limitBytes int64) {
	m := &g.memory
	m.clientBytes = computeClientBytes(limitBytes)
	m.state.Capacity = computeStateCapacity(m.clientBytes)
	g.resizeBuffers()
	if g.Ingress != nil {
		g.Ingress.LimitHeldBytes(max(limitBytes, minMemoryLimitBytes) / 8)
	}
	if g.Groups != nil {
		g.Groups.LimitStalledBytes(max(limitBytes, minMemoryLimitBytes) / 16)
	}
}

// GetMemoryBytes returns what the clients hold.
func (g *Gateway) GetMemoryBytes() int64 { return g.memory.state.Used + g.memory.buffers.Used }

// GetBufferBytes returns the part of GetMemoryBytes that is in the clients' buffers.
func (g *Gateway) GetBufferBytes() int64 { return g.memory.buffers.Used }

// GetBufferCapacity returns the number of bytes that the clients' buffers share.
func (g *Gateway) GetBufferCapacity() int64 { return g.memory.buffers.Capacity }

// resizeBuffers gives the buffers whatever the state does not use.
func (g *Gateway) resizeBuffers() {
	m := &g.memory
	m.maxBufferBytes = m.clientBytes - min(m.state.Used, m.state.Capacity)
	m.buffers.Capacity = m.maxBufferBytes / 4 * 3
	if g.Groups != nil {
		g.Groups.LimitReadAhead(m.buffers.Capacity)
	}
}

// ChargeBuffers implements stream.BufferOwner.
func (c *Client) ChargeBuffers(heldBytes, allocatedBytes int) {
	if heldBytes < 0 || c.driverBytes == 0 {
		c.progressedAt = c.gateway.Clock.Now
	}
	c.driverBytes += int32(heldBytes)
	c.gateway.memory.buffers.Used += int64(allocatedBytes)
	c.chargeAccountBuffers()
}

func (c *Client) chargeAccountBuffers() {
	if bufferBytes := int64(c.driverBytes+c.messageBytes) &^ (bufferUnitBytes - 1); bufferBytes != c.charged.bufferBytes {
		c.account.bufferBytes += bufferBytes - c.charged.bufferBytes
		c.charged.bufferBytes = bufferBytes
	}
}

// UpdateUsage charges the result of Protocol.MeasureUsage. A protocol calls it after that has changed.
func (c *Client) UpdateUsage() {
	m, usage := &c.gateway.memory, c.protocol.MeasureUsage()
	if growth := int32(usage.MessageBytes) - c.messageBytes; growth != 0 {
		if growth < 0 || c.driverBytes+c.messageBytes == 0 {
			c.progressedAt = c.gateway.Clock.Now
		}
		c.messageBytes += growth
		m.buffers.Used += int64(growth)
		c.chargeAccountBuffers()
	}
	growth := holdings{stateBytes: -c.charged.stateBytes, cursorCount: -c.charged.cursorCount}
	var subscriptionCount int32
	if !c.isClosed {
		subscriptionCount = int32(usage.SubscriptionCount)
		growth.stateBytes += c.gateway.config.getConnectionBytes() + int64(c.handshakeBytes) + c.identity.GetMemoryBytes() + usage.countStateBytes()
		growth.cursorCount += int64(usage.CursorCount)
	}
	if growth != (holdings{}) {
		c.gateway.statistics.SubscriptionCount += int(subscriptionCount - c.subscriptionCount)
		c.subscriptionCount = subscriptionCount
		c.charged.add(growth, 1)
		c.account.add(growth, 1)
		m.state.Used += growth.stateBytes
		m.cursors.Used += growth.cursorCount
		c.gateway.resizeBuffers()
	}
}

// CheckUsage returns nil if the client's principal may take added, in addition to what it holds.
func (c *Client) CheckUsage(added Usage) *Refusal {
	c.UpdateUsage()
	g, m := c.gateway, &c.gateway.memory
	switch {
	// A resumed session has its filters before it is active.
	case (added.CursorCount > 0 || !c.isActive && c.charged.cursorCount > 0) && !m.cursors.Admits(c.account.cursorCount, int64(added.CursorCount)):
		c.ReportRefusal("filters", "is refused further filters, because it has its share of the gateway's")
		return g.refuse(wire.StatusRateLimit, "%s is at its share of the filters of gateway %q: it has %d of %d cursors",
			c.getPrincipal(), g.Self.Name, c.account.cursorCount, m.cursors.Capacity)
	case !m.state.Admits(c.account.stateBytes, added.countStateBytes()):
		c.ReportRefusal("state memory", "is refused further connections and subscriptions by the gateway's --memory-limit")
		return g.refuse(wire.StatusRateLimit, "%s is at its share of the memory limit of gateway %q: its connections and subscriptions use %d of %d bytes",
			c.getPrincipal(), g.Self.Name, c.account.stateBytes, m.state.Capacity)
	}
	return nil
}

// HasStateCapacity reports whether the client's principal is within its share of the state. It counts no refusal.
func (c *Client) HasStateCapacity() bool {
	return c.gateway.memory.state.Admits(c.account.stateBytes, 0)
}

// IsHeavy reports whether the client's principal, with added, is a cause of a refusal by CheckUsage.
func (c *Client) IsHeavy(added Usage) bool {
	m := &c.gateway.memory
	return m.state.IsHeavy(c.account.stateBytes+added.countStateBytes()) || m.cursors.IsHeavy(c.account.cursorCount+int64(added.CursorCount))
}

// CanBuffer reports whether the protocol may keep byteCount more bytes of messages. If not, it tries again later.
func (c *Client) CanBuffer(byteCount int) bool {
	return c.CanExtendBuffer(int(c.messageBytes), byteCount)
}

// CanExtendBuffer is CanBuffer for one kind of messages, of which the protocol has heldBytes. Those make progress whatever else it holds.
func (c *Client) CanExtendBuffer(heldBytes, byteCount int) bool {
	m, amount := &c.gateway.memory, int64(byteCount)
	switch {
	case m.buffers.AdmitsAnyone(amount), heldBytes+byteCount < bufferUnitBytes:
		return true
	case heldBytes < bufferUnitBytes:
		// Stalled connections can keep the pool full. One message at a time makes progress by evicting them.
		return m.buffers.Used <= m.maxBufferBytes
	}
	return m.buffers.Admits(c.account.bufferBytes, amount)
}

// HasSpareBuffers reports whether byteCount more bytes of messages would neither evict nor slow any connection.
// Large messages may take only the first eighth of the pool, since one of them on each connection would fill it.
func (g *Gateway) HasSpareBuffers(byteCount int) bool {
	const maxSmallMessageBytes = 32 << 10
	buffers, amount := &g.memory.buffers, int64(byteCount)
	if amount > maxSmallMessageBytes {
		return buffers.Used+amount <= buffers.Capacity/8
	}
	return buffers.AdmitsAnyone(amount)
}

// isAboveBufferShare reports whether the connection makes no progress while its principal holds too much.
func (c *Client) isAboveBufferShare() bool {
	buffers := &c.gateway.memory.buffers
	return c.charged.bufferBytes > 0 && !buffers.AdmitsAnyone(0) &&
		c.gateway.Clock.Now-c.progressedAt >= stallTimeout && !buffers.Admits(c.account.bufferBytes, 0)
}

// computeEvictionRank is the product of the principal's memory and the connection's time without progress. So
// the heaviest principal comes first, and among equals a stalled connection comes before a working one.
func (c *Client) computeEvictionRank() float64 {
	return float64(c.account.bufferBytes) * float64(c.gateway.Clock.Now-c.progressedAt+time.Millisecond)
}

// evictClients closes connections while the buffers exceed their limit. Nothing is lost by that: a client
// repeats its unanswered publishes and resumes its subscriptions, as after any disconnection.
func (g *Gateway) evictClients() {
	m := &g.memory
	// The driver frees the buffers of closed connections over its next iterations.
	if m.buffers.Used <= m.maxBufferBytes || m.lastEvicted != nil && m.lastEvicted.driverBytes > 0 {
		return
	}
	var candidates []*Client
	for _, c := range g.clients {
		if c.charged.bufferBytes > 0 {
			candidates = append(candidates, c)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *Client) int { return cmp.Compare(b.computeEvictionRank(), a.computeEvictionRank()) })
	// Freeing a sixteenth at once spreads the cost of the search over many bytes.
	excessBytes := m.buffers.Used - m.maxBufferBytes + m.maxBufferBytes/16
	for _, c := range candidates {
		if excessBytes <= 0 {
			return
		}
		heldBytes := c.charged.bufferBytes
		excessBytes -= heldBytes
		m.lastEvicted, c.closeCause = c, causeEviction
		if c.Conn.CountQueuedBytes() > 0 && g.Clock.Now-c.progressedAt >= stallTimeout {
			// A message on which every worker stops reading must still become a dead letter.
			c.closeCause = causeClientFault
		}
		g.statistics.EvictedCount++
		c.ReportRefusal("buffer memory",
			"was disconnected by the gateway's --memory-limit, because it does not read or does not finish its uploads")
		c.Disconnect(wire.StatusBusy, fmt.Sprintf("gateway %q is at its memory limit, and the connection's buffers hold %d bytes", g.Self.Name, heldBytes))
		c.Conn.Close() // A CloseDelayer would keep the buffers.
	}
}

// BeginDelivery returns the buffer to which the caller appends a delivery of up to headerBytes, without its
// payload. FinishDelivery must follow.
func (c *Client) BeginDelivery(headerBytes, payloadBytes int) []byte {
	c.windowCredit -= int32(headerBytes + payloadBytes + deliveryFramingBytes)
	return c.BeginAnswer(headerBytes, payloadBytes)
}

// BeginAnswer is BeginDelivery for a message that the send window does not count.
func (c *Client) BeginAnswer(headerBytes, payloadBytes int) []byte {
	if c.findSharer(payloadBytes) != nil {
		return c.gateway.deliveryHeader[:0]
	}
	return c.Conn.Buffer(headerBytes + payloadBytes)
}

// FinishDelivery queues a delivery. A large payload is stored once for all connections that wait for it.
func (c *Client) FinishDelivery(buffer, payload []byte) {
	urgency := c.selectDeliveryUrgency(len(payload))
	if sharer := c.findSharer(len(payload)); sharer != nil {
		c.gateway.deliveryHeader = buffer
		sharer.CommitShared(buffer, payload, urgency)
	} else {
		c.Conn.Commit(append(buffer, payload...), urgency)
	}
}

// findSharer returns nil if a payload of payloadBytes is to be copied.
func (c *Client) findSharer(payloadBytes int) (sharer stream.PayloadSharer) {
	if payloadBytes >= stream.MinSharedPayloadBytes {
		sharer, _ = c.Conn.(stream.PayloadSharer)
	}
	return sharer
}
