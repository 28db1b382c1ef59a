package topic_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// retain publishes a retained message, with a Message Expiry Interval unless expirySeconds is empty.
func (f *fixture) retain(name, expirySeconds string) {
	f.t.Helper()
	content := wire.Content{Payload: []byte("value")}
	if expirySeconds != "" {
		content.Headers = content.Headers.Add(wire.MessageExpiryHeader, expirySeconds)
	}
	status, _ := f.tryPublish(name, wire.PublishRetain, content.Append(nil))
	checkEqual(f.t, "publish status", status, wire.StatusAcknowledged)
}

func (f *fixture) checkRetained(expected string) {
	f.t.Helper()
	checkEqual(f.t, "retained topics", fmt.Sprint(f.listRetained(wire.RecordListRetained, "#")), expected)
}

func TestIdleShardFreesExpiredRetainedMessages(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for index := range 10_000 {
		f.retain(fmt.Sprint("trip/", index), "1")
	}
	f.retain("extended", "1")
	f.retain("extended", "3600")
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	f.advance(3599 * time.Second)
	f.checkRetained("[extended]")
	f.advance(time.Second)
	checkEqual(t, "CountMemoryBytes()", f.CountMemoryBytes(), 0)
	checkEqual(t, "GetNextDeadline()", f.GetNextDeadline(), stream.Never)
}

func TestRetainedMessageWithAnInvalidLifetimeStays(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.retain("expiring", "5")
	f.retain("invalid", "soon")
	f.retain("permanent", "")
	f.checkRetained("[expiring invalid permanent]")
	checkEqual(t, "GetNextDeadline()", f.GetNextDeadline(), f.now+5*time.Second)
	f.advance(5 * time.Second)
	f.checkRetained("[invalid permanent]")
}

func TestRetainedPageOmitsWhatFollowsTheCursor(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for _, name := range []string{"followed", "replaced", "unchanged"} {
		f.retain(name, "")
	}
	cursor := wire.ShardCursor{Generation: testGeneration, Offset: f.GetEndOffset()}
	f.publish("followed", encodeContent("not retained"))
	replacementOffset := f.GetEndOffset()
	f.retain("replaced", "")
	f.publish("replaced", encodeContent("not retained"))
	checkPage := func(expectedNames string, expectedOffset uint64) {
		t.Helper()
		status, end, value := f.Apply(f.now, wire.ListRetainedCommand{Filter: []byte("#"), Before: cursor}.Append(nil))
		checkEqual(t, "status", status, wire.StatusAcknowledged)
		var list wire.RetainedList
		checkEqual(t, "Decode error", list.Decode(value), nil)
		names := ""
		for _, message := range list.Messages {
			names += string(message.Topic) + " "
		}
		checkEqual(t, "topics", names, expectedNames)
		checkEqual(t, "offset", wire.ConvertToShardCursor(end).Offset, expectedOffset)
	}
	checkPage("followed unchanged ", replacementOffset+1)
	f.advance(2 * testRetention)
	checkPage("followed replaced unchanged ", cursor.Offset)
}

func TestPinnedTopicKeepsItsEpoch(t *testing.T) {
	f := newFixture(t, topic.Config{})
	first := f.publish("trip", encodeContent("first"))
	f.operate(wire.RecordCommand{Operation: wire.RecordPin, Key: []byte("trip"), TimeToLiveMillis: 3_600_000}, wire.StatusAcknowledged)
	f.publish("trip", encodeContent("second"))
	f.advance(59 * time.Minute)
	checkEqual(t, "position", f.publish("trip", encodeContent("third")), wire.Position{Epoch: first.Epoch, Sequence: 3})
	f.advance(time.Hour)
	checkEqual(t, "CountMemoryBytes()", f.CountMemoryBytes(), 0)
}

func TestRetainedPagesSkipTheSubtreesThatTheFilterExcludes(t *testing.T) {
	f := newFixture(t, topic.Config{})
	var names []string
	for index := range 3000 {
		names = append(names, fmt.Sprintf("city/%d/driver/%d/status", index%3, index))
	}
	names = append(names, "city/0/surge", "city/0-a/surge", "city/2/surge", "city/2/surge/history", "city/2/driver/2")
	for _, name := range names {
		f.retain(name, "")
	}
	slices.Sort(names)
	for _, test := range []struct {
		pattern                          string
		minSkippedCount, maxSkippedCount int
	}{
		{"city/+/surge", 1, 10}, {"city/2/driver/2/#", 1, 10}, {"+/+/driver/7/status", 1, 20}, {"#", 0, 0},
		{"city/+/driver/+/alarm", 3000, len(names)},
	} {
		var list wire.RetainedList
		var listed []string
		skippedCount := 0
		for isFirst := true; isFirst || len(list.ContinueAfter) > 0; isFirst = false {
			command := wire.ListRetainedCommand{Filter: []byte(test.pattern), AfterTopic: list.ContinueAfter}
			command.Before = wire.ShardCursor{Generation: testGeneration, Offset: f.GetEndOffset()}
			_, _, value := f.Apply(f.now, command.Append(nil))
			checkEqual(t, "Decode error", list.Decode(value), nil)
			for _, message := range list.Messages {
				listed = append(listed, string(message.Topic))
			}
			skippedCount += int(list.SkippedCount)
		}
		isOther := func(name string) bool { return !filter.Match([]byte(test.pattern), []byte(name)) }
		if expected := slices.DeleteFunc(slices.Clone(names), isOther); !slices.Equal(listed, expected) {
			t.Errorf("filter %s lists %v, expected %v", test.pattern, listed, expected)
		}
		if skippedCount < test.minSkippedCount || skippedCount > test.maxSkippedCount {
			t.Errorf("filter %s has skipped %d topics, expected %d to %d",
				test.pattern, skippedCount, test.minSkippedCount, test.maxSkippedCount)
		}
	}
}

func TestHeadLookupOmitsTheRetainedMessage(t *testing.T) {
	for _, version := range []int{wire.MinPeerProtocolVersion, wire.PeerProtocolVersion} {
		f := newFixtureOfVersion(t, topic.Config{}, version)
		f.retain("zones", "")
		status, head, value := f.Apply(f.now, wire.GetRetainedCommand{Topic: []byte("zones"), OmitsMessage: true}.Append(nil))
		checkEqual(t, "status", status, wire.StatusAcknowledged)
		checkEqual(t, "head sequence", head.Sequence, 1)
		checkEqual(t, fmt.Sprint("value at version ", version), len(value) > 0, false)
	}
}
