package eventloop

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestClockIsNotBehindTheSendingOfLinkBytes(t *testing.T) {
	const stampCount, stampBytes = 20_000, 8
	port, loop := startPeerPort(t, nil), startLoop(t, Config{})
	receivedCount, maxStaleness := 0, time.Duration(0)
	port.ServeLinks(loop, func(stream.Conn) stream.Handler {
		return &testHandler{onData: func(data []byte) int {
			consumedBytes := len(data) - len(data)%stampBytes
			if consumedBytes > 0 {
				sentAt := time.Duration(binary.BigEndian.Uint64(data[consumedBytes-stampBytes:]))
				maxStaleness = max(maxStaleness, sentAt-loop.GetClock().Now)
			}
			receivedCount += consumedBytes / stampBytes
			return consumedBytes
		}}
	})
	client := dialTCP(t, port.GetAddress())
	sendBytes(t, client, string([]byte{byte(ServiceLink)}))
	for range stampCount {
		sendBytes(t, client, string(binary.BigEndian.AppendUint64(nil, uint64(loop.readTime()))))
	}
	waitUntil(t, loop, func() bool { return receivedCount == stampCount })
	if maxStaleness > 0 {
		t.Errorf("the clock in HandleData was up to %s before the sending of the bytes, expected never", maxStaleness)
	}
}

func TestPauseDuringPollCountsAsPausedTime(t *testing.T) {
	const pause = 200 * time.Millisecond
	loop, hasPaused := createLoop(t, Config{}), false
	runLoop(t, loop, machineFunc(func() time.Duration {
		if !hasPaused {
			hasPaused = true
			time.Sleep(pause)
		}
		return stream.Never
	}))
	waitUntil(t, loop, func() bool { return loop.clock.PausedTime >= pause })
}
