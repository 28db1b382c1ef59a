package target

import (
	"net"
	"sync"
)

// maxQueuedBytes is the size of unsent output above which a publish waits.
const maxQueuedBytes = 16 << 20

// outputQueue coalesces the writes to a socket as the client libraries do: a goroutine exists only while
// there is output, and sends all that was queued in one write. A write error closes the socket.
type outputQueue struct {
	socket net.Conn
	// runWriter is writeQueued, stored so that starting a writer allocates nothing.
	runWriter func()

	mutex         sync.Mutex // Guards the fields below.
	hasSpace      sync.Cond
	queued, spare []byte
	isWriting     bool
}

func newOutputQueue(socket net.Conn) *outputQueue {
	q := &outputQueue{socket: socket}
	q.hasSpace.L, q.runWriter = &q.mutex, q.writeQueued
	return q
}

func (q *outputQueue) waitForSpace() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.queued) > maxQueuedBytes {
		q.hasSpace.Wait()
	}
}

// queueBytes neither blocks nor fails.
func (q *outputQueue) queueBytes(data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queued = append(q.queued, data...)
	if !q.isWriting {
		q.isWriting = true
		go q.runWriter()
	}
}

func (q *outputQueue) writeQueued() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.queued) > 0 {
		data := q.queued
		q.queued = q.spare[:0]
		q.hasSpace.Broadcast()
		q.mutex.Unlock()
		if _, err := q.socket.Write(data); err != nil {
			q.socket.Close()
		}
		q.mutex.Lock()
		q.spare = data
	}
	q.isWriting = false
}
