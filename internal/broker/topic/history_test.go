package topic_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func (f *fixture) findHistory(name string, sinceUnixMicro int64) wire.HistoryBounds {
	f.operate(wire.RecordCommand{Operation: wire.RecordFindHistory, Key: []byte(name)}, wire.StatusAcknowledged)
	return f.FindHistory(wire.FindHistoryCommand{Topic: []byte(name), SinceUnixMicro: sinceUnixMicro}, 0)
}

func TestHistorySkipsOnlyOlderMessages(t *testing.T) {
	const messageCount, intervalMicros, skewMicros = 3000, 10_000, 1_900_000
	f, random := newFixture(t, topic.Config{}), rand.New(rand.NewPCG(1, 2))
	var timestamps []int64
	for index := range int64(messageCount) {
		if index == messageCount/3 {
			f.advance(testRetention / 2)
		}
		timestamps = append(timestamps, 1+index*intervalMicros+random.Int64N(skewMicros))
		f.publish("a", (&wire.Content{UnixMicro: timestamps[index]}).Append(nil))
	}
	f.advance(testRetention * 3 / 4) // The first third expires.
	withoutMessages := newFixture(t, topic.Config{})
	checkEqual(t, "Restore error", withoutMessages.Restore(f.AppendSnapshot(nil)), nil)
	checkEqual(t, "start sequence", f.findHistory("a", 0).Start.Sequence, messageCount/3)
	checkEqual(t, "start without messages", withoutMessages.findHistory("a", 0).Start, wire.Position{})
	for _, since := range timestamps {
		olderCount := slices.IndexFunc(timestamps, func(timestamp int64) bool { return timestamp >= since })
		skippedCount := int(f.findHistory("a", since).SkippedSequence)
		if skippedCount > olderCount || max(skippedCount, messageCount/3) < olderCount-600 {
			t.Fatalf("since %d: %d messages are skipped, expected nearly %d", since, skippedCount, olderCount)
		}
		checkEqual(t, "skipped sequence without messages", withoutMessages.findHistory("a", since).SkippedSequence, 0)
	}
}

func TestHistoryBounds(t *testing.T) {
	f := newFixture(t, topic.Config{})
	rules := []wire.RetentionRule{{Filter: "+/location", Retention: 5 * time.Second}}
	f.Apply(0, (&wire.RetentionPolicy{Version: 1, Rules: rules}).Append(nil))
	head := f.publish("a/location", encodeContent("x"))
	checkEqual(t, "bounds", f.findHistory("a/location", 0),
		wire.HistoryBounds{Head: head, WindowStartUnixMicro: -5e6, Start: wire.Position{Epoch: head.Epoch}})
	checkEqual(t, "bounds of a miss", f.findHistory("b", 1),
		wire.HistoryBounds{WindowStartUnixMicro: -testRetention.Microseconds()})
	_, hasRecord := f.Lookup([]byte("b"))
	checkEqual(t, "hasRecord after a miss", hasRecord, false)

	recreated := newFixture(t, topic.Config{Recreated: true})
	recreated.advance(time.Second)
	checkEqual(t, "bounds after a loss", recreated.findHistory("b", 0),
		wire.HistoryBounds{RecreatedGeneration: testGeneration, WindowStartUnixMicro: -1e6})
	recreated.advance(testRetention + time.Minute)
	checkEqual(t, "generation after the window", recreated.findHistory("b", 0).RecreatedGeneration, 0)
}

// Two gateways release the publishes that they have stamped during an outage, one after the other.
func TestHistorySkipsNoMessageBeforeAHeldOne(t *testing.T) {
	const nowMicros = 3_600_000_000
	f := newFixture(t, topic.Config{})
	f.publish("a", (&wire.Content{UnixMicro: nowMicros - testRetention.Microseconds()/2}).Append(nil))
	f.advance(testRetention / 2)
	for _, age := range []time.Duration{0, 3 * time.Second, 3 * time.Second, 0} {
		f.publish("a", (&wire.Content{UnixMicro: nowMicros - age.Microseconds()}).Append(nil))
	}
	bounds := f.FindHistory(wire.FindHistoryCommand{Topic: []byte("a"), SinceUnixMicro: nowMicros}, nowMicros)
	checkEqual(t, "skipped sequence", bounds.SkippedSequence, 1)
}

func TestHistoryWindowFollowsEveryRemovedMessage(t *testing.T) {
	const retention = 5 * time.Second
	setRule := func(version uint64, duration time.Duration) []byte {
		rules := []wire.RetentionRule{{Filter: "a", Retention: duration}}
		return (&wire.RetentionPolicy{Version: version, Rules: rules}).Append(nil)
	}
	for name, commands := range map[string][2][]byte{
		"unset rule":    {setRule(1, retention), (&wire.RetentionPolicy{Version: 2}).Append(nil)},
		"extended rule": {setRule(1, retention), setRule(2, testRetention)},
		"purge":         {setRule(1, testRetention), (&wire.PurgeCommand{Filter: []byte("a")}).Append(nil)},
	} {
		f := newFixture(t, topic.Config{})
		f.Apply(0, commands[0])
		f.publish("a", encodeContent("removed"))
		f.advance(2 * retention)
		f.Apply(2*retention, commands[1])
		window := -time.Duration(f.findHistory("a", 0).WindowStartUnixMicro) * time.Microsecond
		if window > 2*retention || window < 2*retention-time.Second {
			t.Errorf("%s: the window is %s, expected it to start just after the message of %s ago", name, window, 2*retention)
		}
		checkEqual(t, "window of another topic", f.findHistory("b", 0).WindowStartUnixMicro, -testRetention.Microseconds())
	}
}
