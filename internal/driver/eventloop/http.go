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
