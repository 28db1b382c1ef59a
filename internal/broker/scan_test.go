package broker

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestScanOfErasedMessagesHasAGapOnlyForAMissedMatch(t *testing.T) {
	state := topic.New(topic.Config{Generation: 1, Retention: time.Minute, Pool: retention.NewPool(false)})
	state.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
	var offsets []uint64
	publish := func(names ...string) {
		for _, name := range names {
			offsets = append(offsets, state.GetEndOffset())
			header := wire.PublishHeader{Counter: uint64(len(offsets))}
			state.Apply(0, (&wire.PublishCommand{PublishHeader: header, Topic: []byte(name), Content: []byte("x")}).Append(nil))
		}
	}
	publish("1/location", "2/location", "1/status", "3/location", "2/status")
	state.Apply(0, (&wire.PurgeCommand{Filter: []byte("+/location")}).Append(nil))
	publish("1/location", "4/location")
	state.ContinueErasure(topic.ErasureStepBytes)

	for _, test := range []struct {
		pattern           string
		offset            uint64
		expectedGap       wire.GapReason
		expectedEndOffset uint64
	}{
		{"+/status", offsets[0], wire.GapNone, state.GetEndOffset()},
		{"4/+", offsets[0], wire.GapNone, state.GetEndOffset()},
		{"1/+", offsets[0], wire.GapPurged, state.GetEndOffset()},
		{"1/+", offsets[1], wire.GapNone, state.GetEndOffset()},
		{"2/+", offsets[1], wire.GapPurged, state.GetEndOffset()},
		// A gap precedes the messages of its result, so this one ends before the removed match.
		{"#", offsets[2], wire.GapNone, offsets[3]},
		{"#", offsets[3], wire.GapPurged, state.GetEndOffset()},
		{"#", offsets[4], wire.GapNone, state.GetEndOffset()},
	} {
		cursor := wire.ShardCursor{Generation: 1, Offset: test.offset}
		result := new(Broker).scanState(state, cursor, &scanRequest{Scan: wire.Scan{Filter: []byte(test.pattern)}})
		if result.Gap != test.expectedGap || result.Range.EndOffset != test.expectedEndOffset || len(result.Messages) == 0 {
			t.Errorf("the scan of %q from offset %d gives %+v, expected messages up to offset %d after the gap %q",
				test.pattern, test.offset, result, test.expectedEndOffset, test.expectedGap)
		}
	}
}

// scanAll reads a shard's stream as a gateway does, and returns the number of results and of gaps among them.
func scanAll(t *testing.T, state *topic.Shard, pattern string, betweenScans func()) (resultCount, gapCount int) {
	request := wire.Scan{Cursor: wire.ShardCursor{Generation: 1}, Filter: []byte(pattern)}
	for ; request.Cursor.Offset < state.GetEndOffset(); resultCount++ {
		result := new(Broker).scanState(state, request.Cursor, &scanRequest{Scan: request})
		if result.Status != wire.FetchServed || result.Range.GetEnd() == request.Cursor && result.Check == request.Check {
			t.Fatalf("the scan %+v gives %+v, expected progress", request, result)
		}
		if result.Gap != wire.GapNone {
			gapCount++
		}
		request.Cursor, request.Check = result.Range.GetEnd(), result.Check
		betweenScans()
	}
	return resultCount, gapCount
}

// purgedShard is a shard that erases completely.
type purgedShard struct{ *topic.Shard }

func newPurgedShard() purgedShard {
	state := topic.New(topic.Config{Generation: 1, Retention: time.Minute, Pool: retention.NewPool(false)})
	state.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
	return purgedShard{state}
}

func (s purgedShard) publish(name string, contentBytes int) {
	command := wire.PublishCommand{Topic: []byte(name), Content: bytes.Repeat([]byte("x"), contentBytes)}
	command.Counter = s.GetEndOffset() + 1
	s.Apply(0, command.Append(nil))
}

func (s purgedShard) purgeAndErase(pattern string) {
	s.Apply(0, (&wire.PurgeCommand{Filter: []byte(pattern)}).Append(nil))
	for s.NeedsErasure() {
		s.ContinueErasure(topic.ErasureStepBytes)
	}
}

func TestEachPurgeGivesOneGapInAScanOfManyResults(t *testing.T) {
	state := newPurgedShard()
	for range 20 {
		state.publish("trip/location", 10)
		state.publish("trip/fare", 10)
		state.publish("trip/status", maxScanResultBytes)
	}
	state.purgeAndErase("trip/location")
	if resultCount, gapCount := scanAll(t, state.Shard, "trip/#", func() {}); resultCount < 20 || gapCount != 1 {
		t.Errorf("%d of %d results have a gap, expected 1 of at least 20", gapCount, resultCount)
	}
	purgeFares := sync.OnceFunc(func() { state.purgeAndErase("trip/fare") })
	if _, gapCount := scanAll(t, state.Shard, "trip/#", purgeFares); gapCount != 2 {
		t.Errorf("%d results have a gap if a second purge follows the first result, expected 2", gapCount)
	}
}

func TestScanOfAShardWithManyTopicsHasAGapOnlyForAMissedMatch(t *testing.T) {
	state := newPurgedShard()
	state.publish("driver/location", 1)
	for index := range 140_000 {
		state.publish(fmt.Sprint("trip/", index), 1)
	}
	state.publish("rider/location", 1)
	state.purgeAndErase("+/location")
	for pattern, expected := range map[string]int{"trip/+": 0, "rider/+": 1} {
		if _, gapCount := scanAll(t, state.Shard, pattern, func() {}); gapCount != expected {
			t.Errorf("the scan of %q has %d gaps, expected %d", pattern, gapCount, expected)
		}
	}
}

func TestScanOfANarrowFilterSkipsOtherTraffic(t *testing.T) {
	state := newPurgedShard()
	for index := range 10 {
		state.publish("phone/7/in", 1)
		for range 1000 {
			state.publish(fmt.Sprint("phone/", 10+index, "/in"), 1000)
		}
	}
	request := &scanRequest{Scan: wire.Scan{Filter: []byte("phone/7/#")}}
	result := new(Broker).scanState(state.Shard, wire.ShardCursor{Generation: 1}, request)
	messageCount := bytes.Count(result.Messages, []byte("phone/7/in"))
	if messageCount != 10 || result.Range.EndOffset != state.GetEndOffset() {
		t.Errorf("one scan has %d messages up to offset %d, expected 10 up to %d",
			messageCount, result.Range.EndOffset, state.GetEndOffset())
	}
}

// BenchmarkDenseScan reads a shard with few enough topics for a topic.MatchFinder, all of which match.
func BenchmarkDenseScan(b *testing.B) {
	const messageCount = 30_000
	state := newPurgedShard()
	for index := range messageCount {
		state.publish(fmt.Sprint("trip/", index%30), 500)
	}
	broker, request := new(Broker), &scanRequest{Scan: wire.Scan{Filter: []byte("trip/#")}}
	for b.Loop() {
		for cursor := (wire.ShardCursor{Generation: 1}); cursor.Offset < state.GetEndOffset(); {
			cursor.Offset = broker.scanState(state.Shard, cursor, request).Range.EndOffset
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*messageCount), "ns/message")
}

// The walk over the topics takes several scans, between which further topics get their first match.
func TestSparseScanOfAShardWithManyTopicsSkipsOtherTraffic(t *testing.T) {
	const topicCount, roundCount = 10_000, 20
	state, publishedCount := newPurgedShard(), roundCount
	for index := range topicCount * roundCount {
		state.publish(fmt.Sprint("phone/", index%topicCount, "/in"), 100)
	}
	request := &scanRequest{Scan: wire.Scan{Cursor: wire.ShardCursor{Generation: 1}, Filter: []byte("+/9000/#")}}
	messageCount, resultCount := 0, 0
	for ; request.Cursor.Offset < state.GetEndOffset(); resultCount++ {
		if resultCount > 0 {
			state.publish(fmt.Sprint("phone/9000/", resultCount), 1)
			publishedCount++
		}
		result := new(Broker).scanState(state.Shard, request.Cursor, request)
		messageCount += bytes.Count(result.Messages, []byte("phone/9000/"))
		request.Cursor = result.Range.GetEnd()
	}
	if messageCount != publishedCount || resultCount > 4 {
		t.Errorf("%d results have %d messages, expected at most 4 with %d", resultCount, messageCount, publishedCount)
	}
}
