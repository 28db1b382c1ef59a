package broker

import (
	"fmt"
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

// isWillPublishedAfterBan bans a subject 2 s into an outage of 6 s. Its wills are due dueDelay after the start of that outage.
func isWillPublishedAfterBan(t *testing.T, shardCount, willCount int, dueDelay time.Duration) bool {
	isPublished, _ := runBanInAnOutage(t, shardCount, willCount, dueDelay)
	return isPublished
}

// runBanInAnOutage is isWillPublishedAfterBan. hasDueEntry is set if the leader has appended an entry from the start
// of the outage until the ban, which the other replicas could hold too.
func runBanInAnOutage(t *testing.T, shardCount, willCount int, dueDelay time.Duration) (isPublished, hasDueEntry bool) {
	f, subjects := newFixture(t, shardCount, Config{}), []string{"driver"}
	f.run(time.Second)
	content := wire.Content{Publisher: []byte(subjects[0])}
	for index := range willCount {
		will := wire.RecordCommand{Operation: wire.RecordPut, Key: fmt.Append(nil, "will", index), TimeToLiveMillis: 2000, WillTopic: []byte("will"), Value: content.Append(nil)}
		f.proposeCommand(will.Append(nil), 0)
	}
	f.run(2*time.Second - dueDelay)
	f.setIsolated(2, true)
	f.setIsolated(3, true)
	leader := f.brokers[0].broker.shards[0].group
	lastIndex := leader.GetLastIndex()
	f.run(2 * time.Second)
	hasDueEntry = leader.GetLastIndex() != lastIndex
	if f.brokers[0].broker.shards[0].state.GetEndOffset() != 0 {
		t.Fatal("a will was published without a majority")
	}
	for _, node := range f.brokers {
		node.Call(func() { node.broker.SetBannedSubjects(subjects) })
	}
	f.run(4 * time.Second)
	f.setIsolated(2, false)
	f.setIsolated(3, false)
	f.run(20 * time.Second)
	return f.brokers[0].broker.shards[0].state.GetEndOffset() != 0, hasDueEntry
}

func TestBanInAnOutageCancelsTheWillsThatFallDueAfterIt(t *testing.T) {
	for dueDelay := 400 * time.Millisecond; dueDelay < time.Second; dueDelay += 50 * time.Millisecond {
		for _, willCount := range []int{1, 1000} {
			if isWillPublishedAfterBan(t, 10, willCount, dueDelay) {
				t.Errorf("one of %d wills with dueDelay=%s was published after the ban", willCount, dueDelay)
			}
		}
	}
}

// A will that was due before its shard had the ban is like a publish in flight: a majority may already hold it.
func TestWillThatWasDueBeforeABanIsPublished(t *testing.T) {
	var publishedCount int
	for dueDelay := 500 * time.Millisecond; dueDelay > 0; dueDelay -= 50 * time.Millisecond {
		if isWillPublishedAfterBan(t, 1, 1, dueDelay) {
			publishedCount++
		}
	}
	if publishedCount == 0 {
		t.Error("none of 10 wills that fell due in the first 0.5 s of the outage was published")
	}
}

func TestFirstEntryOfATermPublishesNoWillOfABannedSubject(t *testing.T) {
	var publishedCount, caseCount int
	for dueDelay := 500 * time.Millisecond; dueDelay > 0; dueDelay -= 25 * time.Millisecond {
		isPublished, hasDueEntry := runBanInAnOutage(t, 1, 1, dueDelay)
		if hasDueEntry {
			continue
		}
		if caseCount++; isPublished {
			publishedCount++
		}
	}
	if caseCount == 0 {
		t.Fatal("the leader appended an entry in every outage, expected some without one")
	}
	if publishedCount > 0 {
		t.Errorf("%d of %d wills were published by an entry that followed the ban", publishedCount, caseCount)
	}
}

// The subject connects again after an unban, and the shard's leader then fails.
func TestNewLeaderCancelsALaterWillOnlyIfItLacksTheUnban(t *testing.T) {
	for _, hasUnban := range []bool{true, false} {
		f, subjects := newFixture(t, 1, Config{}), []string{"driver"}
		for _, node := range f.brokers {
			node.Call(func() { node.broker.SetBannedSubjects(subjects) })
		}
		f.run(2 * time.Second)
		for index, node := range f.brokers {
			if index == 0 || hasUnban {
				node.Call(func() { node.broker.SetBannedSubjects(nil) })
			}
		}
		content := wire.Content{Publisher: []byte(subjects[0])}
		will := wire.RecordCommand{
			Operation: wire.RecordPut, Key: []byte("will"), TimeToLiveMillis: 5000, WillTopic: []byte("will"),
			Value: content.Append(nil),
		}
		f.proposeCommand(will.Append(nil), 0)
		f.run(time.Second)
		f.setIsolated(1, true)
		f.run(20 * time.Second)
		if isPublished := f.brokers[1].broker.shards[0].state.GetEndOffset() != 0; isPublished != hasUnban {
			t.Errorf("hasUnban=%t: isPublished=%t, expected the same", hasUnban, isPublished)
		}
	}
}
