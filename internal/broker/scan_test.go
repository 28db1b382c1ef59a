package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestScanOfErasedMessagesHasAGapOnlyForAMissedMatch(t *testing.T) {
	state := topic.New(topic.Config{Generation: 1, Retention: time.Minute, Pool: retention.NewPool(false)})
	state.Apply(0, wire.AppendVersionCommand(nil, wire.VersionCompleteErasure))
	var offsets []uint64
	publish := func(names ...string) {
		for _, name := range names {
			offsets = append(offsets, state.EndOffset())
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
		{"+/status", offsets[0], wire.GapNone, state.EndOffset()},
		{"4/+", offsets[0], wire.GapNone, state.EndOffset()},
		{"1/+", offsets[0], wire.GapPurged, state.EndOffset()},
		{"1/+", offsets[1], wire.GapNone, state.EndOffset()},
		{"2/+", offsets[1], wire.GapPurged, state.EndOffset()},
		// A gap precedes the messages of its result, so this one ends before the removed match.
		{"#", offsets[2], wire.GapNone, offsets[3]},
		{"#", offsets[3], wire.GapPurged, state.EndOffset()},
		{"#", offsets[4], wire.GapNone, state.EndOffset()},
	} {
		cursor := wire.ShardCursor{Generation: 1, Offset: test.offset}
		result := new(Broker).scanState(state, cursor, &wire.Scan{Filter: []byte(test.pattern)})
		if result.Gap != test.expectedGap || result.Range.EndOffset != test.expectedEndOffset || len(result.Messages) == 0 {
			t.Errorf("the scan of %q from offset %d gives %+v, expected messages up to offset %d after the gap %q",
				test.pattern, test.offset, result, test.expectedEndOffset, test.expectedGap)
		}
	}
}
