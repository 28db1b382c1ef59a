package latest

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// transitAllowanceBytes may be unacknowledged by TCP before a message counts as in flight. That saves most system
	// calls, hides delayed TCP acknowledgments, and takes 0.2 s at 64 kbit/s.
	transitAllowanceBytes = 1536
	// The socket is asked again after a part of the oldest message's wait, so a stalled client costs little.
	minTransitPollInterval = 10 * time.Millisecond
	maxTransitPollInterval = 500 * time.Millisecond
	transitPollsPerWait    = 4
)

// Transit acknowledges messages once the client's TCP has, for MQTT at QoS 0 and Server-Sent Events. It cannot see
// what waits in a proxy. Its callers pass writtenBytes, the number of bytes that they have written to the connection.
type Transit struct {
	messages fifo.Queue[transitMessage]
	// receivedBytes is a lower bound of what TCP has acknowledged.
	receivedBytes uint64
}

type transitMessage struct {
	receipt  Receipt
	endBytes uint64
	sentAt   time.Duration
}

// Add follows the write of a message. It returns the time until a Poll that the caller must schedule, or 0.
func (t *Transit) Add(now time.Duration, conn stream.Conn, writtenBytes uint64, receipt Receipt) (delay time.Duration) {
	if t.messages.Push(transitMessage{receipt, writtenBytes, now}); t.messages.Len() > 1 {
		return 0
	}
	return t.Poll(now, conn, writtenBytes)
}

// Poll acknowledges the messages that have arrived. It returns the time until the next Poll, or 0 if none waits.
func (t *Transit) Poll(now time.Duration, conn stream.Conn, writtenBytes uint64) (delay time.Duration) {
	if writtenBytes > t.receivedBytes+transitAllowanceBytes {
		t.receivedBytes = writtenBytes - min(uint64(conn.CountUnacknowledgedBytes()), writtenBytes)
	}
	for t.messages.Len() > 0 {
		oldest := t.messages.Get(0)
		if oldest.endBytes > t.receivedBytes+transitAllowanceBytes {
			return min(max((now-oldest.sentAt)/transitPollsPerWait, minTransitPollInterval), maxTransitPollInterval)
		}
		t.messages.Pop().receipt.Acknowledge()
	}
	return 0
}
