package topic_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	testGeneration    = 7
	testRetention     = 10 * time.Second
	testTopicLifetime = 14 * time.Second
)

var tickCommand = []byte{byte(wire.CommandTick)}

// fixture is a shard with a clock and a record of its events.
type fixture struct {
	*topic.Shard
	t           testing.TB
	pool        *retention.Pool
	now         time.Duration
	counter     uint64
	messages    []topic.Message
	expiredTags []uint32
}

func newFixture(t testing.TB, config topic.Config) *fixture {
	return newFixtureOfVersion(t, config, wire.PeerProtocolVersion)
}

func newFixtureOfVersion(t testing.TB, config topic.Config, version int) *fixture {
	f := &fixture{t: t, pool: retention.NewPool(false)}
	config.Generation, config.Retention = cmp.Or(config.Generation, testGeneration), cmp.Or(config.Retention, testRetention)
	config.Pool, config.Observer = f.pool, f
	f.Shard = topic.New(config)
	f.Apply(0, wire.AppendVersionCommand(nil, version))
	return f
}

func (f *fixture) HandleMessage(message *topic.Message) {
	copied := *message
	copied.Topic, copied.Content = bytes.Clone(message.Topic), bytes.Clone(message.Content)
	f.messages = append(f.messages, copied)
}

func (f *fixture) HandleTopicExpiry(tag uint32) { f.expiredTags = append(f.expiredTags, tag) }

func (f *fixture) send(name string, header wire.PublishHeader, content []byte) (wire.Status, wire.Position) {
	command := wire.PublishCommand{Producer: 1, PublishHeader: header, Topic: []byte(name), Content: content}
	status, position, _ := f.Apply(f.now, command.Append(nil))
	return status, position
}

func (f *fixture) tryPublish(name string, flags wire.PublishFlags, content []byte) (wire.Status, wire.Position) {
	f.counter++
	return f.send(name, wire.PublishHeader{Counter: f.counter, LowestCounter: f.counter, Flags: flags}, content)
}

func (f *fixture) publish(name string, content []byte) wire.Position {
	f.t.Helper()
	status, position := f.tryPublish(name, 0, content)
	checkEqual(f.t, "publish status", status, wire.StatusAcknowledged)
	return position
}

// advance appends the ticks that an idle leader would, and returns their number.
func (f *fixture) advance(duration time.Duration) (tickCount int) {
	end := f.now + duration
	for ; f.GetNextDeadline() <= end; tickCount++ {
		f.now = max(f.now, f.GetNextDeadline())
		f.Apply(f.now, tickCommand)
	}
	f.now = end
	return tickCount
}

func checkEqual[Value comparable](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

func TestMalformedCommandsAreInvalid(t *testing.T) {
	publish := func(header wire.PublishHeader, name string) []byte {
		return (&wire.PublishCommand{PublishHeader: header, Topic: []byte(name)}).Append(nil)
	}
	for name, command := range map[string][]byte{
		"empty":             nil,
		"unknown kind":      {200},
		"truncated publish": publish(wire.PublishHeader{Counter: 1}, "a")[:20],
		"empty topic":       publish(wire.PublishHeader{Counter: 1}, ""),
		"counter 0":         publish(wire.PublishHeader{}, "a"),
		"long touch":        wire.AppendTouchCommand(nil, make([]byte, wire.MaxTopicBytes+1)),
		"negative quota":    wire.AppendSetQuotaCommand(nil, -1),
		"record operation":  (&wire.RecordCommand{Operation: 99, Key: []byte("a")}).Append(nil),
		"will content":      (&wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("a"), WillTopic: []byte("a")}).Append(nil),
	} {
		status, _, _ := newFixture(t, topic.Config{}).Apply(0, command)
		checkEqual(t, name+" status", status, wire.StatusInvalid)
	}
}

func TestRetryIsUnknownWhenAnEarlierAttemptCouldBeForgotten(t *testing.T) {
	for _, test := range []struct {
		name          string
		recreated     bool
		now, retryAge time.Duration
		expected      wire.Status
	}{
		{"first generation", false, 0, time.Minute, wire.StatusAcknowledged},
		{"oldest allowed", false, time.Hour, wire.MaxRetryAge + wire.MaxTransitAge, wire.StatusAcknowledged},
		{"too old", false, time.Hour, 3 * time.Minute, wire.StatusUnknown},
		{"first attempt after a reset", true, 0, 0, wire.StatusAcknowledged},
		{"retry across a reset", true, time.Second - time.Millisecond, time.Second, wire.StatusUnknown},
		{"retry after a reset", true, time.Second, time.Second, wire.StatusAcknowledged},
	} {
		f := newFixture(t, topic.Config{Recreated: test.recreated})
		f.now = test.now
		status, _ := f.send("a", wire.PublishHeader{Counter: 1, RetryAgeMillis: uint32(test.retryAge.Milliseconds())}, nil)
		checkEqual(t, test.name+" status", status, test.expected)
	}
}

func TestDuplicateIsRecognizedAfterItsTopicExpired(t *testing.T) {
	f := newFixture(t, topic.Config{})
	original := f.publish("a", nil)
	f.advance(wire.MaxRetryAge + wire.MaxTransitAge + 2*wire.MaxLinkAge)
	checkEqual(t, "CountTopics()", f.CountTopics(), 0)
	status, position := f.send("a", wire.PublishHeader{Counter: 1}, nil)
	checkEqual(t, "status", status, wire.StatusAcknowledged)
	checkEqual(t, "position", position, original)
	checkEqual(t, "message count", len(f.messages), 1)
}

// A quadratic history would need hours for this.
func TestMillionUnresolvedPublishesKeepTheirPositions(t *testing.T) {
	const publishCount = 1_000_000
	shard := topic.New(topic.Config{Retention: testRetention, Pool: retention.NewPool(false)})
	command, encoded := wire.PublishCommand{Topic: []byte("a")}, []byte(nil)
	for _, step := range []uint64{1, 97} {
		for sequence := uint64(1); sequence <= publishCount; sequence += step {
			command.Counter, command.LowestCounter = 2*sequence, 1
			encoded = command.Append(encoded[:0])
			if _, position, _ := shard.Apply(0, encoded); position.Sequence != sequence {
				t.Fatalf("counter %d has position %s, expected sequence %d", command.Counter, position, sequence)
			}
		}
	}
	command.Counter, command.LowestCounter = 3*publishCount, 3*publishCount
	shard.Apply(0, command.Append(nil))
	if shard.CountMemoryBytes() > 64<<10 {
		t.Errorf("CountMemoryBytes() = %d after all publishes were resolved", shard.CountMemoryBytes())
	}
}

func TestReadAnswersEachKindOfCursor(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.publish("other", nil)
	epoch := f.publish("a", []byte("1")).Epoch
	f.advance(testRetention * 11 / 10)
	f.publish("a", []byte("2"))
	at := func(epoch, sequence uint64) wire.Position { return wire.Position{Epoch: epoch, Sequence: sequence} }
	for _, test := range []struct {
		name, topic    string
		after          wire.Position
		expectedStatus topic.ReadStatus
		expectedGap    wire.GapReason
		expectedCount  int
	}{
		{"after an expired message", "a", at(epoch, 1), topic.ReadServed, wire.GapNone, 1},
		{"before an expired message", "a", at(epoch, 0), topic.ReadServed, wire.GapExpired, 1},
		{"at the head", "a", at(epoch, 2), topic.ReadServed, wire.GapNone, 0},
		{"at an expired head", "other", at(epoch-1, 1), topic.ReadServed, wire.GapNone, 0},
		{"before an expired head", "other", at(epoch-1, 0), topic.ReadServed, wire.GapExpired, 0},
		{"earlier epoch", "a", at(epoch-1, 9), topic.ReadServed, wire.GapExpired, 1},
		{"earlier generation", "a", at(wire.MakeEpoch(testGeneration-1, 9), 9), topic.ReadServed, wire.GapLost, 1},
		{"past the head", "a", at(epoch, 3), topic.ReadAhead, wire.GapNone, 0},
		{"later epoch", "a", at(epoch+1, 0), topic.ReadAhead, wire.GapNone, 0},
		{"no record", "b", at(epoch, 0), topic.ReadAhead, wire.GapNone, 0},
	} {
		result := f.Read([]byte(test.topic), test.after, 100, false, nil)
		checkEqual(t, test.name+" status", result.Status, test.expectedStatus)
		checkEqual(t, test.name+" gap", result.Gap, test.expectedGap)
		checkEqual(t, test.name+" message count", len(result.Contents), test.expectedCount)
	}
}

func TestScanRefusesAnOffsetInsideAMessage(t *testing.T) {
	f := newFixture(t, topic.Config{})
	// The content imitates the header of a message of slot 0 that covers the next message.
	f.publish("public", append(binary.AppendUvarint(nil, 10), 0, 1, 0))
	f.publish("secret", []byte("secret"))
	for offset := range f.GetEndOffset() + 2 {
		expected := topic.ReadInvalid
		if offset == 0 || offset == f.messages[1].Offset || offset == f.GetEndOffset() {
			expected = topic.ReadServed
		} else if offset > f.GetEndOffset() {
			expected = topic.ReadAhead
		}
		checkEqual(t, "Scan status", f.Scan(offset, 100, true, func(*topic.Message) {}).Status, expected)
	}
}

func TestTagIsLocalAndReportedAtExpiry(t *testing.T) {
	f := newFixture(t, topic.Config{})
	first := f.publish("a", nil)
	f.publish("b", nil)
	setTag := func(name string, tag uint32) {
		info, _ := f.Lookup([]byte(name))
		f.SetTag(info.Slot, tag)
	}
	snapshot := f.AppendSnapshot(nil)
	setTag("b", 5)
	checkEqual(t, "snapshot is unchanged", bytes.Equal(f.AppendSnapshot(nil), snapshot), true)
	checkEqual(t, "Restore error", f.Restore(snapshot), nil)
	checkEqual(t, "CountMissingBytes()", f.CountMissingBytes(), 0)
	setTag("a", 9)
	f.publish("a", nil)
	checkEqual(t, "message tag", f.messages[2].Tag, 9)
	f.advance(testTopicLifetime - 1)
	checkEqual(t, "CountTopics()", f.CountTopics(), 2)
	if tickCount := f.advance(time.Hour); tickCount > 4 || !slices.Equal(f.expiredTags, []uint32{9}) {
		t.Errorf("%d ticks expired the tags %v, expected at most 4 ticks and [9]", tickCount, f.expiredTags)
	}
	checkEqual(t, "GetNextDeadline()", f.GetNextDeadline(), stream.Never)
	checkEqual(t, "new epoch is later", f.publish("a", nil).Epoch > first.Epoch, true)
}

func TestQuotaRefusesOnlyTheRunawayTopic(t *testing.T) {
	const quotaBytes, contentBytes = 100_000, 100
	f := newFixture(t, topic.Config{})
	f.Apply(0, wire.AppendSetQuotaCommand(nil, quotaBytes))
	checkEqual(t, "GetQuotaBytes()", f.GetQuotaBytes(), quotaBytes)
	refusedCount := 0
	for range 6000 {
		f.advance(5 * time.Millisecond)
		status, _ := f.tryPublish("runaway", 0, make([]byte, contentBytes))
		if status == wire.StatusAcknowledged && refusedCount == 0 {
			continue
		}
		retainedBytes := contentBytes * len(f.Read([]byte("runaway"), wire.Position{}, 2*quotaBytes, false, nil).Contents)
		if retainedBytes > quotaBytes || status != wire.StatusAcknowledged && retainedBytes < quotaBytes*15/16-2*contentBytes {
			t.Fatalf("status is %q with %d bytes retained at %s", status, retainedBytes, f.now)
		}
		if status == wire.StatusTopicQuota {
			refusedCount++
			f.publish("other", nil)
		}
	}
	checkEqual(t, "some publishes were refused", refusedCount > 2000, true)
	f.advance(testRetention * 11 / 10)
	f.publish("runaway", make([]byte, quotaBytes))
}
