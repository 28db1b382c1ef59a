package eventloop

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// IsWebSocket reports whether an accepted connection has upgraded. Otherwise, on a WebSocket listener, it carries HTTP requests.
func IsWebSocket(accepted stream.Conn) bool {
	c, isSocket := accepted.(*conn)
	return isSocket && c.codec != nil && c.codec.websocket != nil
}

// upgradePrefix is the start of every request that may upgrade.
const upgradePrefix = http.MethodGet + " " + WebSocketPath

// maxFirstRecordBytes covers a TLS record of 16 KiB and its overhead.
const maxFirstRecordBytes = 17 << 10

// readRequestPrefix reads until it has upgradePrefix, or a byte that differs from it.
func readRequestPrefix(socket io.Reader) ([]byte, error) {
	prefix := make([]byte, 0, len(upgradePrefix))
	for len(prefix) < len(upgradePrefix) && strings.HasPrefix(upgradePrefix, string(prefix)) {
		byteCount, err := io.ReadAtLeast(socket, prefix[len(prefix):cap(prefix)], 1)
		if err != nil {
			return nil, fmt.Errorf("first HTTP request: %w", err)
		}
		prefix = prefix[:len(prefix)+byteCount]
	}
	return prefix, nil
}

// negotiateWebSocket upgrades a connection whose first request is a GET of WebSocketPath. Any other connection
// stays a raw stream, whose handler gets the whole request.
func (s *Listener) negotiateWebSocket(c *conn, socket io.ReadWriter, raw *handshakeSocket) error {
	if c.codec.tls != nil && s.config.WebSocket.AcceptsHTTP && raw.readBytes <= largeHandshakeBytes {
		// TLS yields the prefix only with its whole record, which can include the request's body.
		raw.exemptBytes = maxFirstRecordBytes
	}
	prefix, err := readRequestPrefix(socket)
	raw.exemptBytes = 0
	if err != nil {
		return err
	}
	if s.config.WebSocket.AcceptsHTTP && string(prefix) != upgradePrefix {
		c.unconsumed = appendToChunk(nil, prefix)
		return nil
	}
	replayed := struct {
		io.Reader
		io.Writer
	}{io.MultiReader(bytes.NewReader(prefix), socket), socket}
	if err := s.config.WebSocket.upgrade(replayed, IsLoopbackHost(s.address)); err != nil {
		return fmt.Errorf("WebSocket upgrade: %w", err)
	}
	c.codec.websocket = &websocketDecoder{}
	return nil
}

// UpgradeToWebSocket answers an upgrade that is not the first request of a connection, as in a proxy's pool. Only
// the HandleData of a connection with HTTP requests may call it, and must then consume all its data. header is the
// request. If that is refused, the connection closes. Otherwise the handler gets HandleClose at once, and the
// listener's acceptor provides the next one.
func UpgradeToWebSocket(accepted stream.Conn, header []byte) {
	c := accepted.(*conn)
	var response bytes.Buffer
	err := c.listener.config.WebSocket.upgrade(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(header), &response}, IsLoopbackHost(c.listener.address))
	c.Commit(append(c.Buffer(response.Len()), response.Bytes()...), stream.Normal)
	if err != nil {
		c.loop.statistics.HandshakeFailureCount++
		c.loop.logRefusedUpgrade(c.remote, err)
		c.Close()
		return
	}
	if c.codec == nil {
		c.codec = newCodec(nil)
		c.codec.encoded.setOwner(c.queue.owner)
	}
	// The responses must not be framed.
	for c.queue.byteCount > 0 {
		c.codec.encodeRecord(&c.queue, &c.loop.writer, maxEncodeBytes)
	}
	c.codec.websocket = &websocketDecoder{}
	// The age of the client's next request counts from this write, and not from the previous response.
	c.writeUntilBlocked()
	c.handshakeStartedAt = c.loop.clock.Now

	c.queue.charge(-int(c.chargedInputBytes), -int(c.chargedInputBytes))
	c.queue.removeOwner()
	c.codec.encoded.removeOwner()
	c.handler.HandleClose(nil)
	c.startHandler(c.listener.accept)
	c.queue.charge(int(c.chargedInputBytes), int(c.chargedInputBytes))
}
