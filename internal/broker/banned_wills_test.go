package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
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

func TestBanCancelsAWillThatFallsDueInAnOutage(t *testing.T) {
	var publishedCount int
	for age := 1500 * time.Millisecond; age < 2*time.Second; age += 50 * time.Millisecond {
		f, subjects := newFixture(t, 1, Config{}), []string{"driver"}
		f.run(time.Second)
		content := wire.Content{Publisher: []byte(subjects[0])}
		will := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("will"), TimeToLiveMillis: 2000, WillTopic: []byte("will"), Value: content.Append(nil)}
		f.proposeCommand(will.Append(nil), age)
		f.setIsolated(2, true)
		f.setIsolated(3, true)
		f.run(2 * time.Second)
		if f.brokers[0].broker.shards[0].state.GetEndOffset() != 0 {
			t.Fatal("the will was published without a majority")
		}
		for _, node := range f.brokers {
			node.Call(func() { node.broker.SetBannedSubjects(subjects) })
		}
		f.run(4 * time.Second)
		f.setIsolated(2, false)
		f.setIsolated(3, false)
		f.run(20 * time.Second)
		if f.brokers[0].broker.shards[0].state.GetEndOffset() != 0 {
			publishedCount++
		}
	}
	knownbug.Expect(t, "QFX-2", publishedCount > 0, "%d of 10 wills were published after the ban", publishedCount)
}
