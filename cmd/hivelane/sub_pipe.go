package main

import (
	"os"
	"sync"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/base/fifo"
)

// pipeCheckInterval is the resolution of a pipeBacklog.
const pipeCheckInterval = 500 * time.Millisecond

// pipeBacklog counts the messages that wait in stdout's pipe toward the lag. At a low rate, its 64 KiB hold more
// than the retention window. It is safe for concurrent use.
type pipeBacklog struct {
	pipe   *os.File
	writer *batchWriter

	// mutex guards the remaining fields. It is acquired before batchWriter.mutex.
	mutex sync.Mutex
	// latest has the messages since the last check, and unread the earlier ones that the reader has not taken.
	latest           pipeBatch
	unread           fifo.Queue[pipeBatch]
	isCheckScheduled bool
}

type pipeBatch struct {
	// oldest is the earliest timestamp, and subscription is that message's.
	oldest       time.Time
	subscription *client.Subscription
	messageCount int
	// endBytes is the total of the output after the batch.
	endBytes int64
	finish   func()
}

// newPipeBacklog returns nil unless writer writes to a pipe.
func newPipeBacklog(writer *batchWriter) *pipeBacklog {
	if pipe := writer.findPipe(); pipe != nil {
		return &pipeBacklog{pipe: pipe, writer: writer}
	}
	return nil
}

// addMessage follows the Write of message. It accepts a nil receiver.
func (b *pipeBacklog) addMessage(subscription *client.Subscription, message *client.Message) {
	// A retained message can be of any age without the reader being behind.
	if b == nil || message.IsRetained {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.latest.messageCount == 0 || message.Timestamp.Before(b.latest.oldest) {
		b.latest.oldest, b.latest.subscription = message.Timestamp, subscription
	}
	b.latest.messageCount++
	if !b.isCheckScheduled {
		b.isCheckScheduled = true
		time.AfterFunc(pipeCheckInterval, b.checkPipe)
	}
}

func (b *pipeBacklog) checkPipe() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queuedBytes, writtenBytes := b.writer.getTotals()
	if batch := b.latest; batch.messageCount > 0 {
		batch.endBytes, batch.finish = queuedBytes, batch.subscription.ReportBatch(batch.oldest, batch.messageCount)
		b.unread.Push(batch)
		b.latest = pipeBatch{}
	}
	for readBytes := writtenBytes - countUnreadBytes(b.pipe); b.unread.Len() > 0 && b.unread.Get(0).endBytes <= readBytes; {
		b.unread.Pop().finish()
	}
	b.isCheckScheduled = b.unread.Len() > 0
	if b.isCheckScheduled {
		time.AfterFunc(pipeCheckInterval, b.checkPipe)
	}
}
