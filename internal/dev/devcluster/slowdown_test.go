package devcluster

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowdownsAffectOneDirectionUntilTheyEnd(t *testing.T) {
	const byteCount = 30 * capBurstBytes
	// The limiter starts with one burst.
	const cappedDuration = time.Duration(byteCount-capBurstBytes) * 8 * time.Microsecond
	for _, test := range []struct {
		fault                             Fault
		age                               time.Duration
		expectedOutbound, expectedInbound time.Duration
	}{
		{Fault{Kind: FaultDelay, Delay: 3 * time.Second}, time.Second, time.Second, 0},
		{Fault{Kind: FaultDelay, Delay: 3 * time.Second}, time.Minute, 3 * time.Second, 0},
		{Fault{Kind: FaultCapOutbound, BitsPerSecond: 1e6}, 0, cappedDuration, 0},
		{Fault{Kind: FaultCapInbound, BitsPerSecond: 1e6}, 0, 0, cappedDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			proxy := &peerProxy{logger: slog.New(slog.DiscardHandler)}
			proxy.ctx, proxy.cancel = context.WithCancel(t.Context())
			defer proxy.cancel()
			slow, other := &Node{proxy: proxy}, &Node{proxy: proxy}
			measureTransfer := func(path direction) time.Duration {
				receiver, destination := net.Pipe()
				defer receiver.Close()
				go func() { _, _ = io.Copy(io.Discard, receiver) }()
				start := time.Now()
				if err := proxy.writeChunk(destination, chunk{data: make([]byte, byteCount), readAt: start}, path); err != nil {
					t.Fatal(err)
				}
				return time.Since(start).Round(time.Millisecond)
			}
			end, err := test.fault.Start(t.Context(), slow)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(test.age)
			outbound, inbound := measureTransfer(direction{slow, other}), measureTransfer(direction{other, slow})
			if outbound != test.expectedOutbound || inbound != test.expectedInbound {
				t.Errorf("%s: transfers took %s outbound and %s inbound, expected %s and %s", test.fault, outbound, inbound, test.expectedOutbound, test.expectedInbound)
			}
			if err := end(); err != nil {
				t.Fatal(err)
			}
			if duration := measureTransfer(direction{slow, other}) + measureTransfer(direction{other, slow}); duration != 0 {
				t.Errorf("%s: transfers took %s after its end, expected 0", test.fault, duration)
			}
		})
	}
}
