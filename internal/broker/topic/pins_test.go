package topic_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func (f *fixture) pinFilter(pattern, subject string, limitCount int) {
	key := filter.ComputePinKey([]byte(pattern))
	pin := wire.FilterPin{Key: uint64(key), Lifetime: time.Hour, Principal: []byte(subject)}
	command := wire.PinFiltersCommand(nil).Add(pin)
	command.SetLimit(limitCount)
	status, _, _ := f.Apply(f.now, command)
	checkEqual(f.t, "status of the pin", status, wire.StatusAcknowledged)
}

func (f *fixture) hasExpiredMatch(pattern string, offset uint64) bool {
	reason, _ := f.FindExpiredMatch(topic.Selector{Filter: []byte(pattern)}, offset, wire.RemovalCheck{})
	return reason != wire.GapNone
}

// The shard is upgraded after upgradeStep of the steps.
func TestPinsKnowExactlyWhetherAMatchHasExpired(t *testing.T) {
	patterns := []string{"trip/+", "trip/1/#", "+/2", "trip/+/fare", "#", "none/+"}
	names := []string{"other", "other/2", "trip", "trip/1", "trip/2", "trip/1/fare", "trip/3/fare/tip", "$reserved/2"}
	for _, upgradeStep := range []int{0, 40, 80} {
		random := rand.New(rand.NewPCG(1, uint64(upgradeStep)))
		f := newFixtureOfVersion(t, topic.Config{}, wire.MinPeerProtocolVersion)
		for _, pattern := range patterns {
			f.Apply(0, wire.PinCommand{Filter: []byte(pattern), Lifetime: 10 * time.Hour}.Append(nil))
		}
		for step := range 120 {
			if step == upgradeStep {
				f.Apply(f.now, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
			}
			f.publish(names[random.IntN(len(names))], encodeContent("value"))
			f.advance(time.Duration(random.ExpFloat64() * float64(testRetention/2)))
			checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
			for index, first := range f.messages {
				pattern := patterns[random.IntN(len(patterns))]
				expected := slices.ContainsFunc(f.messages[index:], func(message topic.Message) bool {
					return message.Offset < f.GetStartOffset() && filter.Match([]byte(pattern), message.Topic)
				})
				checkEqual(t, "gap of "+pattern, f.hasExpiredMatch(pattern, first.Offset), expected)
			}
		}
		checkEqual(t, "gap without a pin", f.hasExpiredMatch("unpinned/+", 0), true)
		f.advance(11 * time.Hour)
		checkEqual(t, "CountMemoryBytes()", f.CountMemoryBytes(), 0)
	}
}

func TestPinnedFilterIsQuietBeyondTheWindow(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.pinFilter("phone/7/#", "", 1)
	f.publish("phone/8/in", nil)
	f.advance(10 * testRetention)
	pinned, unpinned := topic.NewFilterQuery([]byte("phone/7/#")), topic.NewFilterQuery([]byte("phone/9/#"))
	checkEqual(t, "quiet offset with a pin", f.FindQuietOffset(&pinned), 0)
	checkEqual(t, "quiet offset without a pin", f.FindQuietOffset(&unpinned), 1)
}

func TestSubjectAtTheLimitReplacesItsOwnOldPins(t *testing.T) {
	const limitCount, lightCount, heavyCount = 200, 50, 2000
	f := newFixture(t, topic.Config{})
	for index := range heavyCount {
		f.pinFilter(fmt.Sprintf("trip/%d/#", index), "dispatch", limitCount)
		// Half of the phones come before the shard is full, and the others long after it.
		if index < lightCount/2 || index >= heavyCount-lightCount/2 {
			f.pinFilter(fmt.Sprintf("phone/%d/#", index), fmt.Sprint("phone-", index), limitCount)
		}
		f.advance(100 * time.Millisecond)
	}
	f.publish("other", nil)
	f.advance(10 * testRetention)
	countPins := func(format string, firstIndex int) (pinCount int) {
		for index := firstIndex; index < heavyCount; index++ {
			if !f.hasExpiredMatch(fmt.Sprintf(format, index), 0) {
				pinCount++
			}
		}
		return pinCount
	}
	checkEqual(t, "pins of the phones", countPins("phone/%d/#", 0), lightCount)
	checkEqual(t, "pins of the trips", countPins("trip/%d/#", 0), limitCount-lightCount)
	checkEqual(t, "pins of the newest trips", countPins("trip/%d/#", heavyCount-50), 50)
}

func TestPinTellsLatestOnlyTopicsFromOthers(t *testing.T) {
	const locations = "trip/+/location"
	rule := wire.RetentionRule{Filter: locations, Retention: wire.MinRuleRetention, IsMQTTLatestOnly: true}
	all := topic.Selector{Filter: []byte("trip/1/#")}
	ordinary := topic.Selector{Filter: all.Filter, Excluded: filter.List{[]byte(locations)}}
	// The stop either follows the deletion of the topics, or precedes their expiry.
	for _, idleTime := range []time.Duration{time.Hour, 0} {
		source := newFixture(t, topic.Config{})
		source.Apply(0, (&wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{rule}}).Append(nil))
		source.Apply(0, wire.PinCommand{Filter: all.Filter, Lifetime: 24 * time.Hour}.Append(nil))
		source.publish("trip/1/event", encodeContent("x"))
		beforeEvent := wire.ShardCursor{Generation: testGeneration}
		afterEvent := wire.ShardCursor{Generation: testGeneration, Offset: source.GetEndOffset()}
		source.publish("trip/1/location", encodeContent("x"))
		source.advance(idleTime)
		if idleTime > 0 {
			checkEqual(t, "topics after the idle time", source.CountTopics(), 0)
			findGap := func(selector topic.Selector, cursor wire.ShardCursor) wire.GapReason {
				reason, _ := source.FindExpiredMatch(selector, cursor.Offset, wire.RemovalCheck{})
				return reason
			}
			checkEqual(t, "gap of a location", findGap(all, afterEvent), wire.GapExpired)
			checkEqual(t, "gap of a latest-only location", findGap(ordinary, afterEvent), wire.GapNone)
			checkEqual(t, "gap of an event", findGap(ordinary, beforeEvent), wire.GapExpired)
		}
		source.Apply(source.now, []byte{byte(wire.CommandStop)})

		f := newFixture(t, topic.Config{
			Generation: testGeneration + 1, StoppedGeneration: testGeneration, Recreated: true, Inherits: true,
		})
		inheritance, _ := source.BuildInheritance(0, 1<<20)
		f.applyAll([][]byte{inheritance.Append(nil), startArchivesCommand}, wire.StatusAcknowledged)
		checkEqual(t, "gap of a location without its archive", f.ExplainScanGap(ordinary, afterEvent), wire.GapLost)
		f.Apply(2*testRetention, tickCommand)
		checkEqual(t, "restart gap of a location", f.ExplainScanGap(all, afterEvent), wire.GapExpired)
		checkEqual(t, "restart gap of a latest-only location", f.ExplainScanGap(ordinary, afterEvent), wire.GapRestart)
		checkEqual(t, "restart gap of an event", f.ExplainScanGap(ordinary, beforeEvent), wire.GapExpired)
		latestOnly := topic.Selector{Filter: all.Filter, Excluded: filter.List{all.Filter}}
		checkEqual(t, "restart gap of a latest-only filter", f.ExplainScanGap(latestOnly, beforeEvent), wire.GapRestart)
	}
}
