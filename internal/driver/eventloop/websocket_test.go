package eventloop

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// websocketClient is a byte stream over the library's client-side framing.
type websocketClient struct {
	net.Conn
	reader *bufio.Reader
	unread []byte
}

func sendUpgradeRequest(t testing.TB, conn net.Conn, path, headers string) (int, *bufio.Reader) {
	t.Helper()
	sendBytes(t, conn, "GET "+path+" HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"+
		"Sec-WebSocket-Key: MDEyMzQ1Njc4OWFiY2RlZg==\r\n"+strings.ReplaceAll(headers, "|", "\r\n")+"\r\n\r\n")
	reader := bufio.NewReader(conn)
	response, err := http.ReadResponse(reader, nil)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	return response.StatusCode, reader
}

func upgradeClient(t testing.TB, conn net.Conn) *websocketClient {
	t.Helper()
	status, reader := sendUpgradeRequest(t, conn, WebSocketPath, "Host: localhost|Sec-WebSocket-Protocol: mqtt")
	if status != http.StatusSwitchingProtocols {
		t.Fatalf("upgrade status = %d", status)
	}
	return &websocketClient{Conn: conn, reader: reader}
}

func (c *websocketClient) Read(buffer []byte) (int, error) {
	for len(c.unread) == 0 {
		header, err := ws.ReadHeader(c.reader)
		if err != nil {
			return 0, err
		}
		if header.OpCode != ws.OpBinary {
			return 0, fmt.Errorf("frame with opcode %d", header.OpCode)
		}
		c.unread = make([]byte, header.Length)
		if _, err := io.ReadFull(c.reader, c.unread); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

func (c *websocketClient) Write(data []byte) (int, error) {
	return len(data), wsutil.WriteClientBinary(c.Conn, data)
}

func (c *websocketClient) CloseWrite() error {
	return wsutil.WriteClientMessage(c.Conn, ws.OpClose, nil)
}

func encodeFrame(opCode ws.OpCode, isFinal bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(opCode, isFinal, []byte(payload)), [4]byte{1, 2, 3, 4}))
}

func TestUpgradeChecksPathHostOriginAndSubprotocol(t *testing.T) {
	const mqtt = "|Sec-WebSocket-Protocol: mqttv3.1, mqtt"
	loop := startLoop(t, Config{})
	for _, test := range []struct {
		name, path, headers string
		origins             []string
		expected            int
	}{
		{"program", "/mqtt?a=b", "Host: 127.0.0.1:7403" + mqtt, nil, 101},
		{"loopback page", "/mqtt", "Host: localhost|Origin: http://localhost:8080" + mqtt, nil, 101},
		{"foreign page", "/mqtt", "Host: localhost|origin: https://example.com" + mqtt, nil, 403},
		{"sandboxed page", "/mqtt", "Host: localhost|Origin: null" + mqtt, nil, 403},
		{"look-alike page", "/mqtt", "Host: localhost|Origin: http://localhost.example.com" + mqtt, nil, 403},
		{"DNS rebinding", "/mqtt", "Host: example.com:7403" + mqtt, nil, 403},
		{"allowed page", "/mqtt", "Host: example.net|Origin: https://example.com" + mqtt, []string{"https://example.com"}, 101},
		{"other port", "/mqtt", "Host: localhost|Origin: https://example.com:8443" + mqtt, []string{"https://example.com"}, 403},
		{"Paho Python 2", "/mqtt", "Host: example.net:7403|Origin: http://example.net:7403" + mqtt, []string{"https://example.com"}, 101},
		{"own host with TLS", "/mqtt", "Host: example.net|Origin: https://example.net|User-Agent: a" + mqtt, []string{"https://example.com"}, 101},
		{"rebinding page", "/mqtt", "Host: example.net:7403|Origin: http://example.net:7403|user-agent: a" + mqtt, []string{"https://example.com"}, 403},
		{"own host at another port", "/mqtt", "Host: example.net:7403|Origin: https://example.net" + mqtt, []string{"https://example.com"}, 403},
		{"default port", "/mqtt", "Host: a|Origin: https://example.com" + mqtt, []string{"HTTPS://Example.com:443"}, 101},
		{"other scheme", "/mqtt", "Host: a|Origin: http://example.com:443" + mqtt, []string{"https://example.com"}, 403},
		{"IPv6", "/mqtt", "Host: a|Origin: http://[2001:db8::1]" + mqtt, []string{"http://[2001:DB8:0::1]:80"}, 101},
		{"app", "/mqtt", "Host: a|Origin: capacitor://app" + mqtt, []string{"capacitor://app"}, 101},
		{"own host with the scheme wss", "/mqtt", "Host: a:443|Origin: wss://a" + mqtt, []string{"http://b"}, 101},
		{"own host with the scheme ws", "/mqtt", "Host: a|Origin: ws://a:80" + mqtt, []string{"http://b"}, 101},
		{"own host with its port", "/mqtt", "Host: a:443|Origin: https://a|User-Agent: a" + mqtt, []string{"http://b"}, 101},
		{"any page", "/mqtt", "Host: localhost|Origin: null" + mqtt, []string{"*"}, 101},
		{"wrong path", "/", "Host: localhost" + mqtt, nil, 404},
		{"wrong subprotocol", "/mqtt", "Host: localhost|Sec-WebSocket-Protocol: chat", nil, 400},
	} {
		address := serveClients(t, loop, ListenerConfig{WebSocket: &WebSocketConfig{AllowedOrigins: test.origins}}, acceptEcho)
		if status, _ := sendUpgradeRequest(t, dialTCP(t, address), test.path, test.headers); status != test.expected {
			t.Errorf("%s: status = %d, expected %d", test.name, status, test.expected)
		}
	}
	for _, origin := range []string{
		"example.com", "https://example.com/", "", "https://*.example.com", "https://a@example.com", "https://é.example",
		"https://example.com:65536",
	} {
		if _, err := loop.ListenClients(ListenerConfig{Address: anyPort, WebSocket: &WebSocketConfig{AllowedOrigins: []string{origin}}}); err == nil {
			t.Errorf("allowed origin %q was accepted", origin)
		}
	}
}

func TestEndlessUpgradeRequestIsRefused(t *testing.T) {
	loop := startLoop(t, Config{HandshakeTimeout: 2 * testTimeout})
	client := dialTCP(t, serveClients(t, loop, ListenerConfig{WebSocket: &WebSocketConfig{}}, acceptEcho))
	_, _ = client.Write(bytes.Repeat([]byte("a"), 2*maxHandshakeBytes)) // The server may close first.
	expectClose(t, client)
}

func TestControlFramesAreAnswered(t *testing.T) {
	address := serveClients(t, startLoop(t, Config{}), ListenerConfig{WebSocket: &WebSocketConfig{}}, acceptEcho)
	closeWith := func(status ws.StatusCode) ws.Frame { return ws.NewCloseFrame(ws.NewCloseFrameBody(status, "")) }
	for _, test := range []struct {
		sent     []byte
		expected ws.Frame
	}{
		{encodeFrame(ws.OpPing, true, "abc"), ws.NewPongFrame([]byte("abc"))},
		{encodeFrame(ws.OpClose, true, ""), closeWith(ws.StatusNormalClosure)},
		{encodeFrame(ws.OpClose, true, "\x03\xe9bye"), closeWith(ws.StatusNormalClosure)},
		{encodeFrame(ws.OpClose, true, "\x03"), closeWith(ws.StatusProtocolError)},
		{encodeFrame(ws.OpClose, true, "\x03\xed"), closeWith(ws.StatusProtocolError)},
		{encodeFrame(ws.OpClose, true, "\x03\xe8\xff"), closeWith(ws.StatusInvalidFramePayloadData)},
		{encodeFrame(ws.OpText, true, "a"), closeWith(ws.StatusUnsupportedData)},
		{encodeFrame(ws.OpContinuation, true, "a"), closeWith(ws.StatusProtocolError)},
		{ws.MustCompileFrame(ws.NewBinaryFrame([]byte("unmasked"))), closeWith(ws.StatusProtocolError)},
	} {
		client := upgradeClient(t, dialTCP(t, address))
		sendBytes(t, client.Conn, string(test.sent))
		expectBytes(t, client.reader, string(ws.MustCompileFrame(test.expected)))
	}
}

func TestUnreadPongsDisconnectClient(t *testing.T) {
	address := serveClients(t, startLoop(t, Config{}), ListenerConfig{WebSocket: &WebSocketConfig{}}, acceptEcho)
	client := upgradeClient(t, dialTCP(t, address))
	pings := bytes.Repeat(encodeFrame(ws.OpPing, true, generateBytes(5, 125)), 1000)
	for range 1000 {
		if _, err := client.Conn.Write(pings); err != nil {
			return
		}
	}
	t.Error("the connection is open after 125 MB of unread pongs")
}

// decodeInPieces returns the payload and the replies of data, fed pieceBytes at a time.
func decodeInPieces(data []byte, pieceBytes int) (payload, replies []byte, err error) {
	k := newCodec(nil)
	var decoder websocketDecoder
	for piece := range slices.Chunk(slices.Clone(data), pieceBytes) {
		var decoded []byte
		decoded, err = decoder.decode(piece, k)
		if payload = append(payload, decoded...); err != nil {
			break
		}
	}
	vectors, _ := k.encoded.gather(make([][]byte, 0, 1024), len(data))
	return payload, bytes.Join(vectors, nil), err
}

func encodeSampleFrames(large string) []byte {
	return slices.Concat(encodeFrame(ws.OpBinary, false, "ab"), encodeFrame(ws.OpPing, true, "ping"), encodeFrame(ws.OpContinuation, false, ""),
		encodeFrame(ws.OpPong, true, "x"), encodeFrame(ws.OpContinuation, true, large), encodeFrame(ws.OpClose, true, ""))
}

func TestDecoderJoinsFragments(t *testing.T) {
	large := generateBytes(6, 70_000)
	for _, pieceBytes := range []int{1, 3, 13, 1 << 20} {
		payload, replies, err := decodeInPieces(encodeSampleFrames(large), pieceBytes)
		if string(payload) != "ab"+large || string(replies) != "\x8a\x04ping" || !errors.Is(err, io.EOF) {
			t.Errorf("pieceBytes=%d: %d payload bytes, replies %q, error %v", pieceBytes, len(payload), replies, err)
		}
	}
}

func FuzzDecoderIgnoresPacketBoundaries(f *testing.F) {
	f.Add(encodeSampleFrames(generateBytes(7, 200)), uint8(4))
	f.Fuzz(func(t *testing.T, data []byte, pieceBytes uint8) {
		whole := fmt.Sprint(decodeInPieces(data, len(data)+1))
		if pieces := fmt.Sprint(decodeInPieces(data, int(pieceBytes)+1)); pieces != whole {
			t.Errorf("in pieces: %s, expected %s", pieces, whole)
		}
	})
}

// owningHandler sums what the driver charges it.
type owningHandler struct {
	stream.Handler
	heldBytes int
}

func (h *owningHandler) ChargeBuffers(heldBytes, _ int) { h.heldBytes += heldBytes }

func TestLaterUpgradeMovesTheConnectionToANewHandler(t *testing.T) {
	const idleDuration = 500 * time.Millisecond
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		if stack.listener.WebSocket == nil {
			return
		}
		config := stack.listener
		config.WebSocket, stack.listener.WebSocket = &WebSocketConfig{AcceptsHTTP: true}, nil
		var handlers []*owningHandler
		var requestAge time.Duration
		var upgradedAt time.Time
		closeCount := 0
		client := stack.dial(t, serveClients(t, loop, config, func(conn stream.Conn) stream.Handler {
			handler := &owningHandler{Handler: acceptEcho(conn)}
			if handlers = append(handlers, handler); IsWebSocket(conn) {
				requestAge = stream.GetRequestAge(conn) - time.Since(upgradedAt)
				return handler
			}
			handler.Handler = &testHandler{onClose: func(error) { closeCount++ }, onData: func(data []byte) int {
				// The first request stays unconsumed, so the driver has a buffer to move.
				if !bytes.HasSuffix(data, []byte("\r\n\r\n")) {
					return 0
				}
				upgradedAt = time.Now()
				UpgradeToWebSocket(conn, data[len("POST"):])
				return len(data)
			}}
			return handler
		}))
		sendBytes(t, client, "P")
		waitUntil(t, loop, func() bool { return len(handlers) == 1 })
		sendBytes(t, client, "OST")
		waitUntil(t, loop, func() bool { return handlers[0].heldBytes > 0 })
		time.Sleep(idleDuration)
		client = upgradeClient(t, client)
		sendBytes(t, client, "echo")
		expectBytes(t, client, "echo")
		waitUntil(t, loop, func() bool { return handlers[0].heldBytes == 0 && handlers[1].heldBytes == 0 })
		callOnLoop(t, loop, func() {
			if closeCount != 1 || requestAge >= idleDuration/2 {
				t.Errorf("closeCount=%d and requestAge=%s, expected 1 and no idle time", closeCount, requestAge)
			}
		})
	})
}
