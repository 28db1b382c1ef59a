package httppublish

import (
	"math"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	pathPrefix        = "/publish/"
	maxKeyBytes       = 256
	contentTypeHeader = "$content_type"
	// fieldOverheadBytes estimates the heap cost of a parsed header field besides its text.
	fieldOverheadBytes = 128
)

// forwardedFields lists the fields that become headers of the message. MQTT 5 subscribers get the first
// as the Content Type property.
var forwardedFields = [...]struct{ fieldName, headerName string }{
	{"Content-Type", contentTypeHeader}, {"Traceparent", "traceparent"}, {"Tracestate", "tracestate"},
}

// request is a parsed header.
type request struct {
	method, host string
	url          *url.URL
	header       http.Header
	// bodyBytes is -1 for a chunked body, whose first unvisited line is at nextLineOffset. The chunks before
	// that line hold chunkedPayloadBytes.
	bodyBytes                   int64
	headerBytes, nextLineOffset int
	chunkedPayloadBytes         int
	isInTrailer                 bool
	// isLast means that the client will not use the connection again.
	isLast, isHTTP11, expectsContinue bool

	topic, token, idempotencyKey string
	flags                        wire.PublishFlags
	expectedRetained             wire.Position
	// expirySeconds is the value of wire.MessageExpiryHeader, or empty.
	expirySeconds string
	// read is nil for a publish. history and events are the queries of two of the endpoints.
	read    *readEndpoint
	history subscription.HistoryQuery
	events  wire.Subscribe
	// isLatestOnly applies to events.
	isLatestOnly bool
	// isEventSource means that the client asks for Server-Sent Events, as a browser does.
	isEventSource bool
	// allowedOrigin is set if a page may read the response.
	allowedOrigin string
}

// parseHeader returns neither result while the header is incomplete. data[:scannedBytes] was incomplete before.
func parseHeader(data []byte, scannedBytes int) (*request, *failure) {
	headerBytes, failure := findHeaderEnd(data, scannedBytes)
	if headerBytes == 0 {
		return nil, failure
	}
	parsed, failure := decodeHeader(data[:headerBytes])
	if failure != nil {
		return nil, failure
	}
	isHTTP11 := parsed.ProtoAtLeast(1, 1)
	return &request{
		method: parsed.Method, host: parsed.Host, url: parsed.URL, header: parsed.Header, bodyBytes: parsed.ContentLength,
		headerBytes: headerBytes, nextLineOffset: headerBytes, isLast: parsed.Close || !isHTTP11, isHTTP11: isHTTP11,
		expectsContinue: isHTTP11 && expectsContinue(parsed),
	}, nil
}

// getLength returns the size of the header and the body, or math.MaxInt64 for a chunked body.
func (r *request) getLength() int64 {
	if r.bodyBytes < 0 || r.bodyBytes > math.MaxInt64-maxHeaderBytes {
		return math.MaxInt64
	}
	return int64(r.headerBytes) + r.bodyBytes
}

func (r *request) estimateMemoryBytes() int { return r.headerBytes + len(r.header)*fieldOverheadBytes }

func (r *request) buildMessageHeaders() (headers wire.Headers) {
	if r.isConditional() {
		headers = headers.AddCondition(r.expectedRetained)
	}
	if r.expirySeconds != "" {
		headers = headers.Add(wire.MessageExpiryHeader, r.expirySeconds)
	}
	for _, field := range forwardedFields {
		for _, value := range r.header[field.fieldName] {
			headers = headers.Add(field.headerName, value)
		}
	}
	return headers
}

// parseOperation sets the fields that describe the publish or the read.
func (r *request) parseOperation(maxPayloadBytes int) *failure {
	scheme, token, _ := strings.Cut(getField(r.header, "Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		r.token = strings.TrimSpace(token)
	}
	for _, endpoint := range readEndpoints {
		if topic, isRead := strings.CutPrefix(r.url.Path, endpoint.pathPrefix); isRead {
			return r.parseRead(endpoint, topic)
		}
	}
	return r.parsePublish(maxPayloadBytes)
}

// parseQuery refuses an unknown parameter, since it may be the rest of a topic with an unescaped question mark.
func (r *request) parseQuery() *failure {
	if r.url.RawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(r.url.RawQuery)
	isValid := err == nil
	for name, values := range query {
		isValid = isValid && len(values) == 1 &&
			(name == "expiry" || (name == "retain" && (values[0] == "true" || values[0] == "false")))
	}
	if !isValid {
		return newFailure(http.StatusBadRequest,
			"query is %.100q, expected only retain=true or retain=false, and expiry=DURATION", r.url.RawQuery)
	}
	if query.Get("retain") == "true" {
		r.flags = wire.PublishRetain
	}
	if query.Has("expiry") {
		lifetime, err := time.ParseDuration(query.Get("expiry"))
		if err != nil {
			return newFailure(http.StatusBadRequest, "expiry is %.100q, expected a duration such as 15s", query.Get("expiry"))
		}
		if r.expirySeconds, err = wire.FormatMessageExpiry(lifetime); err != nil {
			return newFailure(http.StatusBadRequest, "%v", err)
		}
	}
	return nil
}

// parsePublish sets the fields that describe the publish.
func (r *request) parsePublish(maxPayloadBytes int) *failure {
	topic, hasPrefix := strings.CutPrefix(r.url.Path, pathPrefix)
	if !hasPrefix {
		return newFailure(http.StatusNotFound,
			"path is %.100q, expected a topic after /publish/, /retained/, /messages/ or /subscribe/, or %s for a WebSocket",
			r.url.Path, eventloop.WebSocketPath)
	}
	queryFailure := r.parseQuery()
	// The length of a chunked body is still unknown; ingress repeats the check with it.
	mayBeRemoval := r.flags == wire.PublishRetain && r.bodyBytes <= 0
	if err := wire.ValidatePublishedTopic([]byte(topic), mayBeRemoval); err != nil {
		return newFailure(http.StatusBadRequest, "%v", err)
	}
	r.topic = topic
	if r.method != http.MethodPost && r.method != http.MethodOptions {
		return newFailure(http.StatusMethodNotAllowed, "method is %.20q, expected POST", r.method)
	}
	if queryFailure != nil {
		return queryFailure
	}
	for _, encoding := range r.header["Content-Encoding"] {
		if encoding != "" && !strings.EqualFold(encoding, "identity") {
			return newFailure(http.StatusUnsupportedMediaType,
				"Content-Encoding is %.20q, expected none: subscribers get the body unchanged", encoding)
		}
	}
	if failure := r.parseCondition(); failure != nil {
		return failure
	}
	keys := r.header["Idempotency-Key"]
	if len(keys) > 1 || len(keys) == 1 && (keys[0] == "" || len(keys[0]) > maxKeyBytes) {
		return newFailure(http.StatusBadRequest, "Idempotency-Key must occur once, with 1 to %d bytes", maxKeyBytes)
	}
	r.idempotencyKey = getField(r.header, "Idempotency-Key")
	if r.bodyBytes > int64(maxPayloadBytes) {
		return newSizeFailure(maxPayloadBytes)
	}
	return nil
}
