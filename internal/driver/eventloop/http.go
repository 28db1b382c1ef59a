package eventloop

import (
	"bytes"
	"fmt"
	"io"
	"net/http"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// IsWebSocket reports whether an accepted connection has upgraded. Otherwise, on a WebSocket listener, it carries HTTP requests.
func IsWebSocket(accepted stream.Conn) bool {
	c, isSocket := accepted.(*conn)
	return isSocket && c.codec != nil && c.codec.websocket != nil
}

// negotiateWebSocket upgrades a connection whose first request is a GET. Any other connection stays a raw
// stream, whose handler gets the whole request. No other method starts with the same letter.
func (s *Listener) negotiateWebSocket(c *conn, socket io.ReadWriter) error {
	firstByte := make([]byte, 1)
	if _, err := io.ReadFull(socket, firstByte); err != nil {
		return fmt.Errorf("first HTTP request: %w", err)
	}
	if s.config.WebSocket.AcceptsHTTP && firstByte[0] != http.MethodGet[0] {
		c.unconsumed = appendToChunk(nil, firstByte)
		return nil
	}
	replayed := struct {
		io.Reader
		io.Writer
	}{io.MultiReader(bytes.NewReader(firstByte), socket), socket}
	if err := s.config.WebSocket.upgrade(replayed, IsLoopbackHost(s.address)); err != nil {
		return fmt.Errorf("WebSocket upgrade: %w", err)
	}
	c.codec.websocket = &websocketDecoder{}
	return nil
}
