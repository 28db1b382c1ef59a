package httppublish

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// outcomeLine is the line that `hivelane pub --json` prints.
type outcomeLine struct {
	Outcome  string `json:"outcome"`
	Topic    string `json:"topic"`
	Position string `json:"position,omitempty"`
	Sequence uint64 `json:"sequence,omitempty"`
	Error    string `json:"error,omitempty"`
	// ExpectedRetained echoes the condition of an acknowledged publish. A gateway of the previous release ignores one.
	ExpectedRetained string `json:"expected_retained,omitempty"`
	// entityTag, unless empty, is the response's ETag.
	entityTag string
	// mayBeDuplicate adds deduplicationHeader to the response.
	mayBeDuplicate bool
}

// deduplicationHeader says that the shard may have lost an earlier request with the same Idempotency-Key.
const deduplicationHeader = "Hivelane-Deduplication"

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
	c.sendResponse(failure.statusCode, &outcomeLine{Outcome: "refused", Topic: c.request.topic, Error: failure.detail})
}

// sendResponse ends the request in progress. line is nil for a CORS preflight request.
func (c *connection) sendResponse(statusCode int, line *outcomeLine) {
	var body bytes.Buffer
	header := c.request.buildResponseHeader(statusCode)
	if line != nil {
		_ = json.NewEncoder(&body).Encode(line) // Strings and integers always encode.
		if line.mayBeDuplicate {
			header.Set(deduplicationHeader, wire.IncompleteDeduplication)
		}
		if line.entityTag != "" {
			header.Set("ETag", line.entityTag)
		}
	}
	c.writeResponse(statusCode, header, body.Bytes())
}

// writeResponse ends the request in progress. It does not retain body.
func (c *connection) writeResponse(statusCode int, header http.Header, body []byte) {
	response := http.Response{
		StatusCode: statusCode, ProtoMajor: 1, ProtoMinor: 1, Header: header,
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)), Close: c.isClosing,
		Request: &http.Request{Method: c.request.method},
	}
	output := bytes.NewBuffer(c.Conn.Buffer(len(body) + len(c.request.allowedOrigin)))
	_ = response.Write(output) // A write to memory cannot fail.
	c.Conn.Commit(output.Bytes(), stream.Normal)
	c.finishResponse(c.request.read != nil && statusCode == http.StatusOK && !c.request.isEventSource)
}

// writeStreamHeader begins a response of unknown length. Unless it is chunked, it must end with the connection.
func (c *connection) writeStreamHeader(contentType string, isChunked bool) {
	header := c.request.buildResponseHeader(http.StatusOK)
	header.Set("Content-Type", contentType)
	// By default, nginx holds a response until its buffer is full.
	header.Set("X-Accel-Buffering", "no")
	if isChunked {
		header.Set("Transfer-Encoding", "chunked")
	}
	if c.isClosing {
		header.Set("Connection", "close")
	}
	output := bytes.NewBuffer(append(c.Conn.Buffer(len(c.request.allowedOrigin)), "HTTP/1.1 200 OK\r\n"...))
	_ = header.Write(output) // A write to memory cannot fail.
	c.Conn.Commit(append(output.Bytes(), lineEnd...), stream.Normal)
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

func (r *request) buildResponseHeader(statusCode int) http.Header {
	header := http.Header{"Content-Type": {"application/json"}, "X-Content-Type-Options": {"nosniff"}}
	header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	if r.allowedOrigin != "" {
		header.Set("Access-Control-Allow-Origin", r.allowedOrigin)
		header.Set("Access-Control-Expose-Headers", "ETag, "+deduplicationHeader+", "+possiblyStaleHeader)
	}
	allowedMethods := "POST, OPTIONS"
	if r.read != nil {
		allowedMethods = "GET, OPTIONS"
		header.Set("Cache-Control", "no-store")
	}
	switch statusCode {
	case http.StatusNoContent:
		header.Set("Access-Control-Allow-Headers",
			"Authorization, Content-Type, Idempotency-Key, If-Match, If-None-Match, Last-Event-ID, Traceparent, Tracestate")
		header.Set("Access-Control-Max-Age", "600")
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	case http.StatusMethodNotAllowed:
		header.Set("Allow", allowedMethods)
	case http.StatusUnsupportedMediaType:
		header.Set("Accept-Encoding", "identity")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	}
	return header
}
