package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/egress"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxHelloBytes keeps a connection that has not authenticated from holding a large buffer.
	maxHelloBytes = 32 << 10
	// A client is closed after missedKeepaliveCount keepalive intervals of silence, but no sooner than
	// minIdleTimeout: a fast keepalive is for the client to detect a dead gateway.
	missedKeepaliveCount = 3
	minIdleTimeout       = 10 * time.Second
	maxKeepalive         = time.Hour
	// requestsPerTurn bounds one read's subscribes and other slow requests to about 200 µs.
	requestsPerTurn = 256
)

// session is one connection of the native protocol.
type session struct {
	subscriber egress.Subscriber
	Client
	producer      uint64
	hasSubscribed bool
	lastPongAt    time.Duration
	filters       *sessionFilters
}

// HandleData implements stream.Handler.
func (s *session) HandleData(data []byte) (consumedBytes int) {
	s.NoteData(s.subscriber.CountSubscriptions())
	for requestCount := 0; s.CanRead() && consumedBytes < len(data); {
		frameType, body, frameBytes, err := s.splitFrame(data[consumedBytes:])
		switch {
		case err != nil:
		case frameBytes == 0:
			// The client's ping may be queued behind a large frame on a slow network.
			if s.isActive && s.gateway.Clock.Now-s.lastPongAt >= min(s.heartbeatInterval, maxHeartbeatInterval) {
				s.SendHeartbeat()
			}
			return consumedBytes
		case frameType == wire.TypePublish:
			err = s.handlePublish(body)
		case requestCount == requestsPerTurn:
			s.Yield()
			return consumedBytes
		case s.isOpeningRequest(frameType) && !s.AdmitRequest():
			return consumedBytes
		default:
			requestCount++
			err = s.handleRequest(frameType, body)
		}
		if err != nil {
			s.Disconnect(wire.StatusInvalid, err.Error())
		}
		if s.pauseReasons&pausedForIngress == 0 {
			consumedBytes += frameBytes
		}
	}
	if s.isClosed {
		return len(data)
	}
	return consumedBytes
}

// isOpeningRequest reports whether a frame is one that every reconnecting client sends. Later requests
// never wait, so that a storm does not stop a connected service.
func (s *session) isOpeningRequest(frameType wire.Type) bool {
	return frameType == wire.TypeHello || frameType == wire.TypeSubscribe && !s.hasSubscribed
}

func (s *session) splitFrame(data []byte) (frameType wire.Type, body []byte, frameBytes int, err error) {
	if s.isActive {
		return wire.SplitFrame(data, s.gateway.config.GetMaxRequestBytes())
	}
	if wire.Type(data[0]) != wire.TypeHello {
		return 0, nil, 0, fmt.Errorf("the connection starts with %.16q, expected a hello frame of the Hivelane protocol", data)
	}
	return wire.SplitFrame(data, maxHelloBytes)
}

// handleRequest handles every frame but a publish. After PauseProposals, the frame is offered again.
func (s *session) handleRequest(frameType wire.Type, body []byte) error {
	switch frameType {
	case wire.TypeHello:
		return s.handleHello(body)
	case wire.TypePing:
		// Queued bytes show the client as much as a pong, and one that never reads gets no more of them.
		if s.Conn.QueuedBytes() < minDeliveryQueueBytes {
			s.SendHeartbeat()
		}
		return nil
	case wire.TypeSubscribe:
		return s.handleSubscribe(body)
	case wire.TypeUnsubscribe:
		return s.handleUnsubscribe(body)
	case wire.TypeSubscribeFilter:
		return s.handleSubscribeFilter(body)
	case wire.TypeSaveCheckpoint:
		return s.handleSaveCheckpoint(body)
	case wire.TypeRefreshToken:
		return s.handleRefreshToken(body)
	}
	return fmt.Errorf("frame type %d is not a request of protocol version %d", frameType, wire.ClientProtocolVersion)
}

func (s *session) handleHello(body []byte) error {
	var hello wire.Hello
	if err := hello.Decode(body); err != nil {
		return err
	}
	keepalive := time.Duration(hello.KeepaliveMillis) * time.Millisecond
	switch {
	case s.isActive:
		return fmt.Errorf("frame type %d, a hello, is only allowed first", wire.TypeHello)
	case hello.Version != wire.ClientProtocolVersion:
		return fmt.Errorf("protocol version is %d, expected %d", hello.Version, wire.ClientProtocolVersion)
	case keepalive == 0 || keepalive > maxKeepalive:
		return fmt.Errorf("keepalive is %s, expected 1ms to %s", keepalive, maxKeepalive)
	}
	if s.gateway.shouldRejectConnection(hello.Producer) {
		s.rejectConnection()
		return nil
	}
	s.Authenticate(hello.Token, func(err error) {
		s.disconnectIfRejected(err)
		if err == nil && s.Activate(hello.Name, max(missedKeepaliveCount*keepalive, minIdleTimeout), keepalive/2) {
			s.producer = s.BindProducer(hello.Producer)
			s.sendWelcome()
		}
	})
	return nil
}

func (s *session) sendWelcome() {
	g := s.gateway
	s.lastPongAt = g.Clock.Now
	welcome := wire.Welcome{
		ClockMillis: s.getClockMillis(), Roles: g.Self.Roles,
		ClusterID: g.Cluster.ID, ShardCount: uint32(g.Cluster.ShardCount), NodeName: g.Self.Name,
	}
	s.Conn.Commit(welcome.Append(s.Conn.Buffer(len(welcome.NodeName))), stream.Normal)
}

func (s *session) handleRefreshToken(body []byte) error {
	var refresh wire.RefreshToken
	if err := refresh.Decode(body); err != nil {
		return err
	}
	s.verifyToken(refresh.Token, func(err error) {
		// A refresh has no answer, so the connection can continue until its current token expires. The
		// client then connects again with the new one.
		if errors.Is(err, auth.ErrKeysUnavailable) {
			return
		}
		s.disconnectIfRejected(err)
		if err == nil {
			s.endForbiddenSubscriptions()
		}
	})
	return nil
}

func (s *session) disconnectIfRejected(tokenErr error) {
	if tokenErr != nil {
		s.Disconnect(wire.StatusForbidden, tokenErr.Error())
	}
}

func (s *session) getClockMillis() uint32 { return wire.ConvertToClockMillis(s.gateway.Clock.Now) }

// HandleDrain implements stream.Handler.
func (s *session) HandleDrain() {
	s.NoteDrain()
	s.filters.resume()
	if s.gateway.Egress != nil {
		s.gateway.Egress.ResumeSubscriber(&s.subscriber)
	}
}

// HandleClose implements stream.Handler.
func (s *session) HandleClose(error) {
	s.Release()
	s.filters.unsubscribeAll()
	if s.gateway.Egress != nil {
		s.gateway.Egress.RemoveSubscriber(&s.subscriber)
	}
}

// SendFailure implements Protocol.
func (s *session) SendFailure(status wire.Status, detail string) {
	failure := wire.Failure{Status: status, Detail: detail}
	s.Conn.Commit(failure.Append(s.Conn.Buffer(len(detail))), stream.Normal)
}

// SendGoAway implements Protocol.
func (s *session) SendGoAway() {
	s.Conn.Commit(wire.AppendEmptyFrame(s.Conn.Buffer(0), wire.TypeGoAway), stream.Normal)
}

// SendHeartbeat implements Protocol.
func (s *session) SendHeartbeat() {
	s.lastPongAt = s.gateway.Clock.Now
	pong := wire.Pong{ClockMillis: s.getClockMillis()}
	s.Conn.Commit(pong.Append(s.Conn.Buffer(0)), stream.Deferred)
}
