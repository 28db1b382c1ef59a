package eventloop

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLinkRoundTrip echoes 250 bytes between two loops, by ring and by TCP.
func BenchmarkLinkRoundTrip(b *testing.B) {
	const messageBytes = 250
	for _, isBusy := range []bool{true, false} {
		for _, useRing := range []bool{true, false} {
			b.Run(fmt.Sprintf("busy=%t/ring=%t", isBusy, useRing), func(b *testing.B) {
				host, config, machine := newRingHost(nil), Config{}, idleMachine
				if useRing {
					config.Rings = host
				}
				if isBusy {
					machine = func() time.Duration { return 0 }
				}
				dialer, server := createLoop(b, config), createLoop(b, config)
				runLoop(b, dialer, machine)
				runLoop(b, server, machine)
				client := dialEcho(b, dialer, serveRingLinks(b, server, host, newEchoAcceptor(1, stream.Immediate)), messageBytes)
				b.ReportAllocs()
				b.ResetTimer()
				startedAt := readCPUTime()
				client.waitForEcho(b.N * messageBytes)
				b.ReportMetric(float64(readCPUTime()-startedAt)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
