package gateway

import (
	"cmp"
	"container/heap"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/quota"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	maxNameBytes = 128
	// maxWillDebt lets a client with a will connect while its subject's other connections publish at the token's rate.
	maxWillDebt = time.Second
	// leadLifetime is the time in which a subject repays the lead of a waiting publish, that publish, and the wills behind it.
	leadLifetime = 4 * maxWillDebt
)

// Protocol is the protocol-specific side of a Client.
type Protocol interface {
	// SendFailure writes the last frame. The Client then closes the connection.
	SendFailure(status wire.Status, detail string)
	// SendGoAway asks the client to move to another gateway.
	SendGoAway()
	// SendHeartbeat shows the client that the gateway is alive while it does not read the client's pings.
	SendHeartbeat()
	// MeasureUsage returns what the protocol holds for the connection.
	MeasureUsage() Usage
	// GetProducerID names the principal of a connection without a token, as it does on the brokers.
	GetProducerID() uint64
	// GetProtocolName labels the connection for operators.
	GetProtocolName() string
}

// CloseDelayer is a Protocol that may still read its socket after Disconnect.
type CloseDelayer interface {
	// DelayClose follows SendFailure. It returns true if the protocol will close the Conn itself, within 100 ms.
	DelayClose() bool
}

// ExpiryDeferrer is a Protocol that judges a request by the token that was valid at its arrival.
type ExpiryDeferrer interface {
	// DeferExpiry is called when the token expires, and not for a ban or a removed key. It returns true if the
	// protocol has stopped its deliveries, and will close the connection with detail unless it finds a refresh.
	DeferExpiry(detail string) bool
}

// Refusal says why a request is not allowed.
type Refusal struct {
	Status wire.Status
	Detail string
}

// Client is the state of one connection that does not depend on its protocol. A protocol's connection embeds it,
// passes it to Gateway.Register, and calls Release from HandleClose.
type Client struct {
	Conn    stream.Conn
	gateway *Gateway
	// driverBytes and messageBytes are the buffers of the driver and of the protocol, which last shrank or
	// were empty at progressedAt. charged is the connection's part of account.
	driverBytes, messageBytes int32
	progressedAt              time.Duration
	charged                   holdings
	account                   *account
	// quota is nil unless the token has limits.
	quota                       *quota.Quota
	publishCount, deliveryCount uint64
	// identity is nil without authentication. publisher is its subject.
	identity  *auth.Identity
	publisher []byte
	// publishTokensFullAt is the time at which the rate limit's token bucket is full again.
	publishTokensFullAt time.Duration
	// throttledAt is 0, or the time since which the next publish waits for the rates of the token.
	throttledAt time.Duration
	// lastReceivedAt is a running time, because a pause of this node is no silence of the client.
	lastReceivedAt time.Duration

	pauseReasons pauseReason
	isActive     bool
	isClosed     bool
	isMoving     bool
	isService    bool
	// hasJoinedGroup is set by the first member of a consumer group.
	hasJoinedGroup bool
	closeCause     closeCause
	// heldDeliveryCount deliveries wait for nextWriteAt.
	heldDeliveryCount uint8
	heapIndex         int32
	// windowCredit is a part of the room in window, which deliveries use without a check.
	windowCredit int32
	window       *sendWindow
	nextWriteAt  time.Duration
	// turnRequestedAt is the start of the client's latest wait in the fairQueue, or 0.
	turnRequestedAt time.Duration

	protocol Protocol
	name     string
	// claimedSubject is that of the token, even if the token was refused.
	claimedSubject    string
	subscriptionCount int32
	handshakeBytes    int32
	rates             rateMeter
	// idleTimeout and heartbeatInterval are 0 if they do not apply.
	idleTimeout, heartbeatInterval time.Duration
	// closeAt ends the handshake or the move to another gateway, and expiresAt the token's validity.
	closeAt, expiresAt   time.Duration
	checkAt, connectedAt time.Duration
}

// Register starts the handshake timeout of a new connection.
func (g *Gateway) Register(c *Client, conn stream.Conn, protocol Protocol) {
	now := g.Clock.Now
	*c = Client{Conn: conn, gateway: g, protocol: protocol, lastReceivedAt: g.Clock.GetRunningTime(), closeAt: now + g.config.HandshakeTimeout, expiresAt: stream.Never}
	c.checkAt, c.connectedAt, c.account = roundDeadline(c.closeAt), now, &account{connectionCount: 1}
	stream.SetAnonymous(conn, g.config.Verifier != nil)
	c.handshakeBytes = int32(stream.CountHandshakeBytes(conn))
	c.UpdateUsage()
	heap.Push(&g.clients, c)
	g.statistics.AcceptedCount++
}

// SetName labels the client in logs and load reports.
func (c *Client) SetName(name string) { c.name = truncateName(name) }

func truncateName(name string) string {
	return strings.Clone(strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], ""))
}

// Activate ends the handshake. The connection is closed
// after idleTimeout without data, and gets a heartbeat each heartbeatInterval while the gateway holds back its
// reads; 0 disables either. Activate returns false if it has closed the connection instead.
func (c *Client) Activate(idleTimeout, heartbeatInterval time.Duration) bool {
	if c.gateway.isDraining() {
		c.rejectConnection()
		return false
	}
	if refusal := c.CheckUsage(Usage{}); refusal != nil {
		c.Disconnect(wire.StatusBusy, refusal.Detail)
		return false
	}
	c.isActive, c.closeAt = true, stream.Never
	c.idleTimeout = idleTimeout
	c.setHeartbeatInterval(heartbeatInterval)
	c.scheduleCheck()
	return true
}

// IsActive reports whether Activate has ended the handshake.
func (c *Client) IsActive() bool { return c.isActive }

// GetHeartbeatInterval returns the longest time for which a client whose pings are not read may go without a frame.
func (c *Client) GetHeartbeatInterval() time.Duration {
	return min(c.heartbeatInterval, maxHeartbeatInterval)
}

// GetIdleTimeout returns that argument of Activate.
func (c *Client) GetIdleTimeout() time.Duration { return c.idleTimeout }

// GetIdentity returns the identity of the client's token, or nil without authentication.
func (c *Client) GetIdentity() *auth.Identity { return c.identity }

// IsClosed reports whether the connection has been closed by either side.
func (c *Client) IsClosed() bool { return c.isClosed }

// Release forgets a closed connection.
func (c *Client) Release() {
	if c.isActive && !c.isClosed {
		c.recordDisconnection(&c.gateway.disconnections.byClient, "closed by the client or the network")
	}
	c.releaseState()
}

func (c *Client) releaseState() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	heap.Remove(&c.gateway.clients, int(c.heapIndex))
	c.UpdateUsage()
	c.leaveAccount()
	c.LeaveQuota()
}

// Disconnect tells the client why, and closes the connection.
func (c *Client) Disconnect(status wire.Status, detail string) {
	if c.isClosed {
		return
	}
	if status.IsRefusal() {
		c.gateway.statistics.RejectedCount++
	}
	// Any client can cause this entry, so it is not at a level that is on by default.
	c.gateway.Logger.Debug("client disconnected", "name", c.name, "address", c.Conn.GetRemoteAddress(), "cause", detail)
	c.recordDisconnection(&c.gateway.disconnections.byGateway, detail)
	c.closeCause = cmp.Or(c.closeCause, c.classifyDisconnect(status))
	c.protocol.SendFailure(status, detail)
	if delayer, canDelay := c.protocol.(CloseDelayer); !canDelay || !delayer.DelayClose() {
		c.Conn.Close()
	}
	c.releaseState()
}

// GetPublisher returns the subject to store with the client's messages, which the caller must not modify.
func (c *Client) GetPublisher() []byte { return c.publisher }

// BindProducer maps a producer ID that the client chose into the client's identity, so that no other
// subject can use up its counters.
func (c *Client) BindProducer(producer uint64) uint64 {
	if c.identity == nil {
		return producer
	}
	digest := sha256.Sum256(append(wire.AppendUint64(nil, producer), c.publisher...))
	return binary.LittleEndian.Uint64(digest[:])
}

// freeHeaderBytes of a publish do not count toward a byte rate, which is thus that of the payloads for ordinary headers.
const freeHeaderBytes = 512

// CheckPublish is CountPublish and CheckAttempt, for a protocol that makes the attempts on behalf of its client.
func (c *Client) CheckPublish(topic []byte, payloadBytes, headerBytes int) *Refusal {
	c.CountPublish(topic, payloadBytes)
	refusal := c.CheckAttempt(topic, payloadBytes, headerBytes)
	if refusal != nil {
		c.CountRefusedPublish(topic, refusal.Status)
	}
	return refusal
}

// CheckAttempt charges an attempt of a publish to the rate limits. It returns nil if the attempt is allowed.
func (c *Client) CheckAttempt(topic []byte, payloadBytes, headerBytes int) *Refusal {
	g := c.gateway
	if c.throttledAt != 0 {
		c.account.leadEndsAt = g.Clock.Now + leadLifetime
	}
	if c.throttledAt != 0 || c.quota == nil {
		return c.chargePublish(topic, payloadBytes, headerBytes, g.computePermittedDebt(c.throttledAt))
	}
	// The subject's refused connections count as one that waits. With a wait for each, they would starve a new connection.
	refusal := c.chargePublish(topic, payloadBytes, headerBytes, g.computePermittedDebt(c.quota.RefusedAt))
	if refusal == nil {
		c.quota.RefusedAt = 0
	} else if refusal.Status == wire.StatusRateLimit {
		c.quota.RefusedAt = cmp.Or(c.quota.RefusedAt, g.Clock.Now)
	}
	return refusal
}

// CheckWill is CheckAttempt for a will. A will counts when it is stored, since the shard publishes it later
// without a gateway.
func (c *Client) CheckWill(topic []byte, payloadBytes, headerBytes int) *Refusal {
	return c.chargePublish(topic, payloadBytes, headerBytes, c.getPermittedWillDebt())
}

func (c *Client) getPermittedWillDebt() time.Duration {
	if c.gateway.Clock.Now < c.account.leadEndsAt {
		return 2 * maxWillDebt
	}
	return maxWillDebt
}

// chargePublish refuses a subject whose next publish is due later than in maxDebt.
func (c *Client) chargePublish(topic []byte, payloadBytes, headerBytes int, maxDebt time.Duration) *Refusal {
	g := c.gateway
	tokensFullAt := max(c.publishTokensFullAt, g.Clock.Now) + g.publishInterval
	switch {
	case g.Ingress == nil:
		return g.refuse(wire.StatusWrongRole, "node %q has no ingress role, so it accepts no publishes", g.Self.Name)
	case payloadBytes > g.config.MaxPayloadBytes:
		return g.refuse(wire.StatusInvalid, "payload has %d bytes, above the limit of %d bytes", payloadBytes, g.config.MaxPayloadBytes)
	case tokensFullAt > g.Clock.Now+time.Second:
		return g.refuse(wire.StatusRateLimit, "the connection is above its limit of %d publishes per second", g.config.MaxPublishRate)
	case !c.identity.CanPublish(topic):
		return g.refuse(wire.StatusForbidden, "the token of subject %q does not permit publishing to topic %.256q", c.identity.Subject, string(topic))
	case c.quota == nil:
	case c.quota.GetDelay() > maxDebt:
		return c.refuseTokenRate()
	default:
		c.quota.ChargePublish(payloadBytes+max(headerBytes-freeHeaderBytes, 0), c.identity.Limits.PublishesPerSecond, c.identity.Limits.BytesPerSecond)
	}
	c.publishTokensFullAt, c.throttledAt = tokensFullAt, 0
	return nil
}

func (c *Client) formatLabel() string {
	return joinLabel(c.name, string(c.publisher), c.Conn.GetRemoteAddress())
}

// CheckSubscribe returns nil if a client that has subscriptionCount subscriptions may add one to topic.
func (c *Client) CheckSubscribe(topic []byte, subscriptionCount int) *Refusal {
	if err := wire.ValidateTopic(topic); err != nil {
		return c.gateway.refuse(wire.StatusInvalid, "%v", err)
	}
	if !c.identity.CanSubscribe(topic) {
		return c.gateway.refuse(wire.StatusForbidden, "the token of subject %q does not permit subscribing to topic %q", c.identity.Subject, string(topic))
	}
	c.noteDeadLetterReader(topic)
	return c.CheckSubscriptionLimit(subscriptionCount)
}

// CheckSubscriptionLimit is the part of CheckSubscribe that also applies to a filter.
func (c *Client) CheckSubscriptionLimit(subscriptionCount int) *Refusal {
	switch g := c.gateway; {
	case g.Egress == nil:
		return g.refuse(wire.StatusWrongRole, "node %q has no egress role, so it accepts no subscriptions", g.Self.Name)
	case subscriptionCount >= g.config.MaxSubscriptionCount:
		return g.refuse(wire.StatusRateLimit, "the connection is at its limit of %d subscriptions", g.config.MaxSubscriptionCount)
	}
	return nil
}

func (g *Gateway) refuse(status wire.Status, format string, arguments ...any) *Refusal {
	g.statistics.RefusalCounts[status]++
	return &Refusal{Status: status, Detail: fmt.Sprintf(format, arguments...)}
}
