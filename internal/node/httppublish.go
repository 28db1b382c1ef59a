package node

import (
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/httppublish"
	"github.com/hivelane/hivelane/internal/node/engine"
)

// getWebAcceptor serves MQTT on the WebSocket port's upgraded connections, and HTTP publishes on the others.
func (n *node) getWebAcceptor(e *engine.Engine) stream.Acceptor {
	server := &httppublish.Server{Gateway: e.Gateway, Post: n.loop.Post, AllowedOrigins: n.config.WebSocketOrigins}
	return func(conn stream.Conn) stream.Handler {
		if eventloop.IsWebSocket(conn) {
			return e.MQTT.Accept(conn)
		}
		return server.Accept(conn)
	}
}
