package eventloop

import (
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"
)

// expectOldestIsReplaced opens one silent connection more than a port keeps.
func expectOldestIsReplaced(t *testing.T, address string) {
	t.Helper()
	var silent []net.Conn
	for range maxIdleCount + 1 {
		silent = append(silent, dialTCP(t, address))
	}
	requireNoError(t, silent[0].SetReadDeadline(time.Now().Add(peerHandshakeTimeout*2/3)))
	expectClose(t, silent[0])
}

func TestSilentConnectionsDoNotFillThePeerPort(t *testing.T) {
	port := startPeerPort(t, nil)
	port.ServeLinks(startLoop(t, Config{}), acceptEcho)
	expectOldestIsReplaced(t, port.GetAddress())
	client, err := PeerDialer{}.DialService(t.Context(), port.GetAddress(), ServiceLink)
	requireNoError(t, err)
	defer client.Close()
	sendBytes(t, client, "hello")
	expectBytes(t, client, "hello")
}

func TestSilentConnectionsDoNotFillAnHTTPPort(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = new(IdleSet).TrackHTTPState
	server.Start()
	t.Cleanup(server.Close)
	address := server.Listener.Addr().String()
	expectOldestIsReplaced(t, address)
	client := dialTCP(t, address)
	sendBytes(t, client, "GET / HTTP/1.0\r\n\r\n")
	expectBytes(t, client, "HTTP/1.0 404")
}

func TestSilentConnectionsFitALowFileLimit(t *testing.T) {
	const fileLimit = 1024
	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: fileLimit, Max: original.Max}))
	defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	var idle IdleSet
	for range maxIdleCount {
		conn, _ := net.Pipe()
		idle.admit(conn)
	}
	// Both ports together may take half of the reserved quarter.
	if count := idle.order.Len(); count != fileLimit/16 {
		t.Errorf("%d connections are idle, expected %d", count, fileLimit/16)
	}
}
