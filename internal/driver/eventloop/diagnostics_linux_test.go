package eventloop

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestLinkReportsItsByteCountsWhileOpenAndAtItsEnd(t *testing.T) {
	port, loop := startPeerPort(t, nil), startLoop(t, Config{})
	descriptions, closeErrors := make(chan string, 1), make(chan error, 1)
	port.ServeLinks(loop, func(conn stream.Conn) stream.Handler {
		return &testHandler{onClose: func(err error) { closeErrors <- err }, onData: func(data []byte) int {
			queueBytes(conn, []byte("abc"), stream.Immediate)
			descriptions <- conn.(stream.SocketDescriber).DescribeSocket()
			return len(data)
		}}
	})
	client := dialTCP(t, port.GetAddress())
	sendBytes(t, client, string([]byte{byte(ServiceLink)})+"hello")
	const expectedWhileOpen = "committed_bytes=3 written_bytes=0 read_bytes=6 inq=0 outq=0"
	if description := receiveValue(t, descriptions); !strings.Contains(description, expectedWhileOpen) {
		t.Errorf("DescribeSocket() = %q, expected it to contain %q", description, expectedWhileOpen)
	}
	expectBytes(t, client, "abc")
	requireNoError(t, client.Close())
	const expectedAtEnd = "committed_bytes=3 written_bytes=3"
	if err := receiveValue(t, closeErrors); !errors.Is(err, io.EOF) || !strings.Contains(err.Error(), expectedAtEnd) {
		t.Errorf("HandleClose(%v), expected %v with %q", err, io.EOF, expectedAtEnd)
	}
}
