package eventloop

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

func TestDialReachesTheRunningOneOfTwoAddressRecords(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, peerTLS PeerTLS) {
		running := startPeerPort(t, peerTLS)
		listener := running.GetListener(ServiceTelemetry)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = conn.Write([]byte{1})
				_ = conn.Close()
			}
		}()
		// A listener that never calls Accept behaves like that of a paused process.
		_, port, _ := net.SplitHostPort(running.GetAddress())
		paused, err := net.Listen("tcp", net.JoinHostPort("127.0.0.2", port))
		if err != nil {
			t.Skipf("no second loopback address: %v", err)
		}
		defer paused.Close()
		dialer := PeerDialer{TLS: peerTLS, LookupHost: func(context.Context, string) ([]string, error) { return []string{"127.0.0.2", "127.0.0.1"}, nil }}

		// Without TLS, a dial cannot tell the two apart, so only a redial succeeds.
		attemptCount := 40
		if peerTLS != nil {
			attemptCount = 1
		}
		answers := make(chan struct{}, attemptCount)
		for range attemptCount {
			conn, err := dialer.DialService(t.Context(), net.JoinHostPort("brokers.test", port), ServiceTelemetry)
			requireNoError(t, err)
			defer conn.Close()
			requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			go func() {
				if _, err := io.ReadFull(conn, make([]byte, 1)); err == nil {
					answers <- struct{}{}
				}
			}()
		}
		receiveValue(t, answers)
	})
}
