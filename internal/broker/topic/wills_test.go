package topic_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRetainedWillReplacesTheStateOfAFullShard(t *testing.T) {
	f := newFixture(t, topic.Config{})
	const statusCount = 4
	for index := range statusCount {
		f.tryPublish(fmt.Sprint("status/", index), wire.PublishRetain, encodeContent("online"))
	}
	index := 0
	for _, payloadBytes := range []int{1 << 19, 1 << 10, 1} {
		for status := wire.StatusAcknowledged; status == wire.StatusAcknowledged; index++ {
			content := encodeContent(strings.Repeat("x", payloadBytes))
			publish := wire.PublishCommand{PublishHeader: wire.PublishHeader{Counter: 1, Flags: wire.PublishRetain}, Topic: fmt.Append(nil, "fill/", index), Content: content}
			status, _, _ = f.Apply(f.now, publish.Append(nil))
		}
	}
	// The reserve holds two of these wills.
	offline := strings.Repeat("offline", 120_000)
	for index := range statusCount {
		name := fmt.Append(nil, "status/", index)
		f.operate(wire.RecordCommand{
			Operation: wire.RecordSwap, Key: name, TimeToLiveMillis: 1000, WillTopic: name, WillFlags: wire.PublishRetain, Value: encodeContent(offline),
		}, wire.StatusAcknowledged)
	}
	f.advance(2 * time.Second)
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	for index, expected := range [statusCount]bool{true, true, false, false} {
		_, value := f.operate(wire.RecordCommand{Operation: wire.RecordGetRetained, Key: fmt.Append(nil, "status/", index)}, wire.StatusAcknowledged)
		checkEqual(t, "the will is retained", strings.Contains(value, "offline"), expected)
		checkEqual(t, "the earlier message is retained", strings.Contains(value, "online"), false)
	}
}

func TestRestoredShardStampsAndOrdersWills(t *testing.T) {
	f := newFixture(t, topic.Config{})
	createWill := func(key string, producer uint64) {
		fence := wire.WillFence{Producer: producer, Counter: 9, Session: 1}
		f.operate(wire.RecordCommand{
			Operation: wire.RecordSwap, Key: []byte(key), TimeToLiveMillis: 60_000, WillTopic: []byte("status"), WillFlags: wire.WillFenced, Value: fence.Append(encodeContent(key)),
		}, wire.StatusAcknowledged)
	}
	createWill("first", 1)
	f.Apply(f.now, wire.AppendWallClockCommand(nil, 7_000_000, clustertime.Time{}))
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	f.advance(time.Second)
	createWill("second", 2)
	checkEqual(t, "message count", len(f.messages), 1)
	var content wire.Content
	checkEqual(t, "Decode error", content.Decode(f.messages[0].Content), nil)
	checkEqual(t, "will", fmt.Sprint(string(content.Payload), " ", content.UnixMicro), "first 8000000")
}

func TestRestoredShardKeepsItsExpiryMarks(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.operate(wire.RecordCommand{Operation: wire.RecordSwap, TimeToLiveMillis: 1000, WillFlags: wire.RecordMarksExpiry}, wire.StatusAcknowledged)
	f.advance(time.Hour)
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	checked := wire.RecordCommand{Operation: wire.RecordSwap, WillFlags: wire.RecordChecksMark}
	f.operate(checked, wire.StatusConflict)
	f.operate(wire.RecordCommand{Operation: wire.RecordSwap, TimeToLiveMillis: 1000}, wire.StatusAcknowledged)
	f.advance(time.Hour)
	f.operate(checked, wire.StatusAcknowledged)
}

func TestWillAboveTheTopicsQuotaFencesItsConnection(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.Apply(f.now, wire.AppendSetQuotaCommand(nil, 1000))
	f.operate(wire.RecordCommand{
		Operation: wire.RecordSwap, TimeToLiveMillis: 1000, WillTopic: []byte("status"), WillFlags: wire.WillFenced,
		Value: wire.WillFence{Producer: 7, Counter: 9, Session: 1}.Append(encodeContent(strings.Repeat("offline", 1000))),
	}, wire.StatusAcknowledged)
	f.advance(2 * time.Second)
	f.Apply(f.now, wire.AppendSetQuotaCommand(nil, 0))
	late := wire.PublishCommand{Producer: 7, PublishHeader: wire.PublishHeader{Counter: 5}, Topic: []byte("status"), Content: encodeContent("online")}
	status, _, _ := f.Apply(f.now, late.Append(nil))
	checkEqual(t, "status of the late publish", status, wire.StatusUnknown)
	checkEqual(t, "message count", len(f.messages), 1)
}

func TestCreationOfAWillEndsTheReplacedOne(t *testing.T) {
	buildWill := func(key string, replaced wire.ReplacedWill) wire.RecordCommand {
		return wire.RecordCommand{
			Operation: wire.RecordSwap, Key: []byte(key), TimeToLiveMillis: 10_000, WillTopic: []byte("status"),
			Value: encodeContent(key), ReplacedWill: replaced,
		}
	}
	for _, test := range []struct {
		name                         string
		version                      int
		isDue, isLate, hasConflict   bool
		expectedStatus               wire.Status
		expectedNow, expectedFinally string
	}{
		{name: "cancelled", version: 7, expectedFinally: "second"},
		{name: "due", version: 7, isDue: true, expectedNow: "first", expectedFinally: "firstsecond"},
		{name: "created late", version: 7, isDue: true, isLate: true, expectedFinally: "second"},
		{name: "conflict", version: 7, hasConflict: true, expectedStatus: wire.StatusConflict, expectedFinally: "first"},
		{name: "not finalized", version: 6, expectedStatus: wire.StatusInvalid, expectedFinally: "first"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixtureOfVersion(t, topic.Config{}, test.version)
			joinPayloads := func() (payloads string) {
				for _, message := range f.messages {
					var content wire.Content
					checkEqual(t, "Decode error", content.Decode(message.Content), nil)
					payloads += string(content.Payload)
				}
				return payloads
			}
			first := buildWill("first", wire.ReplacedWill{})
			if !test.isLate {
				f.operate(first, wire.StatusAcknowledged)
			}
			if test.hasConflict {
				f.operate(wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("second")}, wire.StatusAcknowledged)
			}
			f.operate(buildWill("second", wire.ReplacedWill{Key: first.Key, IsDue: test.isDue}), test.expectedStatus)
			checkEqual(t, "payloads after the creation", joinPayloads(), test.expectedNow)
			f.operate(first, wire.StatusConflict)
			checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
			f.advance(time.Minute)
			checkEqual(t, "payloads after the delay", joinPayloads(), test.expectedFinally)
		})
	}
}
