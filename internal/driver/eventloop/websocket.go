package eventloop

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/gobwas/ws"
)

const (
	// WebSocketPath is the only path that a WebSocket listener serves.
	WebSocketPath = "/mqtt"

	websocketSubprotocol = "mqtt"
)

var errTextFrame = errors.New("WebSocket text frame: MQTT needs binary frames")

// WebSocketConfig configures a listener for MQTT over WebSocket.
type WebSocketConfig struct {
	// AllowedOrigins lists the web pages that may connect, as "https://example.com[:port]", or "*".
	// Pages served from loopback may always connect, and so may programs.
	AllowedOrigins []string
	// AcceptsHTTP passes connections that start with another request to the acceptor too; see IsWebSocket.
	AcceptsHTTP bool
}

// upgradeRequest has the headers that tell a web page from a program.
type upgradeRequest struct {
	host         string
	origins      []string
	hasUserAgent bool
}

// isOriginAllowed also accepts the request's own host as origin, which Paho Python sends. A page that uses
// DNS rebinding sends that too, but it cannot remove the browser's User-Agent, and it cannot have an https
// origin, because such a page may only use TLS and the server has no certificate for its name.
func (c *WebSocketConfig) isOriginAllowed(origin string, request *upgradeRequest) bool {
	if parsed, err := url.Parse(origin); err == nil {
		isOwnHost := isSameOrigin(origin, parsed.Scheme+"://"+request.host)
		if IsLoopbackHost(parsed.Host) || isOwnHost && (parsed.Scheme == "https" || !request.hasUserAgent) {
			return true
		}
	}
	return IsOriginListed(c.AllowedOrigins, origin)
}

// upgrade performs the opening handshake. A loopback listener without allowed origins serves only
// loopback host names, which defeats DNS rebinding; with origins, it may be behind a local proxy.
func (c *WebSocketConfig) upgrade(conn io.ReadWriter, isLoopbackListener bool) error {
	hasSubprotocol := false
	var request upgradeRequest
	_, err := ws.Upgrader{
		Protocol: func(name []byte) bool {
			hasSubprotocol = string(name) == websocketSubprotocol
			return hasSubprotocol
		},
		OnRequest: func(uri []byte) error {
			if path, _, _ := strings.Cut(string(uri), "?"); path != WebSocketPath {
				return rejectUpgrade(http.StatusNotFound, "path %.100q is not %q", path, WebSocketPath)
			}
			return nil
		},
		OnHost: func(host []byte) error {
			request.host = string(host)
			if isLoopbackListener && len(c.AllowedOrigins) == 0 && !IsLoopbackHost(request.host) {
				return rejectUpgrade(http.StatusForbidden, "host %.100q is not a loopback host", host)
			}
			return nil
		},
		OnHeader: func(key, value []byte) error {
			switch http.CanonicalHeaderKey(string(key)) {
			case "Origin":
				request.origins = append(request.origins, string(value))
			case "User-Agent":
				request.hasUserAgent = true
			}
			return nil
		},
		OnBeforeUpgrade: func() (ws.HandshakeHeader, error) {
			for _, origin := range request.origins {
				if !c.isOriginAllowed(origin, &request) {
					return nil, rejectUpgrade(http.StatusForbidden, "origin %.100q is not listed in --websocket-origin", origin)
				}
			}
			if !hasSubprotocol {
				return nil, rejectUpgrade(http.StatusBadRequest, "subprotocol %q was not offered", websocketSubprotocol)
			}
			return nil, nil
		},
	}.Upgrade(conn)
	return err
}

// logRefusedUpgrade reports a wrong origin, host, path or subprotocol, of which a page's script learns nothing.
func (l *Loop) logRefusedUpgrade(remote netip.AddrPort, err error) {
	if _, isRefusal := errors.AsType[*ws.ConnectionRejectedError](err); isRefusal && l.clock.Now >= l.nextUpgradeLog {
		l.nextUpgradeLog = l.clock.Now + refusalLogInterval
		l.logger.Warn("WebSocket upgrade refused", "remote_address", remote, "error", err)
	}
}

func rejectUpgrade(status int, format string, arguments ...any) error {
	return ws.RejectConnectionError(ws.RejectionStatus(status), ws.RejectionReason(fmt.Sprintf(format, arguments...)),
		ws.RejectionHeader(ws.HandshakeHeaderString("X-Content-Type-Options: nosniff\r\nConnection: close\r\n")))
}

// websocketDecoder turns a client's frames into a byte stream. It buffers no payload, because MQTT
// ignores frame boundaries, so the handler's size limit is the only one needed.
type websocketDecoder struct {
	header         ws.Header
	remainingBytes int64 // Payload bytes of header that have not arrived.
	// partial holds the start of a header, or of a control frame's payload.
	partial    []byte
	fragmented bool

	// These spare the library an allocation per header.
	headerReader  bytes.Reader
	headerScratch [ws.MaxHeaderSize]byte
	headerWriter  sliceWriter
}

type sliceWriter []byte

func (w *sliceWriter) Write(data []byte) (int, error) {
	*w = append(*w, data...)
	return len(data), nil
}

// decode unmasks the payload bytes in data, moves them to its start and returns them. It answers
// pings through k. The error is io.EOF after a valid close frame.
func (d *websocketDecoder) decode(data []byte, k *codec) ([]byte, error) {
	payload := data[:0]
	for len(data) > 0 {
		if d.remainingBytes == 0 {
			var complete bool
			var err error
			if data, complete, err = d.readHeader(data); !complete {
				return payload, err
			}
		}
		piece := data[:min(int64(len(data)), d.remainingBytes)]
		data = data[len(piece):]
		ws.Cipher(piece, d.header.Mask, int((d.header.Length-d.remainingBytes)%4))
		d.remainingBytes -= int64(len(piece))
		if !d.header.OpCode.IsControl() {
			payload = append(payload, piece...)
			continue
		}
		d.partial = append(d.partial, piece...)
		if d.remainingBytes > 0 {
			continue
		}
		if d.header.OpCode == ws.OpClose {
			return payload, checkClosePayload(d.partial)
		}
		if d.header.OpCode == ws.OpPing {
			d.writeControlFrame(k, ws.OpPong, d.partial)
		}
		d.partial = d.partial[:0]
	}
	return payload, nil
}

// checkClosePayload returns io.EOF if payload is empty, or a valid status code and reason (RFC 6455, 5.5.1).
func checkClosePayload(payload []byte) error {
	if len(payload) > 0 {
		if err := ws.CheckCloseFrameData(ws.ParseCloseFrameData(payload)); err != nil {
			return fmt.Errorf("WebSocket close frame: %w", err)
		}
	}
	return io.EOF
}

// readHeader consumes header bytes from data and reports whether they completed a valid header.
func (d *websocketDecoder) readHeader(data []byte) (rest []byte, complete bool, err error) {
	earlierBytes := len(d.partial)
	d.partial = append(d.partial, data[:min(len(data), ws.MaxHeaderSize-earlierBytes)]...)
	d.headerReader.Reset(d.partial)
	header, err := ws.ReadHeaderBuffer(&d.headerReader, d.headerScratch[:])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, false, nil
	}
	state := ws.StateServerSide
	if d.fragmented {
		state = state.Set(ws.StateFragmented)
	}
	if err == nil {
		err = ws.CheckHeader(header, state)
	}
	if err != nil {
		return nil, false, fmt.Errorf("WebSocket frame: %w", err)
	}
	if header.OpCode == ws.OpText {
		return nil, false, errTextFrame
	}
	if !header.OpCode.IsControl() {
		d.fragmented = !header.Fin
	}
	rest = data[len(d.partial)-d.headerReader.Len()-earlierBytes:]
	d.header, d.remainingBytes, d.partial = header, header.Length, d.partial[:0]
	return rest, true, nil
}

func (d *websocketDecoder) appendHeader(buffer []byte, opCode ws.OpCode, payloadBytes int) []byte {
	d.headerWriter = buffer
	// The length is valid and a sliceWriter cannot fail.
	_ = ws.WriteHeaderBuffer(&d.headerWriter, ws.Header{Fin: true, OpCode: opCode, Length: int64(payloadBytes)}, d.headerScratch[:])
	buffer, d.headerWriter = d.headerWriter, nil
	return buffer
}

func (d *websocketDecoder) writeControlFrame(k *codec, opCode ws.OpCode, payload []byte) {
	k.writePlaintext(append(d.appendHeader(nil, opCode, len(payload)), payload...))
}

func getCloseStatus(inputErr error) ws.StatusCode {
	switch {
	case inputErr == nil || errors.Is(inputErr, io.EOF):
		return ws.StatusNormalClosure
	case errors.Is(inputErr, errTextFrame):
		return ws.StatusUnsupportedData
	case errors.Is(inputErr, ws.ErrProtocolInvalidUTF8):
		return ws.StatusInvalidFramePayloadData
	}
	return ws.StatusProtocolError
}
