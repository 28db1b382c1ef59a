package topic_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestConsumerFilterLastsAsLongAsItsRecords(t *testing.T) {
	f, selector := newFixture(t, topic.Config{}), topic.Selector{Filter: []byte("job/+")}
	expectGap := func(name string, offset uint64, expected wire.GapReason) {
		t.Helper()
		reason, _ := f.FindExpiredMatch(selector, offset, wire.RemovalCheck{})
		checkEqual(t, name, reason, expected)
	}
	f.publish("job/1", encodeContent("x"))
	f.advance(time.Hour)
	offset := f.GetEndOffset()
	for _, key := range []string{"first", "second"} {
		f.operate(wire.RecordCommand{Operation: wire.RecordPut, Key: []byte(key), Filter: selector.Filter}, wire.StatusAcknowledged)
	}
	f.publish("other", encodeContent("x"))
	f.advance(72 * time.Hour)

	snapshot, chargedBytes := f.AppendSnapshot(nil), f.CountChargedTableBytes()
	checkEqual(t, "Restore error", f.Restore(snapshot), nil)
	checkEqual(t, "the restored snapshot is equal", bytes.Equal(f.AppendSnapshot(nil), snapshot), true)
	checkEqual(t, "restored charges", f.CountChargedTableBytes(), chargedBytes)
	expectGap("gap for a match that was forgotten before the first record", 0, wire.GapExpired)

	f.operate(wire.RecordCommand{Operation: wire.RecordDelete, Key: []byte("first")}, wire.StatusAcknowledged)
	f.operate(wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("second")}, wire.StatusAcknowledged)
	expectGap("gap with one record left", offset, wire.GapNone)
	f.operate(wire.RecordCommand{Operation: wire.RecordDelete, Key: []byte("second")}, wire.StatusAcknowledged)
	expectGap("gap without a record", offset, wire.GapExpired)
	checkEqual(t, "charges without a record", f.CountChargedTableBytes(), 0)
}

// The rule has expired another topic. Whether it has also expired a match is in the back links, which the replica lacks.
func TestStartOfANewCursorWaitsForAMissingRange(t *testing.T) {
	const window = time.Minute
	f := newFixture(t, topic.Config{Retention: window})
	f.Apply(0, (&wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: "+/location", Retention: wire.MinRuleRetention}}}).Append(nil))
	f.publish("driver/location", encodeContent("expired"))
	f.advance(2 * wire.MinRuleRetention)
	f.publish("rider/location", encodeContent("stored"))
	replica := newFixture(t, topic.Config{Retention: window})
	checkEqual(t, "Restore error", replica.Restore(f.AppendSnapshot(nil)), nil)
	read := wire.RecordCommand{Operation: wire.RecordGetOrStart, Key: []byte("checkpoint"), Filter: []byte("rider/+")}
	f.operate(read, wire.StatusAcknowledged)
	replica.operate(read, wire.StatusBusy)
	copyRange(f.Shard, replica.Shard, 0, f.CountStreamBytes())
	replica.operate(read, wire.StatusAcknowledged)
}

// The key of a deep filter is that of its first levels, so other filters use the pin that stands in for it.
func TestDeepConsumerFilterHidesNoGapAfterARestart(t *testing.T) {
	const wideFilter, siblingFilter = "a/b/c/d/e/f/#", "a/b/c/d/e/f/+/y"
	source := newFixture(t, topic.Config{})
	checkpoint := wire.RecordCommand{Operation: wire.RecordPut, Filter: []byte("a/b/c/d/e/f/+/x")}
	source.operate(checkpoint, wire.StatusAcknowledged)
	source.publish("a/b/c/d/e/f/1/y", encodeContent("missed"))
	missedEndOffset := source.GetEndOffset()
	source.advance(time.Hour)
	source.publish("other", encodeContent("x"))
	source.Apply(source.now, []byte{byte(wire.CommandStop)})

	f := newFixture(t, topic.Config{
		Generation: testGeneration + 1, StoppedGeneration: testGeneration, Recreated: true, Inherits: true,
	})
	inheritance, _ := source.BuildInheritance(0, 1<<20)
	f.applyAll([][]byte{inheritance.Append(nil), startArchivesCommand}, wire.StatusAcknowledged)
	f.Apply(2*testRetention, tickCommand)
	for _, pattern := range []string{wideFilter, siblingFilter} {
		selector, cursor := topic.Selector{Filter: []byte(pattern)}, wire.ShardCursor{Generation: testGeneration}
		checkEqual(t, "gap of "+pattern+" before the message", f.ExplainScanGap(selector, cursor), wire.GapExpired)
		cursor.Offset = missedEndOffset
		checkEqual(t, "gap of "+pattern+" after the message", f.ExplainScanGap(selector, cursor), wire.GapRestart)
	}
}

// The filter has no expired match, so only a redelivery can cause a gap, and only for the group that it was for.
func TestExpiredRedeliveryIsAGapOnlyForItsGroup(t *testing.T) {
	// docs/group-operations.md states maxExactGroupCount. Beyond it, every group gets the notice.
	const pattern, maxExactGroupCount = "job/+", 32
	formatGroupID := func(index int) string { return fmt.Sprintf("%0*x", wire.GroupIDBytes, index) }
	for _, version := range []int{wire.MinPeerProtocolVersion, wire.PeerProtocolVersion} {
		for _, redeliveredCount := range []int{0, 2, maxExactGroupCount, maxExactGroupCount + 1, 100} {
			f := newFixtureOfVersion(t, topic.Config{}, version)
			f.pinFilter(pattern, "service", 1)
			const absentIndex = 100
			for index := range redeliveredCount {
				f.publish(string(wire.FormatRedeliveryTopic(formatGroupID(index), []byte("job/1"))), encodeContent("x"))
			}
			f.publish("other", encodeContent("x"))
			f.advance(30 * time.Minute)
			checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
			f.Apply(f.now, []byte{byte(wire.CommandStop)})

			heir := newFixture(t, topic.Config{
				Generation: testGeneration + 1, StoppedGeneration: testGeneration, Recreated: true, Inherits: true,
			})
			inheritance, _ := f.BuildInheritance(0, 1<<20)
			heir.applyAll([][]byte{inheritance.Append(nil), startArchivesCommand}, wire.StatusAcknowledged)
			heir.Apply(2*testRetention, tickCommand)
			checkEqual(t, "Restore error", heir.Restore(heir.AppendSnapshot(nil)), nil)
			for index := range absentIndex + 1 {
				isMissed := index < redeliveredCount
				expectsGap := isMissed || redeliveredCount > maxExactGroupCount
				name := fmt.Sprintf("gap of group %d at version %d with %d redeliveries", index, version, redeliveredCount)
				selector := topic.Selector{Filter: []byte(pattern), GroupID: []byte(formatGroupID(index))}
				reason, _ := f.FindExpiredMatch(selector, 0, wire.RemovalCheck{})
				checkEqual(t, name, reason == wire.GapExpired, expectsGap)
				reason = heir.ExplainScanGap(selector, wire.ShardCursor{Generation: testGeneration})
				checkEqual(t, name+" after a restart", reason == wire.GapExpired, expectsGap)
			}
		}
	}
}
