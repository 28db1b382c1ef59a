package httppublish

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/latest"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// streamCheckInterval is also the timeout of a subscription's confirmation.
	streamCheckInterval = publishTimeout
	// maxStalledCheckCount ends a stream whose client has accepted no byte for that many checks, about idleTimeout.
	maxStalledCheckCount = 8
)

// streamFormat turns the events of a subscription into the body of a response: a history, or Server-Sent Events.
type streamFormat interface {
	// beginResponse writes the header. start precedes the first message.
	beginResponse(start wire.Position)
	writeMessage(position wire.Position, content []byte)
	writeGap(reason wire.GapReason, after, next wire.Position)
	// writeError writes the last line of a response that has begun.
	writeError(detail string)
	// handleSilence is called when the client has everything, and the subscription has had no event since the last check.
	handleSilence()
}

// messageStream is a response that one subscription produces. It holds no message: while the send queue is full,
// egress keeps only the cursor.
//
// It is unconfirmed until egress confirms the subscription. Until then nothing is written, so a failure still gets its
// status code. It has ended once connection.stream is not this one, and then ignores all calls.
type messageStream struct {
	subscriber egress.Subscriber
	// latestReader, unless it is nil, replaces subscriber.
	latestReader *latest.TopicReader
	connection   *connection
	format       streamFormat
	topic        string
	// cursor is zero while the stream is unconfirmed.
	cursor wire.Position

	timer *time.Timer
	// writtenBytes counts the body. checkedCursor and acknowledgedBytes are those of the last check.
	writtenBytes, acknowledgedBytes int
	checkedCursor                   wire.Position
	stalledCheckCount               int
}

// newStream makes s the response to the request in progress.
func (c *connection) newStream() (s *messageStream) {
	// A stream can last for days, so it keeps no part of the header, which may have a token.
	r := c.request
	r.topic, r.method, r.allowedOrigin = strings.Clone(r.topic), http.MethodGet, strings.Clone(r.allowedOrigin)
	r.url, r.header, r.host, r.token, r.headerBytes = nil, nil, "", "", 0
	c.stream = &messageStream{connection: c, topic: r.topic}
	c.stream.subscriber.Sink = c.stream
	return c.stream
}

// admit starts the timeout of the confirmation, or answers the request if the gateway is full.
func (s *messageStream) admit(format streamFormat) (isAdmitted bool) {
	c := s.connection
	s.format = format
	if refusal := c.CheckUsage(gateway.Usage{}); refusal != nil {
		c.sendFailure(convertRefusal(refusal.Status, refusal.Detail))
		return false
	}
	s.timer = time.AfterFunc(streamCheckInterval, func() { c.server.Post(s.checkProgress) })
	return true
}

// subscribe may end the stream before it returns.
func (s *messageStream) subscribe(format streamFormat, request *wire.Subscribe) {
	if request.Topic = []byte(s.topic); !s.admit(format) {
		return
	}
	if err := s.connection.server.Gateway.Egress.Subscribe(&s.subscriber, request); err != nil {
		s.fail(newFailure(http.StatusBadRequest, "%v", err))
	}
}

// resume continues once the send queue is empty.
func (s *messageStream) resume() {
	if s.latestReader != nil {
		s.latestReader.Resume()
	} else {
		s.connection.server.Gateway.Egress.ResumeSubscriber(&s.subscriber)
	}
}

func (s *messageStream) unsubscribe() {
	if s.latestReader != nil {
		s.latestReader.Close()
	} else {
		s.connection.server.Gateway.Egress.RemoveSubscriber(&s.subscriber)
	}
}

func (s *messageStream) hasEnded() bool { return s.connection.stream != s }

// endStream leaves the removal to a later task, since a call of egress.Sink may be running.
func (c *connection) endStream() {
	s := c.stream
	if c.stream = nil; s != nil && s.timer != nil {
		s.timer.Stop()
		c.server.Post(s.unsubscribe)
	}
}

// fail ends the response early. One that has begun is then incomplete, so its connection closes.
func (s *messageStream) fail(failure *failure) {
	c := s.connection
	if s.cursor.IsZero() {
		c.sendFailure(failure)
		return
	}
	s.format.writeError(failure.detail)
	c.endRequest()
	c.closeConnection()
}

// checkProgress replaces the idle timeout, since the client of a stream sends nothing.
func (s *messageStream) checkProgress() {
	if s.hasEnded() {
		return
	}
	c := s.connection
	c.NoteData(1)
	s.timer.Reset(streamCheckInterval)
	unacknowledgedBytes := c.Conn.CountUnacknowledgedBytes()
	acknowledgedBytes := s.writtenBytes - unacknowledgedBytes
	hasClientProgressed, hasCursorMoved := acknowledgedBytes > s.acknowledgedBytes, s.cursor != s.checkedCursor
	s.acknowledgedBytes, s.checkedCursor = acknowledgedBytes, s.cursor
	if s.stalledCheckCount++; hasClientProgressed || unacknowledgedBytes == 0 {
		s.stalledCheckCount = 0
	}
	switch {
	case s.cursor.IsZero():
		s.fail(newUnavailableFailure())
	case s.stalledCheckCount == maxStalledCheckCount:
		timeout := maxStalledCheckCount * streamCheckInterval
		c.Disconnect(wire.StatusTooOld, fmt.Sprintf("the client has read nothing for %s", timeout))
	case unacknowledgedBytes == 0 && !hasClientProgressed && !hasCursorMoved:
		s.format.handleSilence()
	}
}

func newUnavailableFailure() *failure {
	return newFailure(http.StatusServiceUnavailable, "the topic's shard has not answered for %s", streamCheckInterval)
}

// writeBody queues a part of the body, which it does not retain.
func (s *messageStream) writeBody(prefix, text []byte) {
	c := s.connection
	s.writtenBytes += len(prefix) + len(text)
	c.FinishDelivery(append(c.BeginDelivery(len(prefix), len(text)), prefix...), text)
}

func (s *messageStream) getTopic() string { return s.topic }

// ConfirmSubscription implements egress.Sink.
func (s *messageStream) ConfirmSubscription(subscription *egress.Subscription) {
	s.confirm(subscription.GetCursor())
}

func (s *messageStream) confirm(cursor wire.Position) {
	if !s.hasEnded() {
		s.cursor = cursor
		s.format.beginResponse(s.cursor)
	}
}

// DeliverMessage implements egress.Sink.
func (s *messageStream) DeliverMessage(_ *egress.Subscription, sequence uint64, content []byte) bool {
	if s.hasEnded() || !s.connection.CanDeliver(1) {
		return false
	}
	s.cursor.Sequence = sequence
	s.format.writeMessage(s.cursor, content)
	return true
}

// ReportGap implements egress.Sink.
func (s *messageStream) ReportGap(subscription *egress.Subscription, reason wire.GapReason) {
	s.reportGap(reason, subscription.GetCursor())
}

func (s *messageStream) reportGap(reason wire.GapReason, next wire.Position) {
	if after := s.cursor; !s.hasEnded() {
		s.cursor = next
		s.format.writeGap(reason, after, s.cursor)
	}
}

// FailSubscription implements egress.Sink.
func (s *messageStream) FailSubscription(_ *egress.Subscription, status wire.Status, detail string) {
	if !s.hasEnded() {
		s.connection.NoteBrokerAnswer(status)
		s.fail(convertRefusal(status, detail))
	}
}

// AppendPrincipal implements egress.Sink.
func (s *messageStream) AppendPrincipal(buffer []byte) []byte {
	return s.connection.AppendPrincipal(buffer)
}

// GetSubscriber implements gateway.SubscriptionSource.
func (c *connection) GetSubscriber() *egress.Subscriber {
	if c.stream == nil {
		return new(egress.Subscriber)
	}
	return &c.stream.subscriber
}

// AppendBacklogs implements gateway.SubscriptionSource. Nothing waits beyond egress.
func (c *connection) AppendBacklogs(list []gateway.SubscriptionInfo) []gateway.SubscriptionInfo {
	if c.stream != nil && c.stream.latestReader != nil {
		return append(list, gateway.SubscriptionInfo{Filter: c.stream.topic})
	}
	return list
}
