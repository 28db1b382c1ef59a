// Package native speaks the client protocol of the SDK on top of ingress and egress. Package gateway
// provides what it shares with MQTT. It is sans-I/O and runs on the driver's goroutine.
package native

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxHelloBytes keeps a connection that has not authenticated from holding a large buffer.
	maxHelloBytes = 32 << 10
	// A client is closed after missedKeepaliveCount keepalive intervals of silence, but no sooner than
	// MinIdleTimeout: a fast keepalive is for the client to detect a dead gateway.
	missedKeepaliveCount = 3
	MinIdleTimeout       = 10 * time.Second
	maxKeepalive         = time.Hour
	// requestsPerTurn bounds one read's subscribes and other slow requests to about 200 µs.
	requestsPerTurn = 256
	// resultsPerRequest results of group members count as one request. The gateway sends any number of deliveries per
	// iteration, so in long iterations a worker's results would otherwise fall further and further behind.
	resultsPerRequest = 16
)

// connection is one client of the native protocol.
type connection struct {
	subscriber egress.Subscriber
	gateway.Client
	gateway    *gateway.Gateway
	producer   uint64
	lastPongAt time.Duration
	filters    *filterSet
	// headLookups is indexed by subscription ID, and usually nil.
	headLookups map[uint32]*headLookup
	// remainingCounts has the messages that each subscription with a limit may still send. It is usually nil.
	remainingCounts map[uint32]uint32
	unconfirmed     unconfirmedLog
	// overdueSilence is the keepalive and a margin. A running client is never silent for that long.
	overdueSilence time.Duration
	// reportedBacklogs are those of the last ping.
	reportedBacklogs []gateway.SubscriptionInfo
	// nameBytes is the length of the subscribed and reported topics and filters.
	nameBytes int
	// acceptsMergedGaps and usesSaveFlags are those fields of the wire.Hello.
	acceptsMergedGaps, usesSaveFlags bool
	// hasCompletedSubscription is set if remainingCounts may have a 0.
	hasCompletedSubscription bool
	// writeIntervalMillis and lingerMicros are those fields of the last wire.Pong.
	writeIntervalMillis, lingerMicros uint16
	// readCount counts the unanswered reads.
	readCount uint16
	// rejected has the counters of publishes that the gateway has just rejected, up to lastRejectedCounter.
	// It is usually nil.
	rejected            map[uint64]struct{}
	lastRejectedCounter uint64
	stall               stallDetector
}

// Accept starts to serve conn, a new connection of g.
func Accept(g *gateway.Gateway, conn stream.Conn) stream.Handler {
	c := &connection{gateway: g}
	c.subscriber.Sink = c
	g.Register(&c.Client, conn, c)
	return c
}

// HandleData implements stream.Handler.
func (c *connection) HandleData(data []byte) (consumedBytes int) {
	c.unconfirmed = unconfirmedLog{}
	c.NoteData(c.subscriber.CountSubscriptions())
	c.stall.recordInput(c.gateway.Clock.Now)
	var lookahead shardLookahead
	for requestCount, resultCount := 0, 0; c.CanRead() && consumedBytes < len(data); {
		frameType, body, frameBytes, err := c.splitFrame(data[consumedBytes:])
		switch {
		case err != nil:
		case frameBytes == 0:
			// The client's ping may be queued behind a large frame on a slow network.
			if c.IsActive() && c.gateway.Clock.Now-c.lastPongAt >= c.GetHeartbeatInterval() {
				c.SendHeartbeat()
			}
			return consumedBytes
		case frameType == wire.TypePublish:
			err = c.handlePublish(lookahead.takeShard(c.gateway, data[consumedBytes:]), body)
		case requestCount+resultCount/resultsPerRequest == requestsPerTurn:
			c.Yield()
			return consumedBytes
		default:
			if frameType == wire.TypeGroupResult {
				resultCount++
			} else {
				requestCount++
			}
			err = c.handleRequest(frameType, body)
			c.UpdateUsage()
		}
		if err != nil {
			c.Disconnect(wire.StatusInvalid, err.Error())
		}
		if !c.AreProposalsPaused() {
			consumedBytes += frameBytes
		}
	}
	if c.IsClosed() {
		return len(data)
	}
	return consumedBytes
}

func (c *connection) splitFrame(data []byte) (frameType wire.Type, body []byte, frameBytes int, err error) {
	if c.IsActive() {
		// A client does not know --max-payload, so a larger publish must get a refusal and not end the connection.
		return wire.SplitFrame(data, wire.MaxClientBodyBytes)
	}
	if wire.Type(data[0]) != wire.TypeHello {
		return 0, nil, 0, fmt.Errorf("the connection starts with %.16q, expected a hello frame of the Hivelane protocol", data)
	}
	return wire.SplitFrame(data, maxHelloBytes)
}

// handleRequest handles every frame but a publish. After PauseProposals, the frame is offered again.
func (c *connection) handleRequest(frameType wire.Type, body []byte) error {
	switch frameType {
	case wire.TypeHello:
		return c.handleHello(body)
	case wire.TypePing:
		return c.handlePing(body)
	case wire.TypeSubscribe:
		return c.handleSubscribe(body)
	case wire.TypeUnsubscribe:
		return c.handleUnsubscribe(body)
	case wire.TypeSubscribeFilter:
		if wire.IsJoinGroup(body) {
			return c.handleJoinGroup(body)
		}
		return c.handleSubscribeFilter(body)
	case wire.TypeSubscribeLatest:
		return c.handleSubscribeLatest(body)
	case wire.TypeLatestAcknowledgment:
		return c.handleLatestAcknowledgment(body)
	case wire.TypeGroupAcknowledgment:
		return c.handleGroupAcknowledgment(body)
	case wire.TypeGroupResult:
		return c.handleGroupResult(body)
	case wire.TypeGroupLateAcknowledgment:
		return c.handleGroupLateAcknowledgment(body, (*wire.GroupLateAcknowledgment).Decode)
	case wire.TypeGroupKeyedLateAcknowledgment:
		return c.handleGroupLateAcknowledgment(body, (*wire.GroupLateAcknowledgment).DecodeKeyed)
	case wire.TypeGroupRunningCalls:
		return c.handleGroupRunningCalls(body)
	case wire.TypeGroupCallEnd:
		return c.handleGroupCallEnd(body)
	case wire.TypeGroupKeepAlive:
		return c.handleGroupKeepAlive(body)
	case wire.TypeGroupHeartbeat:
		return nil
	case wire.TypeGroupCredit:
		return c.handleGroupCredit(body)
	case wire.TypeLeaveGroup:
		return c.handleLeaveGroup(body)
	case wire.TypeSaveCheckpoint:
		return c.handleSaveCheckpoint(body)
	case wire.TypeReadRetained:
		return c.handleReadRetained(body)
	case wire.TypeFindHistory:
		return c.handleFindHistory(body)
	case wire.TypeRefreshToken:
		return c.handleRefreshToken(body)
	}
	return fmt.Errorf("frame type %d is not a request of protocol version %d", frameType, wire.ClientProtocolVersion)
}

func (c *connection) handleHello(body []byte) error {
	var hello wire.Hello
	if err := hello.Decode(body); err != nil {
		return err
	}
	keepalive := time.Duration(hello.KeepaliveMillis) * time.Millisecond
	switch {
	case c.IsActive():
		return fmt.Errorf("frame type %d, a hello, is only allowed first", wire.TypeHello)
	case hello.Version != wire.ClientProtocolVersion:
		return fmt.Errorf("protocol version is %d, expected %d", hello.Version, wire.ClientProtocolVersion)
	case keepalive == 0 || keepalive > maxKeepalive:
		return fmt.Errorf("keepalive is %s, expected 1ms to %s", keepalive, maxKeepalive)
	}
	if !c.AdmitProducer(hello.Producer, keepalive/2) {
		return nil
	}
	c.acceptsMergedGaps, c.usesSaveFlags = hello.AcceptsMergedGaps, hello.UsesSaveFlags
	c.overdueSilence = keepalive + gateway.MinLag
	c.SetName(hello.Name)
	c.Authenticate(hello.Token, func(err error) {
		c.disconnectIfRejected(err)
		c.producer = c.BindProducer(hello.Producer)
		if err == nil && c.Activate(max(missedKeepaliveCount*keepalive, MinIdleTimeout), keepalive/2) {
			c.sendWelcome()
		}
	})
	return nil
}

func (c *connection) sendWelcome() {
	g := c.gateway
	c.lastPongAt = g.Clock.Now
	welcome := wire.Welcome{
		ClockMillis: c.getClockMillis(), Roles: g.Self.Roles,
		ClusterID: g.Cluster.ID, ShardCount: uint32(g.Cluster.ShardCount), NodeName: g.Self.Name,
		ShardKeys:  g.Cluster.ShardKeys,
		IsIsolated: g.IsIsolated(), AcceptsRunningCalls: g.Groups != nil, ClusterTime: g.Clock.GetClusterTime(),
		Machine: xxhash.Sum64String(cmp.Or(g.Self.Machine, g.Self.Name)) | 1, AcceptsRetainedReads: true,
		AcceptsLatestOnly: true, AcceptsCurrentValues: true, AcceptsPackedCursors: true,
	}
	c.Conn.Commit(welcome.Append(c.Conn.Buffer(len(welcome.NodeName))), stream.Normal)
	c.announceWriteInterval()
}

func (c *connection) handleRefreshToken(body []byte) error {
	var refresh wire.RefreshToken
	if err := refresh.Decode(body); err != nil {
		return err
	}
	c.RefreshToken(refresh.Token, func(err error) {
		c.disconnectIfRejected(err)
		if err == nil {
			c.endForbiddenSubscriptions()
		}
	})
	return nil
}

func (c *connection) disconnectIfRejected(tokenErr error) {
	if tokenErr != nil {
		c.Disconnect(wire.StatusForbidden, tokenErr.Error())
	}
}

func (c *connection) getClockMillis() uint32 { return wire.ConvertToClockMillis(c.gateway.Clock.Now) }

// HandleDrain implements stream.Handler.
func (c *connection) HandleDrain() {
	c.endCompletedSubscriptions()
	if !c.NoteDrain() {
		return
	}
	c.filters.resume()
	c.reserveTopicShare()
	if c.gateway.Egress != nil {
		c.gateway.Egress.ResumeSubscriber(&c.subscriber)
	}
}

// HandleClose implements stream.Handler.
func (c *connection) HandleClose(error) {
	c.Release()
	c.filters.unsubscribeAll()
	if c.gateway.Egress != nil {
		c.gateway.Egress.RemoveSubscriber(&c.subscriber)
	}
}

// SendFailure implements gateway.Protocol.
func (c *connection) SendFailure(status wire.Status, detail string) {
	failure := wire.Failure{Status: status, Detail: detail}
	c.Conn.Commit(failure.Append(c.Conn.Buffer(len(detail))), stream.Normal)
}

// SendGoAway implements gateway.Protocol.
func (c *connection) SendGoAway() {
	c.HandOverMembers(c.filters.listMembers(), c.writeGoAway)
	if c.gateway.MayMoveRunningCalls() {
		c.filters.announceDrain()
	}
}

func (c *connection) writeGoAway() {
	c.Conn.Commit(wire.AppendEmptyFrame(c.Conn.Buffer(0), wire.TypeGoAway), stream.Normal)
}

func (c *connection) getWriteIntervalMillis() uint16 {
	return uint16(c.GetWriteInterval().Milliseconds())
}

func (c *connection) getLingerMicros() uint16 { return uint16(c.GetLinger().Microseconds()) }

// announceWriteInterval is usually called beside another frame, whose packet the announcement shares.
func (c *connection) announceWriteInterval() {
	if c.writeIntervalMillis != c.getWriteIntervalMillis() || c.lingerMicros != c.getLingerMicros() {
		c.SendHeartbeat()
	}
}

// SendHeartbeat implements gateway.Protocol.
func (c *connection) SendHeartbeat() {
	c.lastPongAt = c.gateway.Clock.Now
	c.writeIntervalMillis, c.lingerMicros = c.getWriteIntervalMillis(), c.getLingerMicros()
	pong := wire.Pong{
		ClockMillis: c.getClockMillis(), WriteIntervalMillis: c.writeIntervalMillis, IsIsolated: c.gateway.IsIsolated(),
		ClusterTime: c.gateway.Clock.GetClusterTime(), LingerMicros: c.lingerMicros,
	}
	c.Conn.Commit(pong.Append(c.Conn.Buffer(0)), stream.Deferred)
}
