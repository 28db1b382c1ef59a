package gateway_test

import (
	"testing"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestPayloadLimitEndsNoConnection(t *testing.T) {
	f := newFixture(t, gateway.Config{MaxPayloadBytes: 100})
	c := f.connect(newHello(""))
	c.send(f.newPublish(1, "a", wire.MaxPayloadBytes), f.newPublish(2, "a", 100))
	c.expectResult(wire.StatusInvalid, "1048576 bytes")
	c.expectResult(wire.StatusAcknowledged, "")

	// The fixture has one shard, so the refusal shows that the whole request was read.
	request := wire.SubscribeFilter{Start: wire.StartEarliest, Partition: wire.AllShards, Filter: []byte("#")}
	for shard := range wire.MaxFilterShardCount {
		request.Cursors = request.Cursors.Add(wire.Span{Shard: wire.ShardID(shard), Generation: 1})
	}
	c.send(&request)
	c.expectSubscribeFailure(wire.StatusInvalid, "cursor has shard 1")
}

func TestLatestIsTheNewestAcknowledgedMessageWhileTheFeedLags(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	c.subscribe(1, "a")
	const messageCount = 5
	for counter := range uint64(messageCount) {
		c.send(f.newPublish(counter+1, "a", 1))
		c.expectResult(wire.StatusAcknowledged, "")
		f.feeds = nil
	}
	reader := f.connect(newHello(""))
	reader.send(&wire.Subscribe{ID: 1, Start: wire.StartLatest, Topic: []byte("a")})
	var message wire.Message
	if reader.expectFrame(wire.TypeMessage, &message); message.Sequence != messageCount {
		t.Fatalf("first Sequence = %d, expected %d", message.Sequence, messageCount)
	}
}
