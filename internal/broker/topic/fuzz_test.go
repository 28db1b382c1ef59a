package topic_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// listSampleCommands returns commands that fill each part of a shard's state.
func listSampleCommands() [][]byte {
	commands := [][]byte{
		wire.AppendSetQuotaCommand(nil, 400),
		wire.AppendTouchCommand(nil, bytes.Repeat([]byte("long"), 20)),
		(&wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("k"), TimeToLiveMillis: 9000, WillTopic: []byte("a"), Value: encodeContent("w")}).Append(nil),
		(&wire.RecordCommand{Operation: wire.RecordListRetained, Key: []byte("#")}).Append(nil),
	}
	for counter := uint64(1); counter < 12; counter += 2 {
		header := wire.PublishHeader{Counter: counter, LowestCounter: 1, Flags: wire.PublishRetain}
		commands = append(commands, (&wire.PublishCommand{PublishHeader: header, Topic: []byte("a"), Content: encodeContent("payload")}).Append(nil))
	}
	commands = append(commands, listLeaseCommands()...)
	policy := wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: "+", Retention: wire.MinRuleRetention}}}
	return append(commands,
		policy.Append(nil), (&wire.PurgeCommand{Filter: []byte("a")}).Append(nil),
		wire.PinCommand{Filter: []byte("#"), Lifetime: time.Minute}.Append(nil),
		wire.PinFiltersCommand(nil).Add(wire.FilterPin{Key: 1, Lifetime: time.Minute, Principal: []byte("phone")}),
		wire.ListRetainedCommand{Filter: []byte("#")}.Append(nil), wire.FindPastEndCommand{Age: time.Second}.Append(nil))
}

// listLeaseCommands leaves a lease with a filter, and the cursor of an evicted one.
func listLeaseCommands() (commands [][]byte) {
	const cursorOffset = 24
	cursor := wire.ShardCursor{Generation: testGeneration, Offset: 1}
	value := wire.AppendPosition(make([]byte, cursorOffset), cursor.ConvertToPosition())
	evictedKey := []byte(wire.GroupLeasePrefix + "evicted")
	for _, command := range []wire.RecordCommand{
		{Operation: wire.RecordPut, Key: evictedKey, Filter: []byte("a/#"), Value: value},
		{Operation: wire.RecordPut, Key: []byte(wire.GroupLeasePrefix + "kept"), Filter: []byte("+"), Value: value},
		{Operation: wire.RecordEvictLease, Key: evictedKey, Expected: wire.RecordVersion{Epoch: wire.MakeEpoch(testGeneration, 0), Sequence: 2}},
		{Operation: wire.RecordGetOrStart, Key: evictedKey, Filter: []byte("a/#")},
	} {
		command.TimeToLiveMillis = 20_000
		commands = append(commands, command.Append(nil))
	}
	return commands
}

func (f *fixture) applySampleCommands() {
	for _, command := range listSampleCommands() {
		f.now += 300 * time.Millisecond
		f.Apply(f.now, command)
	}
}

// FuzzApply checks that any commands lead to a state whose snapshot restores exactly, and that expires.
func FuzzApply(fuzz *testing.F) {
	var seed []byte
	for _, command := range listSampleCommands() {
		seed = wire.AppendBytes16(append(seed, 5), command)
	}
	fuzz.Add(seed)
	fuzz.Fuzz(func(t *testing.T, script []byte) {
		original, restored := newFixture(t, topic.Config{}), newFixture(t, topic.Config{})
		for r := wire.NewReader(script); r.HasMore(); {
			checkEqual(t, "Restore error", restored.Restore(original.AppendSnapshot(nil)), nil)
			original.now += time.Duration(r.ReadUint8()) * 100 * time.Millisecond
			command := r.ReadBytes16()
			original.Apply(original.now, command)
			restored.Apply(original.now, command)
			eraseAll(original.Shard)
			checkEqual(t, "snapshots are equal", bytes.Equal(original.AppendSnapshot(nil), restored.AppendSnapshot(nil)), true)
		}
		original.advance(200 * 365 * 24 * time.Hour)
		checkEqual(t, "CountTopics()", original.CountTopics(), 0)
		checkEqual(t, "CountUsedBytes()", original.pool.CountUsedBytes(), 0)
	})
}

// FuzzRestore checks that a refused snapshot changes nothing, and that an accepted one with any message
// bytes leaves a shard that can be used and released.
func FuzzRestore(fuzz *testing.F) {
	sample := newFixture(fuzz, topic.Config{})
	sample.applySampleCommands()
	sampleRaw, _ := sample.AppendRaw(nil, 0, int(sample.GetEndOffset()))
	fuzz.Add(sample.AppendSnapshot(nil), sampleRaw)
	fuzz.Fuzz(func(t *testing.T, snapshot, raw []byte) {
		f := newFixture(t, topic.Config{})
		f.publish("a", nil)
		before := f.AppendSnapshot(nil)
		if f.Restore(snapshot) != nil {
			checkEqual(t, "state is unchanged", bytes.Equal(f.AppendSnapshot(nil), before), true)
		}
		f.WriteRaw(f.GetStartOffset(), raw, 0, 0)
		for range 3 {
			f.Read([]byte("a"), wire.Position{}, 1000, true, nil)
			f.Scan(f.GetStartOffset()+uint64(len(raw)%3), 1000, true, func(*topic.Message) {})
			f.FindRemovedMatch(topic.Selector{Filter: []byte("#")}, 0, 0)
			f.FindExpiredMatch(topic.Selector{Filter: []byte("+"), GroupID: []byte("kept")}, 0, wire.RemovalCheck{})
			f.ContinueErasure(topic.ErasureStepBytes)
			f.applySampleCommands()
			f.now *= 4
		}
		f.Release()
		checkEqual(t, "CountUsedBytes()", f.pool.CountUsedBytes(), 0)
	})
}
