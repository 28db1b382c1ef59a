package httppublish

import (
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

// parseHistoryQuery takes an empty parameter as an absent one, so that a client can always send the last position.
func (r *request) parseHistoryQuery(query url.Values) *failure {
	var err error
	if text := query.Get("after"); text != "" {
		if r.history.After, err = wire.ParsePosition(text); err != nil {
			return newFailure(http.StatusBadRequest, "after is %.100q, expected a position, EPOCH:SEQUENCE", text)
		}
	}
	if text := query.Get("since"); text != "" {
		since, err := subscription.ParseSince(text, time.Now())
		if err != nil {
			return newFailure(http.StatusBadRequest, "since: %v", err)
		}
		r.history.SinceUnixMicro = max(since.UnixMicro(), 0)
	}
	if text := query.Get("limit"); text != "" {
		if r.history.Limit, err = strconv.Atoi(text); err != nil || r.history.Limit < 1 {
			return newFailure(http.StatusBadRequest, "limit is %.100q, expected a number of at least 1", text)
		}
	}
	return nil
}

// historyFormat answers GET /messages/TOPIC with one line per message, and the line "end".
type historyFormat struct {
	*messageStream
	bounds   wire.HistoryBounds
	progress subscription.History
	// requestedAt is the time of the request for bounds.
	requestedAt time.Time
}

func (c *connection) startHistory() {
	command := wire.FindHistoryCommand{Topic: []byte(c.request.topic), SinceUnixMicro: c.request.history.SinceUnixMicro}
	findHistory := func(sink ingress.Sink) { c.server.Gateway.Filters.FindHistory(sink, command, c.AppendPrincipal(nil)) }
	h := &historyFormat{requestedAt: time.Now()}
	c.readThroughLog(findHistory, func(_ wire.Position, encodedBounds []byte) { c.streamHistory(h, encodedBounds) })
}

func (c *connection) streamHistory(h *historyFormat, encodedBounds []byte) {
	query := c.request.history
	if err := h.bounds.Decode(encodedBounds); err != nil {
		c.sendFailure(newFailure(http.StatusServiceUnavailable, "%v", err))
		return
	}
	progress, isAfterExpired, err := subscription.NewHistory(query, h.bounds)
	if err != nil {
		c.sendFailure(newFailure(http.StatusBadRequest, "%v", err))
		return
	}
	h.messageStream, h.progress = c.newStream(), progress
	if !progress.IsComplete() {
		var request wire.Subscribe
		request.Start, request.After = progress.GetStart()
		h.subscribe(h, &request)
		return
	}
	h.writeHeader()
	if isAfterExpired {
		h.writeNotice(jsonline.NewGap(h.topic, wire.GapExpired, query.After, wire.Position{}, nil))
	}
	h.finishIfComplete()
}

func (h *historyFormat) writeHeader() {
	h.connection.writeStreamHeader("application/x-ndjson", h.connection.request.isHTTP11)
}

// writeLine takes over line, which is the scratch space of the server.
func (h *historyFormat) writeLine(line []byte) {
	line = append(line, '\n')
	var chunkSize []byte
	if h.connection.request.isHTTP11 {
		chunkSize = append(strconv.AppendInt(make([]byte, 0, 16), int64(len(line)), 16), lineEnd...)
		line = append(line, lineEnd...)
	}
	h.connection.server.line = line[:0]
	h.writeBody(chunkSize, line)
}

func (h *historyFormat) writeNotice(notice *jsonline.Notice) {
	h.writeLine(notice.Append(h.connection.server.line))
}

func (h *historyFormat) finishIfComplete() {
	if !h.progress.IsComplete() {
		return
	}
	h.writeNotice(jsonline.NewEnd(h.topic, h.progress.GetCursor(), h.bounds.Head, h.progress.GetWindowStart()))
	c := h.connection
	if c.request.isHTTP11 {
		h.writeBody(nil, []byte("0\r\n\r\n"))
	}
	c.FlushDeliveries()
	c.finishResponse(true)
}

func (h *historyFormat) beginResponse(start wire.Position) {
	h.writeHeader()
	if reason := h.progress.Confirm(start, time.Since(h.requestedAt)); reason != wire.GapNone {
		h.writeNotice(jsonline.NewGap(h.topic, reason, wire.Position{}, start, nil))
	}
	h.finishIfComplete()
}

func (h *historyFormat) writeMessage(position wire.Position, content []byte) {
	if h.progress.AdvanceToMessage(position, wire.ReadTimestamp(content)) {
		h.writeLine(jsonline.AppendContent(h.connection.server.line, h.topic, position, content))
		h.connection.CountDelivery(len(content), h.getTopic)
	}
	h.finishIfComplete()
}

func (h *historyFormat) writeGap(reason wire.GapReason, after, next wire.Position) {
	if reason != wire.GapRestart {
		h.writeNotice(jsonline.NewGap(h.topic, reason, after, next, nil))
	}
	h.progress.MoveCursor(next)
	h.finishIfComplete()
}

func (h *historyFormat) writeError(detail string) { h.writeNotice(jsonline.NewError(h.topic, detail)) }

func (h *historyFormat) handleSilence() { h.fail(newUnavailableFailure()) }
