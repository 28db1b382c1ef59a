package httppublish

import (
	"math"
	"net/http"
	"net/url"
	"strings"

	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	pathPrefix  = "/publish/"
	maxKeyBytes = 256
	// fieldOverheadBytes estimates the heap cost of a parsed header field besides its text.
	fieldOverheadBytes = 128
)

// forwardedFields lists the fields that become headers of the message. MQTT 5 subscribers get the first
// as the Content Type property.
var forwardedFields = [...]struct{ fieldName, headerName string }{
	{"Content-Type", "$content_type"}, {"Traceparent", "traceparent"}, {"Tracestate", "tracestate"},
}

// preconditionFields are those of RFC 9110 section 13.1, and of WebDAV. A client that sends one takes a 200 as proof
// that its condition held, so none may be ignored.
var preconditionFields = [...]string{
	"If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since", "If-Range", "If",
}

// request is a parsed header.
type request struct {
	method string
	url    *url.URL
	header http.Header
	// bodyBytes is -1 for a chunked body, whose first unvisited line is at nextLineOffset. The chunks before
	// that line hold chunkedPayloadBytes.
	bodyBytes                   int64
	headerBytes, nextLineOffset int
	chunkedPayloadBytes         int
	isInTrailer                 bool
	// isLast means that the client will not use the connection again.
	isLast, expectsContinue bool

	topic, token, idempotencyKey string
	flags                        wire.PublishFlags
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
		method: parsed.Method, url: parsed.URL, header: parsed.Header, bodyBytes: parsed.ContentLength,
		headerBytes: headerBytes, nextLineOffset: headerBytes, isLast: parsed.Close || !isHTTP11,
		expectsContinue: isHTTP11 && strings.EqualFold(parsed.Header.Get("Expect"), "100-continue"),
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
	for _, field := range forwardedFields {
		for _, value := range r.header.Values(field.fieldName) {
			headers = headers.Add(field.headerName, value)
		}
	}
	return headers
}

// parsePublish sets the fields that describe the publish.
func (r *request) parsePublish(maxPayloadBytes int) *failure {
	const retainQuery = "retain=true"
	topic, hasPrefix := strings.CutPrefix(r.url.Path, pathPrefix)
	if !hasPrefix {
		return newFailure(http.StatusNotFound, "path is %.100q, expected %sTOPIC, or %s for a WebSocket",
			r.url.Path, pathPrefix, eventloop.WebSocketPath)
	}
	// The length of a chunked body is still unknown; ingress repeats the check with it.
	mayBeRemoval := r.url.RawQuery == retainQuery && r.bodyBytes <= 0
	if err := wire.ValidatePublishedTopic([]byte(topic), mayBeRemoval); err != nil {
		return newFailure(http.StatusBadRequest, "%v", err)
	}
	r.topic = topic
	if r.method != http.MethodPost && r.method != http.MethodOptions {
		return newFailure(http.StatusMethodNotAllowed, "method is %.20q, expected POST", r.method)
	}
	// An unknown query is refused, since it may be the rest of a topic with an unescaped question mark.
	switch r.url.RawQuery {
	case "", "retain=false":
	case retainQuery:
		r.flags = wire.PublishRetain
	default:
		return newFailure(http.StatusBadRequest, "query is %.100q, expected none, retain=true or retain=false", r.url.RawQuery)
	}
	for _, encoding := range r.header.Values("Content-Encoding") {
		if encoding != "" && !strings.EqualFold(encoding, "identity") {
			return newFailure(http.StatusUnsupportedMediaType,
				"Content-Encoding is %.20q, expected none: subscribers get the body unchanged", encoding)
		}
	}
	for _, name := range preconditionFields {
		// 412 would tell the client that another publish has won.
		if len(r.header.Values(name)) > 0 {
			return newFailure(http.StatusBadRequest, "%s is a condition that this gateway cannot check", name)
		}
	}
	keys := r.header.Values("Idempotency-Key")
	if len(keys) > 1 || len(keys) == 1 && (keys[0] == "" || len(keys[0]) > maxKeyBytes) {
		return newFailure(http.StatusBadRequest, "Idempotency-Key must occur once, with 1 to %d bytes", maxKeyBytes)
	}
	r.idempotencyKey = r.header.Get("Idempotency-Key")
	if scheme, token, _ := strings.Cut(r.header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		r.token = strings.TrimSpace(token)
	}
	if r.bodyBytes > int64(maxPayloadBytes) {
		return newSizeFailure(maxPayloadBytes)
	}
	return nil
}
