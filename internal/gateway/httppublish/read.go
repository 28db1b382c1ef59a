package httppublish

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	initialReadRetryDelay = 2 * time.Millisecond
	maxReadRetryDelay     = 200 * time.Millisecond
	retainedPathPrefix    = "/retained/"
)

// readEndpoint describes one kind of GET request.
type readEndpoint struct {
	pathPrefix     string
	parameterNames []string
	// parseQuery gets only parameterNames, each with one value. It is nil if there are none.
	parseQuery func(r *request, query url.Values) *failure
	// checkClient applies the permissions and limits.
	checkClient func(c *gateway.Client, topic []byte) *gateway.Refusal
	start       func(c *connection)
}

var readEndpoints = []*readEndpoint{
	{retainedPathPrefix, nil, nil, (*gateway.Client).CheckRetainedRead, (*connection).startRetainedRead},
	{
		"/messages/", []string{"after", "since", "limit"},
		(*request).parseHistoryQuery, (*gateway.Client).CheckHistoryRead, (*connection).startHistory,
	},
	{
		"/subscribe/", []string{"after", "delivery", tokenParameter},
		(*request).parseEventsQuery, (*gateway.Client).CheckEventStream, (*connection).startEventStream,
	},
}

// parseRead sets the fields of a GET. Its errors quote no part of the query that may be a token.
func (r *request) parseRead(endpoint *readEndpoint, topic string) *failure {
	if err := wire.ValidateTopic([]byte(topic)); err != nil {
		return newFailure(http.StatusBadRequest, "%v", err)
	}
	r.topic, r.read = topic, endpoint
	query, err := url.ParseQuery(r.url.RawQuery)
	switch {
	case !slices.Contains(r.listReadMethods(), r.method):
		return newFailure(http.StatusMethodNotAllowed, "method is %.20q, expected GET", r.method)
	case r.bodyBytes != 0:
		return newFailure(http.StatusBadRequest, "a read has a body, expected none")
	case err != nil:
		return newFailure(http.StatusBadRequest, "the query is malformed: %v", err)
	}
	// An unknown parameter may be the rest of a topic with an unescaped question mark.
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(endpoint.parameterNames, name) || len(query[name]) > 1 {
			return newFailure(http.StatusBadRequest, "parameter %.16q is unknown or repeated: %sTOPIC takes %s",
				name, endpoint.pathPrefix, cmp.Or(strings.Join(endpoint.parameterNames, ", "), "none"))
		}
	}
	switch {
	case endpoint.pathPrefix != retainedPathPrefix && len(r.header["If-Match"]) > 0:
		return newFailure(http.StatusPreconditionFailed, "%sTOPIC has no ETag for If-Match", endpoint.pathPrefix)
	case endpoint.parseQuery == nil:
		return nil
	}
	return endpoint.parseQuery(r, query)
}

func (r *request) listReadMethods() []string {
	if r.read.pathPrefix == retainedPathPrefix {
		return []string{http.MethodGet, http.MethodHead, http.MethodOptions}
	}
	return []string{http.MethodGet, http.MethodOptions}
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
	refusal := c.request.read.checkClient(&c.Client, []byte(c.request.topic))
	if refusal = cmp.Or(refusal, c.checkIsolation()); refusal != nil {
		c.sendFailure(convertRefusal(refusal.Status, refusal.Detail))
	} else {
		c.request.read.start(c)
	}
}

// logRead repeats a read through a shard's log until it has an answer, or publishTimeout has passed.
type logRead struct {
	connection   *connection
	request      *request
	propose      func(sink ingress.Sink)
	handleAnswer func(position wire.Position, value []byte)
	deadline     time.Duration
	failureCount int
}

// readThroughLog answers the request itself if the read fails.
func (c *connection) readThroughLog(propose func(ingress.Sink), handleAnswer func(wire.Position, []byte)) {
	propose(&logRead{
		connection: c, request: c.request, propose: propose, handleAnswer: handleAnswer,
		deadline: c.server.Gateway.Clock.Now + publishTimeout,
	})
}

func (r *logRead) isResolved() bool { return r.connection.request != r.request }

func (r *logRead) repeatAttempt() {
	if !r.isResolved() {
		r.propose(r)
	}
}

// HandleResult implements ingress.Sink.
func (r *logRead) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	switch c := r.connection; {
	case r.isResolved():
	case status.MayReadAgain() && c.server.Gateway.Clock.Now < r.deadline:
		delay := timer.ComputeBackoff(initialReadRetryDelay, maxReadRetryDelay, r.failureCount, rand.Uint64())
		r.failureCount++
		time.AfterFunc(delay, func() { c.server.Post(r.repeatAttempt) })
	case status != wire.StatusAcknowledged:
		c.sendFailure(convertRefusal(status, cmp.Or(string(value), status.String())))
	default:
		r.handleAnswer(position, value)
	}
}

// ResumeProposals implements ingress.Sink. The read waits for its own timer.
func (r *logRead) ResumeProposals() {}
