package httppublish

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

const (
	jsonType = "application/json"
	// deduplicationHeader says that the shard may have lost an earlier request with the same Idempotency-Key.
	deduplicationHeader = "Hivelane-Deduplication"
	// usualHeaderBytes is a hint for the size of the buffer.
	usualHeaderBytes = 256
)

// failure is the reason for which a request had no effect.
type failure struct {
	statusCode int
	detail     string
}

func newFailure(statusCode int, format string, arguments ...any) *failure {
	return &failure{statusCode, fmt.Sprintf(format, arguments...)}
}

var refusalStatusCodes = map[wire.Status]int{
	wire.StatusInvalid: http.StatusBadRequest, wire.StatusForbidden: http.StatusForbidden, wire.StatusRateLimit: http.StatusTooManyRequests,
	wire.StatusTopicQuota: http.StatusTooManyRequests, wire.StatusSubjectQuota: http.StatusTooManyRequests,
}

func convertRefusal(status wire.Status, detail string) *failure {
	return &failure{cmp.Or(refusalStatusCodes[status], http.StatusServiceUnavailable), detail}
}

func (f *failure) isTransient() bool {
	return f.statusCode == http.StatusTooManyRequests || f.statusCode == http.StatusServiceUnavailable
}

func (c *connection) sendFailure(failure *failure) {
	if c.request.isEventSource && failure.isTransient() {
		c.sendReconnect(failure)
		return
	}
	line := &jsonline.Failure{Outcome: "refused", Topic: c.request.topic, Error: failure.detail}
	c.sendResponse(failure.statusCode, line)
}

// sendResponse ends the request in progress with a line that is no acknowledgment.
func (c *connection) sendResponse(statusCode int, line *jsonline.Failure, fields ...field) {
	c.writeResponse(statusCode, jsonType, append(line.Append(nil), '\n'), fields...)
}

// writeResponse ends the request in progress. It does not retain body.
func (c *connection) writeResponse(statusCode int, contentType string, body []byte, fields ...field) {
	r := c.request
	output := c.appendHeader(c.Conn.Buffer(usualHeaderBytes+len(body)), statusCode, contentType, fields...)
	if statusCode != http.StatusNoContent && statusCode != http.StatusNotModified {
		output = append(strconv.AppendInt(append(output, "Content-Length: "...), int64(len(body)), 10), lineEnd...)
	}
	if output = append(output, lineEnd...); r.method != http.MethodHead {
		output = append(output, body...)
	}
	c.Conn.Commit(output, stream.Normal)
	c.finishResponse(r.read != nil && statusCode == http.StatusOK && !r.isEventSource)
}

// writeStreamHeader begins a response of unknown length. Unless it is chunked, it must end with the connection.
func (c *connection) writeStreamHeader(contentType string, isChunked bool) {
	// By default, nginx holds a response until its buffer is full.
	output := c.appendHeader(c.Conn.Buffer(usualHeaderBytes), http.StatusOK, contentType, field{"X-Accel-Buffering", "no"})
	if isChunked {
		output = appendFields(output, field{"Transfer-Encoding", "chunked"})
	}
	c.Conn.Commit(append(output, lineEnd...), stream.Normal)
}

// finishResponse ends the request in progress. A close discards what the kernel does not accept at once, so it waits
// after a response that mayBeLarge.
func (c *connection) finishResponse(mayBeLarge bool) {
	c.endRequest()
	switch {
	case !c.isClosing:
		c.ResumeProposals()
	case mayBeLarge && c.Conn.CountQueuedBytes() > 0:
		c.Conn.NotifyWhenDrained()
		c.flushTimer = time.AfterFunc(idleTimeout, func() { c.server.Post(c.closeConnection) })
	default:
		c.closeConnection()
	}
}

// appendHeader appends the status line and the fields, except for those that frame the body.
func (c *connection) appendHeader(output []byte, statusCode int, contentType string, fields ...field) []byte {
	r := c.request
	output = append(strconv.AppendInt(append(output, "HTTP/1.1 "...), int64(statusCode), 10), ' ')
	output = append(append(output, http.StatusText(statusCode)...), lineEnd...)
	output = appendFields(output,
		field{"Content-Type", contentType}, field{"X-Content-Type-Options", "nosniff"}, field{"Date", c.server.formatDate()})
	if c.isClosing {
		output = appendFields(output, field{"Connection", "close"})
	}
	if r.allowedOrigin != "" {
		output = appendFields(output, field{"Access-Control-Allow-Origin", r.allowedOrigin},
			field{"Access-Control-Expose-Headers", "ETag, " + deduplicationHeader + ", " + possiblyStaleHeader})
	}
	if r.read != nil {
		output = appendFields(output, field{"Cache-Control", "no-store"})
	}
	switch statusCode {
	case http.StatusNoContent:
		output = appendFields(output, field{"Access-Control-Max-Age", "600"}, field{
			"Access-Control-Allow-Headers",
			"Authorization, Content-Type, Idempotency-Key, If-Match, If-None-Match, Last-Event-ID, Traceparent, Tracestate",
		})
	case http.StatusUnauthorized:
		output = appendFields(output, field{"WWW-Authenticate", "Bearer"})
	case http.StatusMethodNotAllowed:
		allowedMethods := "POST, OPTIONS"
		if r.read != nil {
			allowedMethods = strings.Join(r.listReadMethods(), ", ")
		}
		output = appendFields(output, field{"Allow", allowedMethods})
	case http.StatusUnsupportedMediaType:
		output = appendFields(output, field{"Accept-Encoding", "identity"})
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		output = appendFields(output, field{"Retry-After", "1"})
	}
	return appendFields(output, fields...)
}

// field belongs to a response. One with an empty value is omitted.
type field struct{ name, value string }

func appendFields(output []byte, fields ...field) []byte {
	for _, f := range fields {
		// Two values come from clients. Their parsers pass no line break, and this check keeps it so.
		if f.value != "" && httpguts.ValidHeaderFieldValue(f.value) {
			output = append(append(append(append(output, f.name...), ": "...), f.value...), lineEnd...)
		}
	}
	return output
}

// formatDate formats each second once.
func (s *Server) formatDate() string {
	if now := time.UnixMicro(s.Gateway.Clock.UnixMicro); now.Unix() != s.dateUnixSeconds {
		s.dateUnixSeconds, s.date = now.Unix(), now.UTC().Format(http.TimeFormat)
	}
	return s.date
}
