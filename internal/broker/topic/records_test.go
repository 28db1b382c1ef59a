package topic_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

func encodeContent(payload string) []byte {
	return (&wire.Content{Payload: []byte(payload)}).Append(nil)
}

// operate applies a command, by default to the key "key", and checks its status.
func (f *fixture) operate(command wire.RecordCommand, expected wire.Status) (version wire.RecordVersion, value string) {
	f.t.Helper()
	if command.Key == nil {
		command.Key = []byte("key")
	}
	status, position, encoded := f.Apply(f.now, command.Append(nil))
	checkEqual(f.t, fmt.Sprintf("status of operation %d", command.Operation), status, expected)
	return wire.RecordVersion(position), string(encoded)
}

func TestRecordVersionsFenceWriters(t *testing.T) {
	f := newFixture(t, topic.Config{})
	create := wire.RecordCommand{Operation: wire.RecordSwap, Request: 1, Value: []byte("first")}
	first, _ := f.operate(create, wire.StatusAcknowledged)
	repeated, _ := f.operate(create, wire.StatusAcknowledged)
	checkEqual(t, "version after a repeated request", repeated, first)

	current, value := f.operate(wire.RecordCommand{Operation: wire.RecordSwap, Request: 2}, wire.StatusConflict)
	checkEqual(t, "version in a conflict", current, first)
	checkEqual(t, "value in a conflict", value, "first")

	second, _ := f.operate(wire.RecordCommand{Operation: wire.RecordSwap, Expected: first, Value: []byte("second")}, wire.StatusAcknowledged)
	f.operate(create, wire.StatusConflict)
	f.operate(wire.RecordCommand{Operation: wire.RecordRenew, Expected: first}, wire.StatusConflict)
	f.operate(wire.RecordCommand{Operation: wire.RecordDelete, Expected: first}, wire.StatusConflict)
	f.advance(24 * time.Hour)
	_, value = f.operate(wire.RecordCommand{}, wire.StatusAcknowledged)
	checkEqual(t, "value", value, "second")

	f.operate(wire.RecordCommand{Operation: wire.RecordDelete, Expected: second}, wire.StatusAcknowledged)
	checkEqual(t, "CountMemoryBytes()", f.CountMemoryBytes(), 0)
	third, _ := f.operate(wire.RecordCommand{Operation: wire.RecordPut, TimeToLiveMillis: 1001}, wire.StatusAcknowledged)
	checkEqual(t, "versions increase after a deletion", second.Sequence < third.Sequence, true)
	f.advance(1001 * time.Millisecond)
	expired, _ := f.operate(wire.RecordCommand{}, wire.StatusAcknowledged)
	checkEqual(t, "version after the time to live", expired, wire.RecordVersion{})
}

func TestWillIsPublishedOnce(t *testing.T) {
	will := wire.RecordCommand{Operation: wire.RecordSwap, Request: 1, TimeToLiveMillis: 1000, WillTopic: []byte("status"), Value: encodeContent("offline")}
	for _, test := range []struct {
		name         string
		next         wire.RecordCommand
		expectedTime time.Duration
	}{
		{"lease expires", wire.RecordCommand{}, time.Second},
		{"lease is renewed", wire.RecordCommand{Operation: wire.RecordRenew, TimeToLiveMillis: 1000}, 1500 * time.Millisecond},
		{"on command", wire.RecordCommand{Operation: wire.RecordRenew}, 500 * time.Millisecond},
		{"cancelled", wire.RecordCommand{Operation: wire.RecordPut, TimeToLiveMillis: 60_000}, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, topic.Config{})
			test.next.Expected, _ = f.operate(will, wire.StatusAcknowledged)
			f.advance(500 * time.Millisecond)
			f.operate(test.next, wire.StatusAcknowledged)
			checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
			f.advance(wire.MaxTransitAge)
			f.Apply(f.now, will.Append(nil))
			f.advance(time.Hour)
			checkEqual(t, "GetNextDeadline()", f.GetNextDeadline(), stream.Never)
			if test.expectedTime == 0 {
				checkEqual(t, "message count", len(f.messages), 0)
				return
			}
			checkEqual(t, "message count", len(f.messages), 1)
			expected := wire.Content{UnixMicro: test.expectedTime.Microseconds(), Payload: []byte("offline")}
			checkEqual(t, "content", string(f.messages[0].Content), string(expected.Append(nil)))
		})
	}
}

func (f *fixture) listRetained(operation wire.RecordOperation, key string) (names []string) {
	var list wire.RetainedList
	for isFirst := true; isFirst || len(list.ContinueAfter) > 0; isFirst = false {
		_, value := f.operate(wire.RecordCommand{Operation: operation, Key: []byte(key), Value: list.ContinueAfter}, wire.StatusAcknowledged)
		checkEqual(f.t, "Decode error", list.Decode([]byte(value)), nil)
		for _, message := range list.Messages {
			names = append(names, string(message.Topic))
		}
	}
	return names
}

func TestRetainedMessagesOutliveTheWindow(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for _, name := range []string{"a/2", "a/1/x", "a", "b", "a/1", "a/deleted"} {
		f.tryPublish(name, wire.PublishRetain, encodeContent(string(make([]byte, 40_000))))
	}
	f.tryPublish("a/deleted", wire.PublishRetain, encodeContent(""))
	f.advance(time.Hour)
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	for filter, expected := range map[string][]string{"a/#": {"a", "a/1", "a/1/x", "a/2"}, "a/+": {"a/1", "a/2"}, "+": {"a", "b"}, "c/#": nil} {
		if names := f.listRetained(wire.RecordListRetained, filter); !slices.Equal(names, expected) {
			t.Errorf("filter %s lists %v, expected %v", filter, names, expected)
		}
	}
	checkEqual(t, "retained messages of a/1", len(f.listRetained(wire.RecordGetRetained, "a/1")), 1)
	checkEqual(t, "retained messages of a/deleted", len(f.listRetained(wire.RecordGetRetained, "a/deleted")), 0)
}

func TestListOfRetainedMessagesContinuesAfterPagesWithoutAMatch(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for index := range 5000 {
		f.tryPublish(fmt.Sprintf("car/%04d/%d", index, index%2499), wire.PublishRetain, encodeContent("x"))
	}
	_, value := f.operate(wire.RecordCommand{Operation: wire.RecordListRetained, Key: []byte("+/+/2000")}, wire.StatusAcknowledged)
	var first wire.RetainedList
	checkEqual(t, "Decode error", first.Decode([]byte(value)), nil)
	checkEqual(t, "end of the first page", string(first.ContinueAfter), "car/1023/1023")
	checkEqual(t, "matches", fmt.Sprint(f.listRetained(wire.RecordListRetained, "+/+/2000")), "[car/2000/2000 car/4499/2000]")
	checkEqual(t, "number of all messages", len(f.listRetained(wire.RecordListRetained, "car/#")), 5000)
}

func TestRetainedMessagesAndRecordsAreBounded(t *testing.T) {
	f := newFixture(t, topic.Config{})
	content := encodeContent(string(make([]byte, wire.MaxPayloadBytes)))
	var retainStatus, putStatus wire.Status
	for index := range 70 {
		retainStatus, _ = f.tryPublish(fmt.Sprint(index), wire.PublishRetain, content)
		putStatus, _, _ = f.Apply(0, (&wire.RecordCommand{Operation: wire.RecordPut, Key: fmt.Append(nil, index), Value: content}).Append(nil))
	}
	checkEqual(t, "status of the last retained publish", retainStatus, wire.StatusTopicQuota)
	checkEqual(t, "status of the last put", putStatus, wire.StatusMemoryLimit)
	retainStatus, _ = f.tryPublish("0", wire.PublishRetain, content)
	checkEqual(t, "status of a replacement", retainStatus, wire.StatusAcknowledged)
	f.operate(wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("0"), Value: content}, wire.StatusAcknowledged)
}

func TestOneOwnerCannotLockOutTheOthers(t *testing.T) {
	for name, write := range map[string]func(f *fixture, owner string, index int) wire.Status{
		"record count": func(f *fixture, owner string, index int) wire.Status { return f.putOwned(owner, index, 0, 0) },
		"record bytes": func(f *fixture, owner string, index int) wire.Status { return f.putOwned(owner, index, 10_000, 0) },
		"retained messages": func(f *fixture, owner string, index int) wire.Status {
			content := wire.Content{Publisher: []byte(owner), Payload: make([]byte, 1000)}
			status, _ := f.tryPublish(fmt.Sprint(owner, "/", index), wire.PublishRetain, content.Append(nil))
			return status
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, topic.Config{})
			fill := func(owner string) (count int) {
				for write(f, owner, count) == wire.StatusAcknowledged {
					count++
				}
				return count
			}
			firstCount := fill("first")
			checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
			checkEqual(t, "the share is free after a snapshot", write(f, "first", firstCount) == wire.StatusAcknowledged, false)
			checkEqual(t, "a replacement", write(f, "first", 0), wire.StatusAcknowledged)
			checkEqual(t, "writes after a snapshot", fill("first"), firstCount)
			checkEqual(t, "the second owner gets a quarter", fill("second") > firstCount*49/100, true)
			for index := range 200 {
				checkEqual(t, fmt.Sprint("owner ", index, " has room"), fill(fmt.Sprint("owner-", index)) > 0, true)
			}
			// By name, the small owners precede the second, which is then above its share of what remains.
			checkEqual(t, "Restore error of the full shard", f.Restore(f.AppendSnapshot(nil)), nil)
		})
	}
}

func (f *fixture) putOwned(owner string, index, valueBytes int, maxOwnedCount uint32) wire.Status {
	command := wire.RecordCommand{
		Operation: wire.RecordPut, Key: fmt.Append(nil, owner, "/", index), Owner: []byte(owner), MaxOwnedCount: maxOwnedCount,
		TimeToLiveMillis: 1000, Value: make([]byte, valueBytes),
	}
	status, _, _ := f.Apply(f.now, command.Append(nil))
	return status
}

func TestOwnedCountIsLimitedUntilRecordsExpire(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for index, expected := range []wire.Status{wire.StatusAcknowledged, wire.StatusAcknowledged, wire.StatusSubjectQuota} {
		checkEqual(t, fmt.Sprint("status of record ", index), f.putOwned("ann", index, 1, 2), expected)
	}
	checkEqual(t, "status of a replacement", f.putOwned("ann", 0, 5, 2), wire.StatusAcknowledged)
	checkEqual(t, "status of another owner", f.putOwned("bob", 0, 1, 2), wire.StatusAcknowledged)
	f.advance(2 * time.Second)
	checkEqual(t, "status after the expiry", f.putOwned("ann", 2, 1, 2), wire.StatusAcknowledged)
}

func TestAbsentRecordTellsWhetherMessagesAreGone(t *testing.T) {
	get := wire.RecordCommand{Operation: wire.RecordGetOrStart}
	newFixture(t, topic.Config{Recreated: true}).operate(get, wire.StatusUnknown)
	f := newFixture(t, topic.Config{})
	f.publish("a", encodeContent("x"))
	start, _ := f.operate(get, wire.StatusAcknowledged)
	checkEqual(t, "start offset", start.Sequence, 0)
	f.advance(time.Hour)
	start, _ = f.operate(get, wire.StatusUnknown)
	checkEqual(t, "start offset after the expiry", start.Sequence, f.GetEndOffset())
	f.operate(wire.RecordCommand{Operation: wire.RecordPut, Value: []byte("cursor")}, wire.StatusAcknowledged)
	_, value := f.operate(get, wire.StatusAcknowledged)
	checkEqual(t, "value", value, "cursor")
}
