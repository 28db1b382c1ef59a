package client

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestEventQueueKeepsEveryField(t *testing.T) {
	events := []clientcore.Event{
		{Kind: clientcore.EventMessage, Position: Position{Epoch: 1, Sequence: 2}, Topic: []byte{}, Content: bytes.Repeat([]byte("a"), eventChunkBytes)},
		{Kind: clientcore.EventMessage, Topic: []byte("b"), Content: []byte("c"), Span: wire.Span{Shard: 3, Generation: 4, StartOffset: 5, EndOffset: 6}},
		{Kind: clientcore.EventGap, Reason: wire.GapLost, IsBeforeSubscribe: true, Previous: Position{Epoch: 7, Sequence: 8}, Topic: []byte{}, Content: []byte("d")},
		{Kind: clientcore.EventProgress, NeedsAcknowledgment: true, Topic: []byte{}, Content: []byte("e")},
		{Kind: clientcore.EventSubscriptionEnded, Err: ErrClosed, Topic: []byte{}, Content: []byte{}},
	}
	var queue eventQueue
	for index := range events {
		queue.pushEvent(&events[index])
	}
	for index, expected := range events {
		if event := queue.popEvent(); !reflect.DeepEqual(event, expected) {
			t.Errorf("event %d = %.20v, expected %.20v", index, event, expected)
		}
	}
	if queue.byteCount != 0 || queue.chunks.Len() != 0 {
		t.Errorf("byteCount=%d in %d chunks, expected none", queue.byteCount, queue.chunks.Len())
	}
}

func TestQueuedEventsCountTowardTheLag(t *testing.T) {
	conn := new(Conn)
	s := &Subscription{conn: conn, topic: "a"}
	conn.calls.pushEvent(s, &clientcore.Event{Kind: clientcore.EventProgress})
	for _, unixMicro := range []int64{5, 6} {
		conn.calls.pushEvent(s, &clientcore.Event{Kind: clientcore.EventMessage, Content: (&wire.Content{UnixMicro: unixMicro}).Append(nil)})
	}
	expected := []wire.Backlog{{Filter: "a", MessageCount: 2, OldestUnixMicro: 5}}
	if backlogs, _ := conn.listBacklogs(); !reflect.DeepEqual(backlogs, expected) {
		t.Errorf("listBacklogs() = %v, expected %v", backlogs, expected)
	}
}
