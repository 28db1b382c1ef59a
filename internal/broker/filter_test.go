package broker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// openFilterFeed opens a feed on all shards of broker 1.
func (f *fixture) openFilterFeed(id uint32, pattern string) {
	update := wire.UpdateFilterFeed{ID: id, Filter: []byte(pattern)}
	for shard := range f.cluster.ShardCount {
		update.Added = update.Added.Add(wire.Span{Shard: wire.ShardID(shard)})
	}
	f.send(f.gateway, 1, &update)
}

// recordFilterProgress collects the spans of each frame of kind.
func (f *fixture) recordFilterProgress(kind wire.ProgressKind) *[][]wire.Span {
	frames := new([][]wire.Span)
	f.gateway.links.Handle(wire.TypeFilterProgress, func(_ link.Session, body []byte) error {
		var progress wire.FilterProgress
		err := progress.Decode(body)
		if progress.Kind == kind {
			*frames = append(*frames, slices.Collect(progress.Spans.All()))
		}
		return err
	})
	return frames
}

func recordWideFilterLimits(gateway *testNode) *[]wire.WideFilterLimit {
	limits := new([]wire.WideFilterLimit)
	gateway.links.Handle(wire.TypeWideFilterLimit, func(_ link.Session, body []byte) error {
		*limits = append(*limits, wire.WideFilterLimit{})
		return (*limits)[len(*limits)-1].Decode(body)
	})
	return limits
}

func TestFilterFeedGetsOneClosureForAllShardsThatCloseTogether(t *testing.T) {
	const shardCount, feedCount = 8, 3
	f := newFixture(t, shardCount, Config{})
	closures := f.recordFilterProgress(wire.ProgressClosure)
	for id := range uint32(feedCount) {
		f.openFilterFeed(id, fmt.Sprint("phone/", id, "/#"))
	}
	b := f.brokers[0].broker
	f.brokers[0].Call(func() {
		for _, s := range b.shards {
			s.closeAllFeeds()
		}
	})
	f.run(50 * time.Millisecond)
	if len(*closures) != feedCount || len((*closures)[0]) != shardCount {
		t.Errorf("closures = %v, expected %d frames of %d shards", *closures, feedCount, shardCount)
	}
	if len(b.filters.byKey) != 0 || b.filters.wideCost != 0 || !b.filters.trie.IsEmpty() {
		t.Errorf("%d feeds with wideCost=%d remain, expected none", len(b.filters.byKey), b.filters.wideCost)
	}
}

func TestFilterFeedOpensAfterItsLastMatch(t *testing.T) {
	f := newFixture(t, 1, Config{})
	watermarks, state := f.recordFilterProgress(wire.ProgressWatermark), &f.brokers[0].broker.shards[0].state
	f.publish("other", 100)
	matchOffset := state.GetEndOffset()
	f.publish("phone/1/in", 100)
	f.publish("other", 100)
	f.openFilterFeed(1, "phone/1/#")
	f.openFilterFeed(2, "phone/2/#")
	expected := [][]wire.Span{
		{{Generation: 1, StartOffset: matchOffset + 1, EndOffset: state.GetEndOffset()}},
		{{Generation: 1, EndOffset: state.GetEndOffset()}},
	}
	if !slices.EqualFunc(*watermarks, expected, slices.Equal) {
		t.Errorf("watermarks = %v, expected %v", *watermarks, expected)
	}
}

func TestBrokerAnnouncesADrainingGatewayAsLost(t *testing.T) {
	f := newFixture(t, 1, Config{})
	recordWideFilterLimits(f.gateway)
	limits := recordWideFilterLimits(f.startGateway(101))
	f.run(time.Second)
	f.gateway.Call(func() {
		for peer := range f.gateway.links.ListPeers() {
			peer.Send(&wire.GatewayDrain{})
		}
	})
	if f.run(10 * time.Millisecond); !slices.Contains(*limits, wire.WideFilterLimit{HasLostGateway: true}) {
		t.Errorf("limits = %+v at another gateway, expected one with HasLostGateway", *limits)
	}
}

func TestBrokerAnnouncesItsLimitOfWideFeeds(t *testing.T) {
	const shardCount = 4
	keys, _ := wire.ParseShardKeys("trip/+")
	f := newFixture(t, shardCount, Config{}, func(f *fixture) { f.cluster.ShardKeys = keys })
	f.recordFilterProgress(wire.ProgressWatermark)
	limits := recordWideFilterLimits(f.gateway)
	f.brokers[0].broker.filters.wideCost = maxWideFeedCost - 2*(wideFeedCost+shardCount)
	f.openFilterFeed(1, "phone/1/#")
	f.openFilterFeed(2, "trip/2/#")
	f.run(time.Second)
	if len(*limits) > 0 {
		t.Fatalf("limits = %+v with one wide feed, expected none", *limits)
	}
	f.openFilterFeed(3, "phone/3/#")
	laterLimits := recordWideFilterLimits(f.startGateway(101))
	f.run(time.Second)
	f.gateway.Kill()
	f.run(5 * time.Second)
	// Each of the three brokers announces the lost gateway, and the first then that its feeds are gone.
	lost := wire.WideFilterLimit{HasLostGateway: true}
	expected := []wire.WideFilterLimit{{HasMaxFeeds: true}, {HasMaxFeeds: true, HasLostGateway: true}, lost, lost, lost}
	if !slices.Equal(*limits, expected[:1]) || !slices.Equal(*laterLimits, expected) {
		t.Errorf("limits = %+v, and %+v for a later gateway, expected %+v", *limits, *laterLimits, expected)
	}
}

func TestBrokerAnnouncesItsLimitOfWideSessions(t *testing.T) {
	const freeBytes = 1000
	f := newFixture(t, 1, Config{})
	limits := recordWideFilterLimits(f.gateway)
	f.brokers[0].broker.memory.ledger.WideSessionBytes = maxWideSessionBytes - freeBytes
	for _, step := range []struct {
		flags                     wire.PublishFlags
		valueBytes, expectedCount int
	}{
		{0, freeBytes, 0},
		{wire.RecordHasWideFilter, freeBytes - 1, 0},
		{wire.RecordHasWideFilter, freeBytes, 1},
		{0, freeBytes, 2},
	} {
		command := wire.RecordCommand{
			Operation: wire.RecordPut, Key: []byte("phone"), Value: make([]byte, step.valueBytes), WillFlags: step.flags,
		}
		f.proposeTogether(command.Append(nil))
		expected := []wire.WideFilterLimit{{HasMaxSessions: true}, {}}[:step.expectedCount]
		if !slices.Equal(*limits, expected) {
			t.Fatalf("limits = %+v after %+v, expected %+v", *limits, step, expected)
		}
	}
}
