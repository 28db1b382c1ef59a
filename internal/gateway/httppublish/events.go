package httppublish

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

// All events have the default type, so that a page that only sets onmessage also gets the gaps.
const (
	eventStreamType = "text/event-stream"
	// tokenParameter (RFC 6750 section 2.3) is for EventSource, which cannot set Authorization.
	tokenParameter = "access_token"
	// retryField makes EventSource reconnect after 500 ms instead of several seconds.
	retryField = "retry: 500\n"
)

func (r *request) parseEventsQuery(query url.Values) *failure {
	r.isEventSource = strings.Contains(r.header.Get("Accept"), eventStreamType)
	if query.Has(tokenParameter) && r.token != "" {
		return newFailure(http.StatusBadRequest, "the request has both Authorization and %s", tokenParameter)
	}
	r.token = cmp.Or(r.token, query.Get(tokenParameter))
	// A reconnect repeats the first URL, so the field has priority.
	switch after := cmp.Or(r.header.Get("Last-Event-ID"), query.Get("after")); after {
	case "":
		// An application that has lost its position must not continue as if it had missed nothing.
		if query.Has("after") {
			return newFailure(http.StatusBadRequest, `after is empty, expected EPOCH:SEQUENCE or "earliest"; `+
				"omit it to start with the next message")
		}
	case "earliest":
		r.events.Start = wire.StartEarliest
	default:
		position, err := wire.ParsePosition(after)
		if err != nil {
			return newFailure(http.StatusBadRequest,
				`Last-Event-ID or after is %.40q, expected EPOCH:SEQUENCE or "earliest"`, after)
		}
		r.events.Start, r.events.After = wire.StartAfter, position
	}
	return r.parseDelivery(query)
}

// eventFormat answers GET /subscribe/TOPIC with Server-Sent Events. Each event has the cursor as its ID, and one JSON
// line as its data, so no payload can add a field. The body ends with the connection.
type eventFormat struct{ *messageStream }

func (c *connection) startEventStream() {
	if c.request.isLatestOnly {
		c.startLatestEvents()
		return
	}
	format := c.newEventStream()
	format.subscribe(format, &c.request.events)
}

func (c *connection) newEventStream() eventFormat {
	// The reconnect must be free to reach another gateway.
	c.isClosing, c.isEventStream = true, true
	// The request is complete, and only the driver's own Conn shares large events between connections.
	c.Conn = c.socket.Conn
	// Only a read shows that the client has left.
	c.ResumeProposals()
	return eventFormat{c.newStream()}
}

// beginResponse sends an ID before any message. Without it, a reconnect would skip the messages in between.
func (e eventFormat) beginResponse(start wire.Position) {
	e.connection.writeStreamHeader(eventStreamType, false)
	e.writeBody(nil, appendNoticeData(appendID([]byte(retryField), start), jsonline.NewSubscribed(e.topic, start)))
	e.connection.FlushDeliveries()
}

func (e eventFormat) writeMessage(position wire.Position, content []byte) {
	e.writeBody(nil, e.connection.server.events.encodeMessage(e.topic, position, content))
	e.connection.CountDelivery(len(content), e.getTopic)
}

// writeGap sends only the ID for a restart, in which no message is missing.
func (e eventFormat) writeGap(reason wire.GapReason, after, next wire.Position) {
	if event := appendID(nil, next); reason == wire.GapRestart {
		e.writeBody(event, []byte{'\n'})
	} else {
		e.writeBody(nil, appendNoticeData(event, jsonline.NewGap(e.topic, reason, after, next, nil)))
	}
}

func (e eventFormat) writeError(detail string) {
	e.writeBody(nil, appendNoticeData(appendID(nil, e.cursor), jsonline.NewError(e.topic, detail)))
}

// handleSilence sends a comment, so that proxies keep the connection, and a client that has vanished stalls.
func (e eventFormat) handleSilence() {
	e.writeBody(nil, []byte(":\n\n"))
	// The comment's acknowledgment is no activity, so the next check sends another one.
	e.acknowledgedBytes = e.writtenBytes
}

// sendReconnect replaces a transient failure, since EventSource stops permanently at any status besides 200.
func (c *connection) sendReconnect(failure *failure) {
	c.isClosing = true
	// A new EventSource has no last ID, so the event repeats the start of the request.
	body := []byte(retryField)
	switch start := &c.request.events; start.Start {
	case wire.StartAfter:
		body = appendID(body, start.After)
	case wire.StartEarliest:
		body = append(body, "id: earliest\n"...)
	default:
	}
	body = appendNoticeData(body, jsonline.NewError(c.request.topic, failure.detail))
	c.writeResponse(http.StatusOK, eventStreamType, body)
}

func appendID(event []byte, position wire.Position) []byte {
	return append(wire.AppendPositionText(append(event, "id: "...), position), '\n')
}

func appendNoticeData(event []byte, notice *jsonline.Notice) []byte {
	return append(notice.Append(append(event, "data: "...)), "\n\n"...)
}

// eventCache has the last encoded message, which a topic's fan-out needs for each of its subscribers.
type eventCache struct {
	topic    string
	position wire.Position
	event    []byte
}

// encodeMessage returns bytes that are valid until its next call.
func (c *eventCache) encodeMessage(topic string, position wire.Position, content []byte) []byte {
	if position != c.position || topic != c.topic {
		c.topic, c.position = topic, position
		event := append(appendID(c.event[:0], position), "data: "...)
		c.event = append(jsonline.AppendContent(event, topic, position, content), "\n\n"...)
	}
	return c.event
}
