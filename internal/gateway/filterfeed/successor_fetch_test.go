package filterfeed

import (
	"bytes"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// progressSink tracks the retained messages as the SDK does.
type progressSink struct {
	checkingSink
	progress subscription.RetainedCursor
}

func (s *progressSink) HandleFilterMessage(message wire.FilterMessage) bool {
	s.progress.AdvanceToRetained(message.Span.Shard, wire.MakeMessageKey(message.Topic, message.Position))
	return true
}

// No shard ever finishes, and the refusals of half of the reads leave room for further shards.
func TestResumeCanNameEveryUnfinishedShardOfAReadOfSuccessors(t *testing.T) {
	const shardCount = 2048
	name := bytes.Repeat([]byte("a"), wire.MaxTopicBytes)
	message := wire.RetainedMessage{Topic: name, Content: new(wire.Content).Append(nil)}
	key := wire.MakeMessageKey(name, message.Position)
	page := (&wire.RetainedList{Messages: []wire.RetainedMessage{message}, ContinueAfter: key}).Append(nil)
	f, readCount := newShardedFixture(t, shardCount), 0
	answers := f.handleProposals(func() wire.Result {
		if readCount++; readCount%2 == 0 {
			return wire.Result{Status: wire.StatusBusy}
		}
		return wire.Result{Position: wire.ShardCursor{Generation: routetest.Generation}.ConvertToPosition(), Value: page}
	})
	sink := &progressSink{checkingSink{test: t}, make(subscription.RetainedCursor)}
	request := wire.SubscribeFilter{Start: wire.StartRetained, Filter: []byte("#"), Partition: wire.AllShards}
	request.Retained = request.Retained.Add(0, wire.SuccessorRequestKey)
	f.RunOn(f.gateway.Process, func() {
		if _, err := f.feeds.Subscribe(sink, "", &request); err != nil {
			t.Fatal(err)
		}
	})
	for range 2500 {
		f.RunFor(time.Millisecond)
		f.brokers[0].Call(func() {
			for answers.Len() > 0 {
				answers.Pop()()
			}
		})
	}
	request.Filter = name
	for shard := range wire.ShardID(shardCount) {
		request.Cursors = request.Cursors.Add(wire.Span{Shard: shard})
	}
	if len(sink.progress) < shardCount/4 {
		t.Fatalf("%d of %d shards have delivered a message, expected at least a quarter", len(sink.progress), shardCount)
	}
	for shard, encoded := range sink.progress.EncodeProgress(request.CountSpareBytes()).All() {
		if !bytes.Equal(encoded, key) {
			t.Fatalf("the key of shard %d has only %d bytes among %d shards", shard, len(encoded), len(sink.progress))
		}
	}
}
