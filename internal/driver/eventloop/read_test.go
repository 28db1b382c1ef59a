package eventloop

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestLightClientIsReadBeforeABulkClient(t *testing.T) {
	loop := startLoop(t, Config{})
	readers, accepted := make(chan string, 8), make(chan *conn, 1)
	connect := func(name string) (send func(data string), server *conn) {
		client := protocolStack{}.connect(t, loop, func(server stream.Conn) stream.Handler {
			server.(*conn).flow.RecordClientRead(true) // Ends the opening.
			accepted <- server.(*conn)
			return &testHandler{onData: func(data []byte) int {
				readers <- name
				return len(data)
			}}
		})
		return func(data string) { sendBytes(t, client, data) }, receiveValue(t, accepted)
	}
	sendBulk, bulk := connect("bulk")
	sendLight, light := connect("light")
	sendBulk(strings.Repeat("x", bulkReadBytes))
	receiveValue(t, readers)
	callOnLoop(t, loop, func() {
		sendBulk("x")
		sendLight("x")
		for _, server := range []*conn{bulk, light} {
			for socket := []unix.PollFd{{Fd: int32(server.descriptor), Events: unix.POLLIN}}; socket[0].Revents == 0; {
				_, _ = unix.Poll(socket, -1) // A signal can interrupt it.
			}
			server.handleEvents(eventReadable)
		}
	})
	if first := receiveValue(t, readers); first != "light" {
		t.Errorf("the first read is from the %s client, expected the light one", first)
	}
	receiveValue(t, readers)
}

func TestPeerBacklogSlowsBulkClientsWithoutStoppingThem(t *testing.T) {
	r := new(reader)
	r.bulkClients.Push(new(conn))
	var turns []bool
	for _, hasPeerBacklog := range []bool{false, true, true, true, true, true, false} {
		r.hasPeerBacklog = hasPeerBacklog
		turns = append(turns, r.takeBulkTurn())
	}
	if expected := []bool{true, false, false, false, true, false, true}; !slices.Equal(turns, expected) {
		t.Errorf("turns = %v, expected %v", turns, expected)
	}
}
