package eventloop

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestOnlyABusyUnpacedLoopWritesRingsBeforePoll(t *testing.T) {
	for name, test := range map[string]struct {
		load                loadLevel
		iterationInterval   time.Duration
		expectedQueuedBytes int
	}{
		"busy":           {loadBusy, 0, 0},
		"busy and paced": {loadBusy, time.Millisecond, 1},
		"moderate":       {loadModerate, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Rings: newRingHost(nil)}
			loop, queuedBytesAtPoll := createLoop(t, config), make(chan int, 1)
			var answered stream.Conn
			runLoop(t, loop, machineFunc(func() time.Duration {
				if answered != nil {
					queuedBytesAtPoll <- answered.CountQueuedBytes()
					answered.Close()
					answered = nil
				}
				return stream.Never
			}))
			address := serveRingLinks(t, loop, config.Rings, func(conn stream.Conn) stream.Handler {
				return &testHandler{onData: func(data []byte) int {
					loop.load.level = test.load
					loop.SetPacing(stream.Pacing{IterationInterval: test.iterationInterval})
					queueBytes(conn, data, stream.Immediate)
					answered = conn
					return len(data)
				}}
			})
			client := dialEcho(t, startLoop(t, config), address, 1)
			if queuedBytes := receiveValue(t, queuedBytesAtPoll); queuedBytes != test.expectedQueuedBytes {
				t.Errorf("CountQueuedBytes() = %d in Poll, expected %d", queuedBytes, test.expectedQueuedBytes)
			}
			if err := receiveValue(t, client.closed); client.receivedBytes != 1 {
				t.Errorf("receivedBytes=%d at the close with error %v, expected 1", client.receivedBytes, err)
			}
		})
	}
}
