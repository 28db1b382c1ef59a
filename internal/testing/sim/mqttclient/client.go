// Package mqttclient is a simulated MQTT 3.1.1 and 5 client on simnet, with the program that uses it. It obeys the
// protocol, reconnects to a random gateway, and records its connections for package mqttmodel.
package mqttclient

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

// minDialInterval is far below the reconnect delay of any stock library. A gateway orders two connections by their
// ages, which it knows only to within 50 ms.
const minDialInterval = 100 * time.Millisecond

// Environment is what all clients of a simulation share.
type Environment struct {
	World    *simnet.World
	Random   *rand.Rand
	Gateways []string
	// Log may be nil.
	Log func(source, line string)
}

// Options describe a client. MQTT 3.1.1 ignores those that it cannot express.
type Options struct {
	ID         string
	IsVersion5 bool
	// SessionExpiry is 0 for a clean session. With MQTT 3.1.1, any other value must be the gateway's limit.
	SessionExpiry, KeepAlive, ConnectTimeout time.Duration
	ReceiveMaximum                           uint16
	HasPositions                             bool
	MaximumPacketSize                        uint32
	// TopicAliasMaximum applies to both directions.
	TopicAliasMaximum uint16
	// Will has the topic, the QoS and the RETAIN flag of each connection's will, or is nil.
	Will      *mqttmodel.Packet
	WillDelay time.Duration
	// Filters are the ones that the program may use. With HasSubscriptionIDs, each has a SUBSCRIBE of its own.
	Filters            []mqttmodel.Filter
	HasSubscriptionIDs bool
	// AlwaysSubscribes repeats the subscriptions after each CONNACK, whatever its Session Present.
	AlwaysSubscribes bool
	// KeepsPublishes repeats unacknowledged publishes even after Session Present = 0, as most libraries do.
	KeepsPublishes bool
	// Pipelines sends packets before the CONNACK. It requires KeepsPublishes.
	Pipelines bool
	// MaxHandlerDuration bounds the time that the program takes for a message, before the acknowledgment.
	MaxHandlerDuration time.Duration
	// MaxOfflineDuration bounds the time before a reconnect, which is mostly far shorter.
	MaxOfflineDuration time.Duration
	// HandshakeBreakProbability is the chance that a connection breaks within its first bytes.
	HandshakeBreakProbability float64
}

// phase is the progress of a client's current connection.
type phase int

const (
	// phaseOffline includes the dial.
	phaseOffline phase = iota
	phaseConnecting
	phaseConnected
	// phaseDisconnecting follows a DISCONNECT, while the client waits for the server's close.
	phaseDisconnecting
)

// Client is one client ID. Its methods are called from the World's events.
type Client struct {
	*Environment
	Options
	record mqttmodel.Client
	// socket is nil between two connections.
	socket *socket
	phase  phase
	// needsCleanStart lasts until a CONNACK has confirmed it.
	needsCleanStart bool
	// hasPersistentSession describes the latest connection with a CONNACK.
	hasPersistentSession bool
	// isSettling makes the client reconnect at once, and ends the breaks of handshakes.
	isSettling    bool
	isPingPending bool

	publisher  publisher
	subscriber subscriber
}

// New returns a client that connects shortly, and subscribes to its filters.
func New(environment *Environment, options Options) *Client {
	c := &Client{Environment: environment, Options: options, record: mqttmodel.Client{ID: options.ID}}
	c.subscriber = newSubscriber(options.Filters)
	c.World.Schedule(c.World.DrawDuration(time.Second), c.connect)
	return c
}

// GetRecord returns the client's record, which it keeps extending.
func (c *Client) GetRecord() *mqttmodel.Client { return &c.record }

// GetGateway returns the address of the latest connection, or "" before the first.
func (c *Client) GetGateway() string {
	if connections := c.record.Connections; len(connections) > 0 {
		return connections[len(connections)-1].Gateway
	}
	return ""
}

// Settle makes the client get and stay connected.
func (c *Client) Settle() {
	c.isSettling = true
	if s := c.socket; s != nil {
		s.sendLimit, s.receiveLimit = noLimit, noLimit
	}
}

// IsIdle reports whether the client has an intact connection and no unanswered request.
func (c *Client) IsIdle() bool {
	return c.phase == phaseConnected && c.socket.record.BrokenAt == mqttmodel.Never &&
		len(c.publisher.pending) == 0 && len(c.subscriber.requests) == 0
}

// Break ends the connection in a random way, now or within the next maxBytes in one direction.
func (c *Client) Break(maxBytes int) {
	s := c.socket
	if c.phase == phaseOffline {
		return
	}
	s.pendingBreak = AllBreaks[c.Random.IntN(len(AllBreaks))]
	switch limit := c.Random.IntN(maxBytes + 1); {
	case maxBytes == 0:
		s.applyBreak(s.pendingBreak)
	case c.Random.IntN(2) == 0:
		s.sendLimit = limit
	default:
		s.receiveLimit = limit
	}
}

// Disconnect sends a DISCONNECT without awaiting any answer. It closes at once, or leaves that to the server. In the
// latter case it either waits, or reconnects meanwhile.
func (c *Client) Disconnect() {
	if !c.canSend() {
		return
	}
	s, packet := c.socket, &mqttmodel.Packet{Type: mqttmodel.Disconnect}
	if c.IsVersion5 && c.Random.IntN(6) == 0 {
		packet.Reason = mqttmodel.ReasonDisconnectWithWill
	}
	packet.EndsSession = c.IsVersion5 && c.Random.IntN(6) == 0
	c.phase = phaseDisconnecting
	s.send(packet)
	switch c.Random.IntN(3) {
	case 0:
		s.applyBreak(BreakClose)
	case 1:
		c.World.Schedule(lingerTimeout, func() { s.applyBreak(BreakClose) })
	default:
		if s.isCurrent() {
			s.keepAlive(c.World.Now()+lingerTimeout, false)
			c.leave(s)
		}
	}
}

// RequestCleanStart makes the next connection end the session.
func (c *Client) RequestCleanStart() { c.needsCleanStart = true }

// canSend reports whether the client may send a request now.
func (c *Client) canSend() bool {
	return c.phase == phaseConnected || (c.phase == phaseConnecting && c.Pipelines)
}

// send drops the packet unless canSend, since the previous one may have broken the connection.
func (c *Client) send(packet *mqttmodel.Packet) {
	if c.canSend() {
		c.socket.send(packet)
	}
}

func (c *Client) connect() {
	s := c.dial(c.Gateways[c.Random.IntN(len(c.Gateways))])
	c.socket = s
	s.log("dial %s", s.record.Gateway)
	c.World.Schedule(c.ConnectTimeout, func() {
		if c.phase <= phaseConnecting {
			s.applyBreak(BreakClose)
		}
	})
}

func (c *Client) handleOpen() {
	s := c.socket
	c.phase, c.isPingPending = phaseConnecting, false
	if !c.isSettling && c.Random.Float64() < c.HandshakeBreakProbability {
		c.Break(c.Random.IntN(400))
	}
	if !s.isCurrent() {
		return
	}
	s.send(c.buildConnect())
	if c.Pipelines {
		c.repeatPublishes()
		if c.AlwaysSubscribes {
			c.repeatRequests(true)
		}
	}
	c.schedulePing(s)
}

func (c *Client) buildConnect() *mqttmodel.Packet {
	packet := &mqttmodel.Packet{
		Type: mqttmodel.Connect, CleanStart: c.needsCleanStart || c.SessionExpiry == 0, SessionExpiry: c.SessionExpiry,
		KeepAlive: c.KeepAlive, HasPositions: c.HasPositions, ReceiveMaximum: c.ReceiveMaximum,
		MaximumPacketSize: c.MaximumPacketSize, TopicAliasMaximum: c.TopicAliasMaximum,
	}
	if packet.CleanStart && !c.IsVersion5 {
		packet.SessionExpiry = 0
	}
	if c.Will != nil {
		will := *c.Will
		will.Type, will.Payload = mqttmodel.Publish, fmt.Sprintf("will of %s", c.socket.process.Address)
		packet.Will, packet.WillDelay = &will, c.WillDelay
	}
	return packet
}

func (c *Client) schedulePing(s *socket) {
	c.World.Schedule(c.KeepAlive, func() {
		switch {
		case !s.isCurrent():
			return
		case c.isPingPending:
			s.record.BrokenAt = min(s.record.BrokenAt, c.World.Now())
			s.applyBreak(BreakClose)
		case c.phase == phaseConnected:
			c.isPingPending = true
			s.send(&mqttmodel.Packet{Type: mqttmodel.Pingreq})
		}
		c.schedulePing(s)
	})
}

// leave stops using s, if it is the current socket, and schedules the next connection.
func (c *Client) leave(s *socket) {
	if !s.isCurrent() {
		return
	}
	c.socket, c.phase = nil, phaseOffline
	c.subscriber.dropConnectionState()
	limits := []time.Duration{0, 0, 20 * time.Millisecond, 300 * time.Millisecond, time.Second, c.MaxOfflineDuration}
	delay := c.World.DrawDuration(limits[c.Random.IntN(len(limits))])
	if c.isSettling {
		delay = 0
	}
	c.World.Schedule(max(delay, s.record.DialedAt+minDialInterval-c.World.Now()), c.connect)
}

func (c *Client) handlePacket(packet *mqttmodel.Packet) {
	switch packet.Type {
	case mqttmodel.Connack:
		c.handleConnack(packet)
	case mqttmodel.Publish:
		c.handleDelivery(packet)
	case mqttmodel.Pubrel:
		c.send(&mqttmodel.Packet{Type: mqttmodel.Pubcomp, ID: packet.ID})
	case mqttmodel.Puback, mqttmodel.Pubrec, mqttmodel.Pubcomp:
		c.handlePublishAnswer(packet)
	case mqttmodel.Suback, mqttmodel.Unsuback:
		c.handleRequestAnswer(packet)
	case mqttmodel.Pingresp:
		c.isPingPending = false
	default: // The server closes after a DISCONNECT.
	}
}

func (c *Client) handleConnack(packet *mqttmodel.Packet) {
	if packet.Reason != 0 {
		return
	}
	connect := c.socket.record.Transfers[0]
	if connect.CleanStart {
		c.needsCleanStart = false
	}
	if c.phase == phaseConnecting {
		c.phase = phaseConnected
	}
	// A broken handshake may have begun the present session.
	if !packet.SessionPresent || !c.hasPersistentSession {
		c.subscriber.forgetSession()
	}
	if !packet.SessionPresent && !c.KeepsPublishes {
		c.publisher.forgetSession()
	}
	c.hasPersistentSession = connect.SessionExpiry > 0
	if !c.Pipelines {
		c.repeatPublishes()
	}
	c.repeatRequests(c.AlwaysSubscribes)
	if c.Will != nil && !c.isSettling && c.Random.IntN(2) == 0 {
		c.Publish(mqttmodel.Packet{Topic: c.Will.Topic, QoS: c.Will.QoS, Retain: c.Will.Retain}, 1)
	}
}
