package httppublish

import (
	"cmp"
	"net/http"
	"net/url"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/latest"
	"github.com/hivelane/hivelane/internal/wire"
)

// parseDelivery follows the parsing of the start.
func (r *request) parseDelivery(query url.Values) *failure {
	if !query.Has("delivery") {
		return nil
	}
	var err error
	if r.isLatestOnly, err = wire.ParseDelivery(query.Get("delivery")); err != nil {
		return newFailure(http.StatusBadRequest, "delivery %v", err)
	}
	if r.isLatestOnly && r.events.Start == wire.StartEarliest {
		return newFailure(http.StatusBadRequest, "delivery=latest starts with the newest message, and not after=earliest")
	}
	return nil
}

// latestEvents is the latest.TopicSink of GET /subscribe/TOPIC?delivery=latest.
type latestEvents struct {
	eventFormat
	transit latest.Transit
}

func (c *connection) startLatestEvents() {
	g := c.server.Gateway
	request := latest.TopicRequest{Topic: []byte(c.request.topic), After: c.request.events.After}
	readHead := func(sink ingress.Sink) { g.Filters.ReadTopicHead(sink, request.Topic, c.AppendPrincipal(nil)) }
	c.readThroughLog(readHead, func(head wire.Position, _ []byte) {
		e := &latestEvents{eventFormat: c.newEventStream()}
		if request.Head = head; e.admit(e.eventFormat) {
			e.latestReader = latest.NewTopicReader(g.Egress, g.Filters, e, &request)
			e.latestReader.Start()
		}
	})
}

// CanSend implements latest.Sink.
func (e *latestEvents) CanSend() bool { return !e.hasEnded() && e.connection.CanDeliver(1) }

// Send implements latest.Sink.
func (e *latestEvents) Send(message latest.Message, receipt latest.Receipt) {
	c := e.connection
	e.cursor = message.Position
	e.writeMessage(message.Position, message.Content)
	c.CountSkippedMessages(message.SkippedCount)
	e.scheduleTransitPoll(e.transit.Add(c.server.Gateway.Clock.Now, c.Conn, uint64(e.writtenBytes), receipt))
}

func (e *latestEvents) scheduleTransitPoll(delay time.Duration) {
	if delay > 0 {
		time.AfterFunc(delay, func() { e.connection.server.Post(e.pollTransit) })
	}
}

func (e *latestEvents) pollTransit() {
	if c := e.connection; !e.hasEnded() {
		e.scheduleTransitPoll(e.transit.Poll(c.server.Gateway.Clock.Now, c.Conn, uint64(e.writtenBytes)))
		e.latestReader.Resume()
	}
}

// HandleStart implements latest.TopicSink.
func (e *latestEvents) HandleStart(cursor wire.Position) { e.confirm(cursor) }

// HandleGap implements latest.TopicSink.
func (e *latestEvents) HandleGap(cursor wire.Position, notice wire.GapReason) {
	e.reportGap(cmp.Or(notice, wire.GapRestart), cursor) // wire.GapRestart only sets the ID.
}

// HandleFailure implements latest.TopicSink.
func (e *latestEvents) HandleFailure(status wire.Status, detail string) {
	e.FailSubscription(nil, status, detail)
}
