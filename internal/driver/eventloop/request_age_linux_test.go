package eventloop

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestUnreadRequestHasAnAgeAndShowsItsClose(t *testing.T) {
	runWithEachStack(t, func(t *testing.T, loop *Loop, stack protocolStack) {
		var server *conn
		client := stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			server = accepted.(*conn)
			server.SetReadPaused(true)
			return &testHandler{}
		})
		waitUntil(t, loop, func() bool { return server != nil })
		sentAt := time.Now()
		sendBytes(t, client, "request")
		waitUntil(t, loop, func() bool { return time.Since(sentAt) > 100*time.Millisecond })
		callOnLoop(t, loop, func() {
			// The kernel counts in ticks of at most 10 ms.
			minAge := time.Since(sentAt) - 10*time.Millisecond
			if age := server.GetRequestAge(); age < minAge || server.HasPeerClosed() {
				t.Errorf("age = %s and HasPeerClosed = %t, expected at least %s and false", age, server.HasPeerClosed(), minAge)
			}
		})
		requireNoError(t, client.Close())
		waitUntil(t, loop, func() bool { return server.HasPeerClosed() })
	})
}

func TestRetransmissionDoesNotRestartTheRequestAge(t *testing.T) {
	for retransmissionCount, expected := range []time.Duration{time.Second, 4 * time.Second} {
		info := unix.TCPInfo{Last_data_sent: 1000, Total_retrans: uint32(retransmissionCount)}
		if actual := boundLastSendAge(&info, 4*time.Second); actual != expected {
			t.Errorf("age = %s with Total_retrans=%d, expected %s", actual, retransmissionCount, expected)
		}
	}
}

func TestRepeatedSynAckBoundsTheRoundTripWithoutASample(t *testing.T) {
	for info, expected := range map[unix.TCPInfo]time.Duration{
		{}: 0, {Rtt: 2000, Total_retrans: 2}: 2 * time.Millisecond, {Total_retrans: 1}: 3 * time.Second, {Total_retrans: 2}: 7 * time.Second,
	} {
		if actual := boundHandshakeRoundTrip(&info); actual != expected {
			t.Errorf("round trip = %s with Rtt=%d and Total_retrans=%d, expected %s", actual, info.Rtt, info.Total_retrans, expected)
		}
	}
}
