package httppublish

import (
	"cmp"
	"math/rand/v2"
	"mime"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	retainedPathPrefix = "/retained/"
	// possiblyStaleHeader reports wire.Content.IsPossiblyStale.
	possiblyStaleHeader = "Hivelane-Possibly-Stale"

	initialReadRetryDelay = 2 * time.Millisecond
	maxReadRetryDelay     = 200 * time.Millisecond
)

// parseRead sets the fields of a GET /retained/TOPIC.
func (r *request) parseRead(topic string) *failure {
	if err := wire.ValidateTopic([]byte(topic)); err != nil {
		return newFailure(http.StatusBadRequest, "%v", err)
	}
	r.topic, r.isRead = topic, true
	switch {
	case r.method != http.MethodGet && r.method != http.MethodOptions:
		return newFailure(http.StatusMethodNotAllowed, "method is %.20q, expected GET", r.method)
	case r.url.RawQuery != "" || r.bodyBytes != 0:
		return newFailure(http.StatusBadRequest, "a read has a query or a body, expected neither")
	}
	return r.parseCondition()
}

// retainedRead repeats the read of one request until it has an answer, or publishTimeout has passed.
type retainedRead struct {
	connection   *connection
	request      *request
	deadline     time.Duration
	failureCount int
}

// mayBeRebound reports whether a page could have sent the read by DNS rebinding, with which a browser sends no Origin
// in a GET. Such a page has no token, and its host is a name with a dot.
func (c *connection) mayBeRebound() bool {
	r := c.request
	name := (&url.URL{Host: r.host}).Hostname()
	isListed := r.allowedOrigin != "" || eventloop.IsOriginListed(c.server.AllowedOrigins, "http://"+r.host)
	return c.GetIdentity() == nil && strings.Contains(name, ".") && net.ParseIP(name) == nil && !isListed
}

func (c *connection) startRead() {
	if c.mayBeRebound() {
		c.sendFailure(newFailure(http.StatusForbidden,
			"the cluster has no credentials, so origin %.100q must be in --websocket-origin", "http://"+c.request.host))
		return
	}
	if refusal := c.CheckRetainedRead([]byte(c.request.topic)); refusal != nil {
		c.sendFailure(convertRefusal(refusal.Status, refusal.Detail))
		return
	}
	read := &retainedRead{connection: c, request: c.request, deadline: c.server.Gateway.Clock.Now + publishTimeout}
	read.sendAttempt()
}

func (r *retainedRead) isResolved() bool { return r.connection.request != r.request }

func (r *retainedRead) sendAttempt() {
	if !r.isResolved() {
		r.connection.server.Gateway.Filters.ReadRetained(r, []byte(r.request.topic))
	}
}

// HandleResult implements ingress.Sink.
func (r *retainedRead) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	switch c := r.connection; {
	case r.isResolved():
	case status.MayReadAgain() && c.server.Gateway.Clock.Now < r.deadline:
		delay := timer.ComputeBackoff(initialReadRetryDelay, maxReadRetryDelay, r.failureCount, rand.Uint64())
		r.failureCount++
		time.AfterFunc(delay, func() { c.server.Post(r.sendAttempt) })
	case status != wire.StatusAcknowledged:
		c.sendFailure(convertRefusal(status, cmp.Or(string(value), status.String())))
	case position.IsZero():
		c.sendResponse(http.StatusNotFound, &outcomeLine{
			Outcome: "not_found", Topic: r.request.topic, Error: "the topic has no retained message",
		})
	default:
		c.sendRetained(position, value)
	}
}

// ResumeProposals implements ingress.Sink. The read waits for its own timer.
func (r *retainedRead) ResumeProposals() {}

func (c *connection) sendRetained(position wire.Position, encodedContent []byte) {
	var content wire.Content
	_ = content.Decode(encodedContent) // A shard retains only valid content.
	header := c.request.buildResponseHeader(http.StatusOK)
	header.Set("Content-Type", selectContentType(content.Headers))
	header.Set("ETag", formatEntityTag(position))
	// The publisher chooses the payload and its type, so a browser must not run it as a page of this origin.
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'")
	if content.IsPossiblyStale {
		header.Set(possiblyStaleHeader, "true")
	}
	c.writeResponse(http.StatusOK, header, content.Payload)
}

// selectContentType ignores a header that is no valid media type, since a publisher can store any bytes.
func selectContentType(headers wire.Headers) (contentType string) {
	for name, value := range headers.All() {
		if string(name) == contentTypeHeader {
			if mediaType, parameters, err := mime.ParseMediaType(string(value)); err == nil {
				contentType = mime.FormatMediaType(mediaType, parameters)
			}
			break
		}
	}
	return cmp.Or(contentType, "application/octet-stream")
}
