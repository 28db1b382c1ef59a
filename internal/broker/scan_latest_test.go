package broker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// scanLatest reads a shard from its start as a gateway does. It returns the messages as TOPIC:SEQUENCE.
func (s purgedShard) scanLatest(
	t *testing.T, pattern, selected string, later ...*archive,
) (messages []string, gapCount, resultCount int) {
	b := &Broker{cluster: wire.Cluster{ShardCount: 1}, shards: make([]*shard, 1)}
	b.archives = [][]*archive{later}
	request := scanRequest{latestOnly: filter.List{[]byte(selected)}}
	request.Filter, request.Cursor = []byte(pattern), wire.ShardCursor{Generation: 1}
	for ; request.Cursor.Offset < s.GetEndOffset(); resultCount++ {
		result := b.scanState(s.Shard, request.Cursor, &request)
		if result.Status != wire.FetchServed || result.Range.GetEnd() == request.Cursor {
			t.Fatalf("the scan %+v gives %+v, expected progress", request, result)
		}
		if result.Gap != wire.GapNone {
			gapCount++
		}
		for frames := result.Messages; len(frames) > 0; {
			_, body, frameBytes, err := wire.SplitFrame(frames, wire.MaxPeerBodyBytes)
			var message wire.FilterMessage
			if err != nil || message.Decode(body) != nil {
				t.Fatalf("the result %+v has a malformed message", result)
			}
			messages = append(messages, fmt.Sprintf("%s:%d", message.Topic, message.Position.Sequence))
			frames = frames[frameBytes:]
		}
		request.Cursor, request.Check = result.Range.GetEnd(), result.Check
	}
	return messages, gapCount, resultCount
}

func TestLatestScanHasOnlyTheNewestMessageOfSelectedTopics(t *testing.T) {
	// With more topics than a MatchFinder takes, the scan reads the stream.
	for _, otherCount := range []int{0, 300, 5000} {
		state := newPurgedShard()
		for index := range otherCount {
			state.publish(fmt.Sprintf("trip/other/%d", index), 1)
		}
		for range 2 {
			for range 3000 {
				state.publish("trip/1/location", 200)
			}
			state.publish("trip/1/event", 10)
			state.publish("trip/2/location", 10)
		}
		for pattern, expected := range map[string][]string{
			"trip/1/#":        {"trip/1/event:1", "trip/1/location:6000", "trip/1/event:2"},
			"trip/+/location": {"trip/1/location:6000", "trip/2/location:2"},
			"+/+/location":    {"trip/1/location:6000", "trip/2/location:2"},
		} {
			messages, gapCount, resultCount := state.scanLatest(t, pattern, "+/+/location")
			if !slices.Equal(messages, expected) || gapCount > 0 || (otherCount < 5000 && resultCount > 1) {
				t.Errorf("beside %d topics, the scan of %q has %v and %d gaps in %d results, expected %v and none",
					otherCount, pattern, messages, gapCount, resultCount, expected)
			}
		}
	}
}

func TestLatestScanReportsRemovalsOnlyOfOtherTopics(t *testing.T) {
	for name, remove := range map[string]func(purgedShard){
		"purge before the erasure": func(s purgedShard) { s.Apply(0, (&wire.PurgeCommand{Filter: []byte("#")}).Append(nil)) },
		"purge":                    func(s purgedShard) { s.purgeAndErase("#") },
		"expiry":                   func(s purgedShard) { s.advanceTime(70 * time.Second) },
	} {
		state := newPurgedShard()
		for _, name := range []string{"trip/1/location", "trip/2/location", "trip/2/event", "trip/1/location"} {
			state.publish(name, 10)
		}
		remove(state)
		for pattern, expectedGapCount := range map[string]int{"trip/+/location": 0, "trip/1/#": 0, "trip/2/#": 1} {
			messages, gapCount, _ := state.scanLatest(t, pattern, "trip/+/location")
			if gapCount != expectedGapCount || messages != nil {
				t.Errorf("after the %s, the scan of %q has %v and %d gaps, expected no message and %d",
					name, pattern, messages, gapCount, expectedGapCount)
			}
		}
	}
}

func TestLatestScanOmitsAMessageWithASuccessorInALaterArchive(t *testing.T) {
	later := &archive{shard: &shard{generation: 2}}
	later.state = *topic.New(topic.Config{Generation: 2, Retention: time.Minute, Pool: retention.NewPool(false)})
	later.state.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
	purgedShard{&later.state}.publish("trip/1/location", 10)
	later.state.Apply(0, []byte{byte(wire.CommandStop)})
	first := newPurgedShard()
	first.publish("trip/1/location", 10)
	first.publish("trip/2/location", 10)
	messages, _, _ := first.scanLatest(t, "trip/#", "trip/#", later)
	if expected := []string{"trip/2/location:1"}; !slices.Equal(messages, expected) {
		t.Errorf("the scan of the first generation has %v, expected %v", messages, expected)
	}
}

// The reader lacks a location, and has had the first of two events. All three have expired since a restart.
func TestLatestScanAfterARestartReportsOnlyAnUnacknowledgedEvent(t *testing.T) {
	stopped := newPurgedShard()
	var ends []wire.ShardCursor
	for _, name := range []string{"trip/1/location", "trip/1/event", "trip/1/event"} {
		stopped.publish(name, 10)
		ends = append(ends, wire.ShardCursor{Generation: 1, Offset: stopped.GetEndOffset()})
	}
	stopped.Apply(0, []byte{byte(wire.CommandStop)})
	next := purgedShard{topic.New(topic.Config{
		Generation: 2, StoppedGeneration: 1, Recreated: true, Inherits: true, Retention: time.Minute,
		Pool: retention.NewPool(false),
	})}
	next.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
	inheritance, _ := stopped.BuildInheritance(0, 1<<20)
	next.Apply(0, inheritance.Append(nil))
	next.Apply(0, []byte{byte(wire.CommandStartArchives)})
	next.advanceTime(10 * time.Minute)
	for acknowledgedEnd, expected := range map[wire.ShardCursor]wire.GapReason{
		{}: wire.GapExpired, ends[1]: wire.GapExpired, ends[2]: wire.GapRestart, {Generation: 2}: wire.GapRestart,
	} {
		request := scanRequest{latestOnly: filter.List{[]byte("trip/+/location")}, acknowledgedEnd: acknowledgedEnd}
		request.Filter, request.Cursor = []byte("trip/1/#"), wire.ShardCursor{Generation: 1}
		if reason := request.explainGap(next.Shard, 2); reason != expected {
			t.Errorf("with acknowledgedEnd=%v, the gap is %v, expected %v", acknowledgedEnd, reason, expected)
		}
	}
}
