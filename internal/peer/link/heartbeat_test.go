package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// holdingQueue passes frames on only together with an Immediate one, as a driver that is too busy for the others would.
type holdingQueue struct {
	loopback
	conn stream.Conn
}

func (q *holdingQueue) Commit(buffer []byte, urgency stream.Urgency) {
	q.queued = buffer
	if urgency == stream.Immediate {
		q.conn.Commit(append(q.conn.Buffer(len(buffer)), buffer...), urgency)
		q.queued = buffer[:0]
	}
}

func TestFramesThatWaitDoNotSuppressHeartbeats(t *testing.T) {
	f, first, second := startLinkedBrokers(t)
	peer := first.manager.peers[2]
	queue := &holdingQueue{conn: peer.conn.(stream.Conn)}
	for range 300 {
		first.Call(func() {
			peer.queue = queue
			peer.Commit((&wire.Propose{}).Append(peer.Buffer(0)), stream.Deferred)
		})
		f.run(10 * time.Millisecond)
	}
	second.expectEvents(t)
}
