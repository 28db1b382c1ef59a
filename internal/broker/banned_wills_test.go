package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestBanDuringAnOutageCancelsTheInheritedWills(t *testing.T) {
	f, subjects := newFixture(t, 1, Config{}), []string{"driver"}
	heir := f.addBroker()
	content := wire.Content{Publisher: []byte(subjects[0])}
	will := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("will"), TimeToLiveMillis: 40_000, WillTopic: []byte("will"), Value: content.Append(nil)}
	f.send(f.gateway, 1, &wire.Propose{Generation: 1, Cookie: 1, Command: will.Append(nil)})
	heir.Call(func() { heir.broker.SetBannedSubjects(subjects) })
	f.recreateShard([]wire.NodeID{1}, 4)
	// The inheritance waits for its survivor, and so outlasts a sweep.
	f.setIsolated(1, true)
	f.publishTable()
	f.setIsolated(1, false)
	f.run(time.Minute)
	f.checkInheritedCount(1, 4)
	if endOffset := heir.broker.shards[0].state.GetEndOffset(); endOffset != 0 {
		t.Errorf("the shard has %d bytes of messages, expected no will", endOffset)
	}
}
