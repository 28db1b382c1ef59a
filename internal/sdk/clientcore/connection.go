package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	handshakeTimeout = 10 * time.Second
	// maxPingInterval keeps the clock estimate of a busy connection from drifting.
	maxPingInterval = time.Minute
	// backlogReportInterval replaces it while the application may be behind.
	backlogReportInterval = 2 * time.Second
	// failoverPingDelay is the silence after which a client that can fail over sends a ping. The time until
	// the ping only adds to the pause; the two keepalive intervals after it are what tolerates packet loss.
	failoverPingDelay = failover.ClientPingDelay
	// maxSilentProbeCount is the number of timer expirations without input that end a connection.
	// Expirations are counted, not time, so that a pause of the client itself counts only once.
	maxSilentProbeCount = 3
	// OutputBatchBytes is the size after which AppendOutput starts no further frame.
	OutputBatchBytes = 64 << 10
)

var errGoAway = errors.New("the server asked the client to move")

type connectionState uint8

const (
	stateDialing connectionState = iota
	// stateConnected lasts from TCP's handshake to the end of the dial.
	stateConnected
	stateHandshaking
	stateEstablished
	stateClosed
)

// Connection is the protocol state of one byte stream.
type Connection struct {
	// Address is the server as Config.Servers lists it.
	Address string
	// DriverState belongs to the Driver.
	DriverState any

	core   *Core
	server *server
	state  connectionState
	// startedAt is the time of the dial, and then of the handshake's completion.
	startedAt time.Duration
	// control holds the encoded frames that precede subscribes and publishes.
	control []byte
	// earlyIDs has the subscriptions of an early resume, until the welcome.
	earlyIDs []uint32

	serverClockMillis uint32
	// pongDelayMillis is how much longer that reading was in transit than the fastest one, as behind a backlog.
	pongDelayMillis   uint32
	serverClockReadAt time.Duration

	// machine and the fields that start with accepts are those of the welcome.
	machine              uint64
	acceptsRunningCalls  bool
	acceptsRetainedReads bool
	acceptsLatestOnly    bool
	acceptsCurrentValues bool
	acceptsPackedCursors bool
	// isStandby marks standbyState.connection.
	isStandby bool
	// isDraining follows a wire.TypeGroupGatewayDrain.
	isDraining bool
	// isHelloTokenReplaced means that a refusal of the handshake does not apply to the current token.
	isHelloTokenReplaced bool

	isPingDue          bool
	needsBacklogReport bool
	silentProbeCount   uint8
	lastSentAt         time.Duration
	lastReceivedAt     time.Duration
	lastPingAt         time.Duration
	nextProbeAt        time.Duration
	probe              probe
	isolation          isolation
}

// HandleOpen reports that the dial succeeded.
func (c *Connection) HandleOpen() {
	if c.HandleConnect(); c.state != stateConnected {
		return
	}
	c.state = stateHandshaking
	config := &c.core.config
	hello := wire.Hello{
		Version: wire.ClientProtocolVersion, KeepaliveMillis: uint32(config.Keepalive / time.Millisecond),
		Producer: c.core.producerID, Name: config.Name, Token: config.Token, AcceptsMergedGaps: true, UsesSaveFlags: true,
	}
	c.control = hello.Append(c.control)
	if !c.isStandby {
		c.resumeEarly()
	}
}

// HandleClose reports that the dial failed or the stream ended.
func (c *Connection) HandleClose(now time.Duration, cause error) {
	if c.state == stateClosed {
		return
	}
	if c.isStandby {
		c.closeStandby(now)
		return
	}
	if cause == nil && c.state == stateHandshaking {
		cause = errors.New("the server closed the connection without a welcome: this may be its MQTT or peer port instead of its client port")
	} else if cause == nil {
		cause = errors.New("the server closed the connection")
	}
	wasEstablished := c.state == stateEstablished
	if !wasEstablished && c.state != stateDialing {
		c.core.recordRejection(now)
	}
	c.core.now = now
	c.release()
	c.core.assignRoles()
	c.core.recordFailure(now, c, wasEstablished, cause)
}

// release closes the stream and takes its roles away.
func (c *Connection) release() {
	core := c.core
	c.state, c.control, c.isPingDue = stateClosed, nil, false
	core.connections = slices.DeleteFunc(core.connections, func(other *Connection) bool { return other == c })
	if c.isStandby {
		core.standby.connection = nil
	}
	if core.ingress == c {
		core.ingress = nil
		core.producer.HandleDisconnect()
	}
	if core.egress == c {
		core.egress = nil
		core.resetSubscriptions()
	}
	core.config.Driver.Close(c)
}

// HandleData processes the complete frames of data and returns their size.
func (c *Connection) HandleData(now time.Duration, data []byte) (consumedBytes int) {
	c.core.now, c.lastReceivedAt = now, now
	c.resetSilence(now)
	c.endProbe(now)
	for c.state != stateClosed {
		frameType, body, frameBytes, err := wire.SplitFrame(data[consumedBytes:], wire.MaxClientBodyBytes)
		if c.state != stateEstablished && len(data) > 0 {
			err = cmp.Or(checkFirstFrameType(wire.Type(data[0])), err)
		}
		if err == nil {
			if frameBytes == 0 {
				return consumedBytes
			}
			consumedBytes += frameBytes
			err = c.handleFrame(now, frameType, body)
		}
		if err != nil {
			c.HandleClose(now, err)
		}
	}
	return len(data)
}

func checkFirstFrameType(frameType wire.Type) error {
	if frameType != wire.TypeWelcome && frameType != wire.TypeFailure && frameType != wire.TypePong {
		return fmt.Errorf("first frame has type %d, expected a welcome: not a Hivelane client port, or it needs TLS", frameType)
	}
	return nil
}

func (c *Connection) handleFrame(now time.Duration, frameType wire.Type, body []byte) error {
	if frameType != wire.TypePong {
		c.probe.pingBackoff = 0
	}
	switch frameType {
	case wire.TypePublishResult:
		var result wire.PublishResult
		if err := result.Decode(body); err != nil {
			return err
		}
		c.core.producer.HandleResult(now, &result)
	case wire.TypePong:
		var pong wire.Pong
		if err := pong.Decode(body); err != nil {
			return err
		}
		c.recordServerClock(now, pong.ClockMillis)
		c.reportClusterTime(pong.ClusterTime)
		c.probe.isServerCongested = pong.WriteIntervalMillis > 0
		c.recordIsolation(now, pong.IsIsolated)
		if c.core.ingress == c {
			c.core.producer.SetWriteInterval(now, time.Duration(pong.WriteIntervalMillis)*time.Millisecond)
			c.core.producer.SetLinger(time.Duration(pong.LingerMicros) * time.Microsecond)
		}
	case wire.TypeWelcome:
		return c.handleWelcome(now, body)
	case wire.TypeFailure:
		var failure wire.Failure
		if err := failure.Decode(body); err != nil {
			return err
		}
		// After the handshake, a new connection shows whether the cause persists.
		c.server.isRefusing = c.state != stateEstablished && !c.isHelloTokenReplaced && !failure.Status.IsTransient()
		if renewToken := c.core.config.RenewToken; renewToken != nil && failure.Status == wire.StatusForbidden {
			c.server.isRefusing = false
			renewToken()
		}
		return &StatusError{Status: failure.Status, Detail: failure.Detail}
	case wire.TypeCheckpointResult:
		return c.core.handleCheckpointResult(body)
	case wire.TypeReadResult:
		return c.core.handleReadResult(body)
	case wire.TypeGoAway:
		return errGoAway
	default:
		// A server without the egress role refuses an early resume.
		if c.core.egress == c {
			return c.core.handleSubscriptionFrame(now, frameType, body)
		}
	}
	return nil
}

func (c *Connection) handleWelcome(now time.Duration, body []byte) error {
	var welcome wire.Welcome
	if err := welcome.Decode(body); err != nil {
		return err
	}
	if c.state != stateHandshaking || welcome.ShardCount == 0 || welcome.ShardCount > 1<<16 {
		return fmt.Errorf("unexpected welcome frame with %d shards", welcome.ShardCount)
	}
	c.machine, c.acceptsRunningCalls = welcome.Machine, welcome.AcceptsRunningCalls
	c.acceptsRetainedReads, c.acceptsLatestOnly = welcome.AcceptsRetainedReads, welcome.AcceptsLatestOnly
	c.acceptsCurrentValues, c.acceptsPackedCursors = welcome.AcceptsCurrentValues, welcome.AcceptsPackedCursors
	c.reportClusterTime(welcome.ClusterTime)
	c.probe.answerDelay = now - c.lastSentAt
	c.serverClockMillis, c.serverClockReadAt, c.lastSentAt, c.lastPingAt = welcome.ClockMillis, now, now, now
	if keepalive := c.core.config.Keepalive; keepalive > DefaultKeepalive {
		// Phones that connect together, as after the loss of a machine, would otherwise ping together for good.
		c.lastPingAt += timer.AddJitter(keepalive, c.core.producerID) - max(maxPingInterval, keepalive)
	}
	if c.isStandby {
		c.adoptStandby(now, &welcome)
		return nil
	}
	return c.core.adoptConnection(now, c, &welcome)
}

// maxClockDriftDivisor bounds the drift between the client's clock and the gateway's to a thousandth.
const maxClockDriftDivisor = 1000

func (c *Connection) recordServerClock(now time.Duration, clockMillis uint32) {
	driftMillis := wire.ConvertToClockMillis((now-c.serverClockReadAt)/maxClockDriftDivisor) + 1
	c.pongDelayMillis = uint32(max(int32(c.estimateServerClock(now)+c.pongDelayMillis-driftMillis-clockMillis), 0))
	c.serverClockMillis, c.serverClockReadAt = clockMillis, now
}

func (c *Connection) reportClusterTime(reading clustertime.Time) {
	if observe := c.core.config.ObserveClusterTime; observe != nil && !reading.IsZero() {
		observe(reading)
	}
}

func (c *Connection) resetSilence(now time.Duration) {
	c.silentProbeCount, c.nextProbeAt = 0, now+c.core.pingDelay
}

// selectPingDelay returns the time without input after which a connection pings. A client with one server
// has no other to move to, and one with a long keepalive has asked for few pings.
func selectPingDelay(keepalive time.Duration, serverCount int) time.Duration {
	if serverCount == 1 || keepalive > DefaultKeepalive {
		return keepalive
	}
	return min(keepalive, failoverPingDelay)
}

func (c *Connection) getPingDeadline() time.Duration {
	interval := max(maxPingInterval, c.core.config.Keepalive)
	// A stuck handler requests no report, and a client that keeps publishing sends no keepalive pings.
	reportsRegularly := c.core.config.ListBacklogs != nil && c.core.config.Keepalive <= DefaultKeepalive
	if c.needsBacklogReport || reportsRegularly {
		interval = backlogReportInterval
	}
	if deadline, found := c.getIsolationPingDeadline(); found {
		interval = min(interval, deadline-c.lastPingAt)
	}
	return min(c.lastSentAt+c.core.config.Keepalive, c.lastPingAt+interval)
}

// RequestBacklogReport causes a call of Config.ListBacklogs within backlogReportInterval.
func (c *Core) RequestBacklogReport() {
	if c.egress != nil {
		c.egress.needsBacklogReport = true
	}
}

func (c *Connection) appendPing(buffer []byte) []byte {
	var ping wire.Ping
	c.isPingDue, c.needsBacklogReport = false, false
	if listBacklogs := c.core.config.ListBacklogs; listBacklogs != nil && c.core.egress == c {
		ping.Backlogs, c.needsBacklogReport = listBacklogs()
	}
	return ping.Append(buffer)
}

func (c *Connection) getDeadline() time.Duration {
	if deadline, found := c.probe.getDeadline(); found {
		return min(deadline, c.getKeepaliveDeadline())
	}
	return c.getKeepaliveDeadline()
}

func (c *Connection) getKeepaliveDeadline() time.Duration {
	if c.state != stateEstablished {
		return c.startedAt + handshakeTimeout
	}
	return min(c.nextProbeAt, c.getPingDeadline())
}

func (c *Connection) poll(now time.Duration) {
	c.pollKeepalive(now)
	c.pollProbe(now)
}

// pollKeepalive pings after pingDelay without input or one keepalive interval without output, and closes the
// connection if nothing arrives in the next two intervals.
func (c *Connection) pollKeepalive(now time.Duration) {
	if now < c.getKeepaliveDeadline() {
		return
	}
	keepalive := c.core.config.Keepalive
	switch {
	case c.state != stateEstablished:
		c.HandleClose(now, fmt.Errorf("no handshake within %v", handshakeTimeout))
		return
	case c.silentProbeCount == 0 || c.core.config.Driver.IsReadPaused(c):
		c.silentProbeCount, c.nextProbeAt = 1, now+keepalive
	case now >= c.nextProbeAt && c.silentProbeCount == maxSilentProbeCount:
		c.HandleClose(now, fmt.Errorf("no answer to a ping within %v", 2*keepalive))
		return
	case now >= c.nextProbeAt:
		c.silentProbeCount++
		c.nextProbeAt = now + keepalive/2
	}
	if now >= c.lastSentAt+keepalive {
		c.core.producer.Trim()
	}
	c.isPingDue, c.lastSentAt, c.lastPingAt = true, now, now
}

// HasOutput reports whether AppendOutput has work.
func (c *Connection) HasOutput() bool {
	core := c.core
	return core.ingress == c && core.producer.HasAttempt() || core.egress == c && len(core.unsentIDs) > 0 ||
		c.isPingDue || len(c.control) > 0 || c.hasUnsentReads()
}

// estimateServerClock returns a value that the server's clock had reached at localTime.
func (c *Connection) estimateServerClock(localTime time.Duration) uint32 {
	return c.serverClockMillis + wire.ConvertToClockMillis(localTime-c.serverClockReadAt)
}

// AppendOutput appends about OutputBatchBytes of frames at most, which the caller writes in order.
// Calling it only when the stream is writable keeps unsent publishes refusable.
func (c *Connection) AppendOutput(now time.Duration, buffer []byte) []byte {
	core, initialSize := c.core, len(buffer)
	core.now = now
	limit := initialSize + OutputBatchBytes
	buffer, c.control = append(buffer, c.control...), nil
	if c.isPingDue {
		buffer = c.appendPing(buffer)
	}
	if core.egress == c {
		buffer = c.appendReads(core.appendSubscribes(buffer, limit), limit)
	}
	if core.ingress == c {
		frame := wire.Publish{SentAtMillis: c.estimateServerClock(now)}
		for len(buffer) < limit && core.producer.TakeAttempt(now, &frame) {
			if age, isExpiring := core.producer.GetExpiryAge(now, &frame); isExpiring {
				frame.Headers = frame.Headers.AddQueuedAt(frame.SentAtMillis + c.pongDelayMillis - wire.ConvertToClockMillis(age))
			}
			buffer = frame.Append(buffer)
		}
	}
	if len(buffer) > initialSize {
		c.lastSentAt = now
	}
	return buffer
}
