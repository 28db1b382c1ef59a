package client

import "testing"

func TestNoticeDoesNotPauseASmallReceiveBuffer(t *testing.T) {
	notice := delivery{err: &GapError{IsBeforeSubscribe: true}}
	queue := newReceiveQueue("state/#", 1, new(backlogTracker))
	if queue.push(&notice); queue.isFull.Load() {
		t.Error("a notice has filled the queue, so the resume would repeat it instead of the next message")
	}
	if queue.push(&delivery{}); !queue.isFull.Load() {
		t.Error("a message has not filled the queue, expected it to")
	}
	queue = newReceiveQueue("state/#", 1, new(backlogTracker))
	for range minNoticeLimitBytes / deliveryOverheadBytes {
		queue.push(&notice)
	}
	if !queue.isFull.Load() {
		t.Errorf("%d bytes of notices have not filled the queue, expected them to", queue.queuedBytes)
	}
}
