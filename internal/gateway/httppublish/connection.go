// Package httppublish serves POST /publish/TOPIC and the reads of readEndpoints. Each connection is a gateway.Client,
// so that tokens, bans, limits and fair shares apply as in the other protocols.
//
// It runs on the event loop, without a goroutine per connection. A request stays in the driver's buffer, which
// the gateway's memory limit covers, until it is complete and admitted. A connection has one request in progress.
package httppublish

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// idleTimeout exceeds the 60 s of common load balancers, so that they close an idle connection first.
const idleTimeout = 75 * time.Second

// Server holds what the connections of one node share.
type Server struct {
	Gateway *gateway.Gateway
	// Post runs a task on the event loop. It is called from other goroutines.
	Post func(task func())
	// AllowedOrigins lists the web pages that may send requests, or has "*".
	AllowedOrigins []string

	// line is the scratch space of a body, and empty between calls.
	line   []byte
	events eventCache
	// date is the field Date of dateUnixSeconds.
	date            string
	dateUnixSeconds int64
}

type connection struct {
	gateway.Client
	server *Server
	socket lingeringConn
	// tokenDigest identifies the token with which the connection is active, in constant memory.
	tokenDigest [sha256.Size]byte
	// requestStartedAt is the time at which the first byte of the latest request was read.
	acceptedAt, requestStartedAt time.Duration
	// acceptDelay is how long the connection had waited in the accept queue, which can outlive a host's nodes.
	acceptDelay time.Duration
	// producer and lastCounter name the publishes without an idempotency key.
	producer, lastCounter uint64
	// scannedBytes is the length of the input that is known to contain no end of a header.
	scannedBytes int
	// request is nil until its header is complete. publish is set from its admission to its outcome.
	request *request
	publish *publish
	// publishTimer serves all publishes of the connection, and is nil before the first.
	publishTimer *time.Timer
	// stream is set while a subscription produces the response.
	stream *messageStream
	// isClosing means that the connection ends after the next response.
	isClosing bool
	// isEventStream means that the connection serves no further request, and discards its input.
	isEventStream bool
	// flushTimer is set while the close waits for the send queue.
	flushTimer *time.Timer
}

// Accept is the stream.Acceptor for HTTP connections.
func (s *Server) Accept(conn stream.Conn) stream.Handler {
	c := &connection{server: s, producer: rand.Uint64(), acceptedAt: s.Gateway.Clock.Now, acceptDelay: stream.GetRequestAge(conn)}
	c.socket = lingeringConn{Conn: conn, post: s.Post}
	s.Gateway.Register(&c.Client, &c.socket, c)
	return c
}

// HandleData implements stream.Handler.
func (c *connection) HandleData(data []byte) (consumedBytes int) {
	if c.socket.isLingering() {
		return c.socket.discardInput(data)
	}
	if c.isEventStream {
		return len(data)
	}
	c.NoteData(0)
	if !c.CanRead() {
		return 0
	}
	// Empty lines before a request are ignored (RFC 9112 section 2.2).
	rest := bytes.TrimLeft(data, "\r\n")
	if len(rest) == 0 {
		return len(data)
	}
	emptyLineBytes := len(data) - len(rest)
	return emptyLineBytes + c.continueRequest(rest)
}

// continueRequest consumes the request at the start of data once it is complete and admitted.
func (c *connection) continueRequest(data []byte) (consumedBytes int) {
	if c.request == nil && c.beginRequest(data) {
		return len(data) // A WebSocket client sends nothing more before the response (RFC 6455 section 4.1).
	}
	if c.request == nil || !c.CanRead() {
		return 0
	}
	payload, requestBytes, failure := c.request.readBody(data, c.server.Gateway.GetConfig().MaxPayloadBytes)
	if failure != nil && failure.statusCode == http.StatusBadRequest {
		c.socket.unreadBytes = 0 // A malformed body has no end to wait for.
	}
	if failure == nil {
		failure = c.checkRequestAge(c.server.Gateway.Clock, c.server.Gateway.GetConfig().HandshakeTimeout)
	}
	if failure != nil {
		c.failRequest(failure)
		return 0
	}
	if requestBytes == 0 || (c.request.read == nil && !c.AdmitPublish([]byte(c.request.topic), len(payload))) {
		return 0
	}
	c.socket.unreadBytes = 0
	// The driver offers the next request once sendResponse has resumed the reads.
	c.PauseProposals()
	if c.request.read != nil {
		c.startRead()
		return requestBytes
	}
	headers := c.request.buildMessageHeaders()
	refusal := c.CheckPublish([]byte(c.request.topic), len(payload), len(headers))
	if refusal = cmp.Or(refusal, c.checkIsolation()); refusal != nil {
		c.sendFailure(convertRefusal(refusal.Status, refusal.Detail))
	} else {
		c.startPublish(headers, payload)
	}
	return requestBytes
}

func (c *connection) checkIsolation() *gateway.Refusal {
	g := c.server.Gateway
	return g.CheckIsolation(g.Cluster.FindShard([]byte(c.request.topic)))
}

// beginRequest checks a complete header and its token, so that a stranger's body is never buffered.
func (c *connection) beginRequest(data []byte) (isUpgrade bool) {
	if c.scannedBytes == 0 {
		c.requestStartedAt = c.server.Gateway.Clock.Now
	}
	r, failure := parseHeader(data, c.scannedBytes)
	switch {
	case failure != nil:
		c.request = &request{}
		c.failRequest(failure)
		return false
	case r == nil:
		c.scannedBytes = len(data)
		return false
	case r.url.Path == eventloop.WebSocketPath && strings.EqualFold(r.header.Get("Upgrade"), "websocket"):
		eventloop.UpgradeToWebSocket(c.socket.Conn, data[:r.headerBytes])
		return true
	}
	c.request, c.scannedBytes = r, 0
	c.socket.unreadBytes = r.getLength()
	c.UpdateUsage()
	c.isClosing = c.isClosing || r.isLast
	if failure := c.server.checkRequest(r); failure != nil {
		c.failRequest(failure)
		return false
	}
	if r.method == http.MethodOptions {
		c.isClosing = true
		c.writeResponse(http.StatusNoContent, "", nil)
		return false
	}
	c.authenticateRequest()
	return false
}

// checkRequest refuses every page by default, also one from loopback or from the request's own host, which DNS
// rebinding can produce. Browsers send Origin with each POST.
func (s *Server) checkRequest(r *request) *failure {
	if origins := r.header["Origin"]; len(origins) > 0 {
		if !eventloop.IsOriginListed(s.AllowedOrigins, origins[0]) {
			return newFailure(http.StatusForbidden, "origin %.100q is not listed in --websocket-origin", origins[0])
		}
		r.allowedOrigin = origins[0]
	}
	return r.parseOperation(s.Gateway.GetConfig().MaxPayloadBytes)
}

func (c *connection) authenticateRequest() {
	tokenDigest := sha256.Sum256([]byte(c.request.token))
	if c.IsActive() && tokenDigest == c.tokenDigest {
		c.RejoinQuota(c.requestBody)
		return
	}
	if c.IsActive() {
		c.RestartHandshake()
	}
	c.SetName(c.request.header.Get("User-Agent"))
	c.Authenticate(c.request.token, func(err error) {
		if err != nil {
			c.Disconnect(wire.StatusForbidden, err.Error())
		} else if c.Activate(idleTimeout, 0) {
			c.tokenDigest = tokenDigest
			c.requestBody()
		}
	})
}

func (c *connection) requestBody() {
	if c.request.expectsContinue {
		c.Conn.Commit(append(c.Conn.Buffer(0), "HTTP/1.1 100 Continue\r\n\r\n"...), stream.Normal)
	}
}

// failRequest answers a request whose body is unread, which leaves the connection unusable.
func (c *connection) failRequest(failure *failure) {
	c.isClosing = true
	c.sendFailure(failure)
}

// endRequest leaves the connection idle. It then belongs to no subject's limit, since it may be in a proxy's pool.
func (c *connection) endRequest() {
	c.request = nil
	c.endStream()
	c.LeaveQuota()
	c.UpdateUsage()
}

func (c *connection) closeConnection() {
	c.Conn.Close()
	c.Release()
}

// HandleDrain implements stream.Handler.
func (c *connection) HandleDrain() {
	canDeliver := c.NoteDrain()
	if c.flushTimer != nil {
		c.closeConnection()
	} else if canDeliver && c.stream != nil {
		c.stream.resume()
	}
}

// HandleClose implements stream.Handler.
func (c *connection) HandleClose(error) {
	c.Release()
	c.socket.stopTimer()
	if c.flushTimer != nil {
		c.flushTimer.Stop()
	}
	if c.publish != nil {
		c.publish.abandon("the connection was closed")
	}
	c.endRequest()
}

// SendFailure implements gateway.Protocol. An idle connection gets no response, since none is due.
func (c *connection) SendFailure(status wire.Status, detail string) {
	c.isClosing = true
	failure := convertRefusal(status, detail)
	if status == wire.StatusForbidden {
		failure.statusCode = http.StatusUnauthorized
	}
	switch {
	case c.publish != nil:
		c.publish.abandon(detail)
	case c.stream != nil:
		c.stream.fail(failure)
	case c.request != nil:
		c.sendFailure(failure)
	}
}

// SendGoAway implements gateway.Protocol.
func (c *connection) SendGoAway() {
	c.isClosing = true
	if c.isEventStream {
		c.Disconnect(wire.StatusBusy, "the gateway moves its clients to other gateways")
	}
}

// SendHeartbeat implements gateway.Protocol. HTTP has none.
func (*connection) SendHeartbeat() {}

// MeasureUsage implements gateway.Protocol.
func (c *connection) MeasureUsage() (usage gateway.Usage) {
	if c.request != nil {
		usage.MessageBytes = c.request.estimateMemoryBytes()
	}
	if c.stream != nil {
		usage.SubscriptionCount, usage.SubscriptionBytes = 1, len(c.stream.topic)
	}
	if c.publish != nil {
		usage.MessageBytes += c.publish.heldBytes
	}
	return usage
}

// GetProducerID implements gateway.Protocol.
func (c *connection) GetProducerID() uint64 { return c.producer }

// GetProtocolName implements gateway.Protocol.
func (*connection) GetProtocolName() string { return "http" }
