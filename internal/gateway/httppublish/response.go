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

func (c *connection) sendFailure(failure *failure) {
	c.sendResponse(failure.statusCode, &outcomeLine{Outcome: "refused", Topic: c.request.topic, Error: failure.detail})
}

// sendResponse ends the request in progress. line is nil for a CORS preflight request.
func (c *connection) sendResponse(statusCode int, line *outcomeLine) {
	var body bytes.Buffer
	if line != nil {
		_ = json.NewEncoder(&body).Encode(line) // Strings and integers always encode.
	}
	response := http.Response{
		StatusCode: statusCode, ProtoMajor: 1, ProtoMinor: 1, Header: buildHeader(statusCode, c.request.allowedOrigin),
		Body: io.NopCloser(&body), ContentLength: int64(body.Len()), Close: c.isClosing,
		Request: &http.Request{Method: c.request.method},
	}
	if line != nil && line.mayBeDuplicate {
		response.Header.Set(deduplicationHeader, wire.IncompleteDeduplication)
		response.Header.Set("Access-Control-Expose-Headers", deduplicationHeader)
	}
	output := bytes.NewBuffer(c.Conn.Buffer(body.Len() + len(c.request.allowedOrigin)))
	_ = response.Write(output) // A write to memory cannot fail.
	c.Conn.Commit(output.Bytes(), stream.Normal)
	c.endRequest()
	if c.isClosing {
		c.closeConnection()
	} else {
		c.ResumeProposals()
	}
}

func buildHeader(statusCode int, allowedOrigin string) http.Header {
	header := http.Header{"Content-Type": {"application/json"}, "X-Content-Type-Options": {"nosniff"}}
	header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	if allowedOrigin != "" {
		header.Set("Access-Control-Allow-Origin", allowedOrigin)
	}
	switch statusCode {
	case http.StatusNoContent:
		header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Idempotency-Key, Traceparent, Tracestate")
		header.Set("Access-Control-Max-Age", "600")
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	case http.StatusMethodNotAllowed:
		header.Set("Allow", "POST, OPTIONS")
	case http.StatusUnsupportedMediaType:
		header.Set("Accept-Encoding", "identity")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	}
	return header
}
