package topic_test

import (
	"bytes"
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
