package broker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s purgedShard) storeCursor(selector topic.Selector) {
	command := wire.RecordCommand{
		Operation: wire.RecordPut, TimeToLiveMillis: uint64(wire.GroupRecordLifetime.Milliseconds()),
		Key: fmt.Appendf(nil, "%s%s", wire.CheckpointPrefix, selector.Filter), Filter: selector.Filter, Value: []byte("cursor"),
	}
	if selector.GroupID != nil {
		command.Key = fmt.Appendf(nil, "%s%s", wire.GroupLeasePrefix, selector.GroupID)
	}
	s.Apply(0, command.Append(nil))
}

func (s purgedShard) advanceTime(now time.Duration) {
	for s.GetNextDeadline() <= now {
		s.Apply(now, []byte{byte(wire.CommandTick)})
	}
}

func (s purgedShard) scanFrom(offset uint64, selector topic.Selector, check wire.RemovalCheck) wire.ScanResult {
	request := scanRequest{Scan: wire.Scan{Filter: selector.Filter, GroupID: selector.GroupID, Check: check}}
	return (&Broker{cluster: wire.Cluster{ShardCount: 1}}).scanState(s.Shard, wire.ShardCursor{Generation: 1, Offset: offset}, &request)
}

func TestConsumerBehindTheWindowHasAGapExactlyIfItMissedAMessage(t *testing.T) {
	firstGroup, secondGroup := strings.Repeat("1", wire.GroupIDBytes), strings.Repeat("2", wire.GroupIDBytes)
	names := []string{"job/1", "job/2", "job/1/log", "other/1", "other/2", string(wire.FormatRedeliveryTopic(firstGroup, []byte("job/1")))}
	selectors := []topic.Selector{
		{Filter: []byte("job/1")}, {Filter: []byte("+/2")},
		{Filter: []byte("job/+"), GroupID: []byte(firstGroup)}, {Filter: []byte("job/+"), GroupID: []byte(secondGroup)},
	}
	for seed := range uint64(6) {
		state, random, now := newPurgedShard(), rand.New(rand.NewPCG(seed, 0)), time.Duration(0)
		var messages []topic.Message
		for step := range 60 {
			message := topic.Message{Topic: []byte(names[random.IntN(len(names))]), Offset: state.GetEndOffset()}
			command := wire.PublishCommand{Producer: uint64(step), PublishHeader: wire.PublishHeader{Counter: 1}, Topic: message.Topic, Content: []byte("x")}
			state.Apply(now, command.Append(nil))
			messages = append(messages, message)
			if step < 5 {
				continue // The cursors are first stored with a backlog.
			}
			for index := 0; step == 5 && index < len(selectors); index++ {
				state.storeCursor(selectors[index])
			}
			now += []time.Duration{0, 10 * time.Second, 40 * time.Second, 5 * time.Hour}[random.IntN(4)]
			state.advanceTime(now)
			for index, first := range messages {
				for _, selector := range selectors {
					expected := slices.ContainsFunc(messages[index:], func(m topic.Message) bool { return m.Offset < state.GetStartOffset() && selector.Matches(m.Topic) })
					if result := state.scanFrom(first.Offset, selector, wire.RemovalCheck{}); (result.Gap == wire.GapExpired) != expected {
						t.Fatalf("seed %d at %s: the scan of %q for group %q from message %d has the gap %q, expected a gap: %t",
							seed, now, selector.Filter, selector.GroupID, index, result.Gap, expected)
					}
				}
			}
		}
	}
}

// formatCandidateTopic returns a topic that does not match "rider/+". It has that filter's prefix, so many of them keep
// the prefix index from ending a search at once.
func formatCandidateTopic(index int) string { return fmt.Sprint("rider/trip/", index) }

func TestSearchForAnExpiredMatchContinuesAmongManyTopics(t *testing.T) {
	state := newPurgedShard()
	for index := range 70_000 {
		state.publish(formatCandidateTopic(index), 1)
	}
	state.publish("rider/location", 1)
	state.advanceTime(64 * time.Second)
	for pattern, expected := range map[string]int{"rider/+/status": 0, "rider/+": 1} {
		if resultCount, gapCount := scanAll(t, state.Shard, pattern, func() {}); gapCount != expected || resultCount != 2 {
			t.Errorf("%d of %d results for %q have a gap, expected %d of 2", gapCount, resultCount, pattern, expected)
		}
	}
}

func TestGapReceiptCoversOnlyTheRemovalsBeforeItsNotice(t *testing.T) {
	state, selector := newPurgedShard(), topic.Selector{Filter: []byte("trip/#")}
	state.publish("trip/location", 1)
	state.publish("trip/status", 1)
	offset := state.GetEndOffset()
	state.publish("trip/location", 1)
	state.publish("trip/fare", 1)
	// The notice precedes the erasure, and the resume follows it.
	state.Apply(0, (&wire.PurgeCommand{Filter: []byte("trip/location")}).Append(nil))
	check := state.scanFrom(0, selector, wire.RemovalCheck{}).Check.GetReceipt().ConvertToCheck()
	state.ContinueErasure(topic.ErasureStepBytes)
	gaps := []wire.GapReason{state.scanFrom(offset, selector, wire.RemovalCheck{}).Gap, state.scanFrom(offset, selector, check).Gap}
	state.purgeAndErase("trip/fare")
	gaps = append(gaps, state.scanFrom(offset, selector, check).Gap)
	if expected := []wire.GapReason{wire.GapPurged, wire.GapNone, wire.GapPurged}; !slices.Equal(gaps, expected) {
		t.Errorf("gaps without the receipt, with it, and after another purge = %v, expected %v", gaps, expected)
	}
}

// A step of the search visits 65,536 topics. The rule advances between any two steps, as it does in a shard so large
// that the search takes longer than the rule's interval.
func TestSearchForARemovedMatchEndsWhileARuleAdvances(t *testing.T) {
	state, now := newPurgedShard(), time.Duration(0)
	for index := range 70_000 {
		state.publish(formatCandidateTopic(index), 1)
	}
	policy := wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: "+/location", Retention: wire.MinRuleRetention}}}
	state.Apply(0, policy.Append(nil))
	request := wire.Scan{Cursor: wire.ShardCursor{Generation: 1, Offset: state.GetEndOffset()}, Filter: []byte("rider/+")}
	start := request.Cursor
	const samplesPerRetention, scanCount = 10, 30
	for step := range 2*samplesPerRetention + scanCount {
		state.publish("driver/location", 1)
		now += wire.MinRuleRetention / samplesPerRetention
		state.advanceTime(now)
		for state.NeedsErasure() {
			state.ContinueErasure(topic.ErasureStepBytes)
		}
		if step < 2*samplesPerRetention {
			continue
		}
		result := new(Broker).scanState(state.Shard, request.Cursor, &scanRequest{Scan: request})
		if result.Status != wire.FetchServed || result.Gap != wire.GapNone {
			t.Fatalf("the scan gives %+v, expected no gap", result)
		}
		request.Cursor, request.Check = result.Range.GetEnd(), result.Check
	}
	if request.Cursor.Offset != state.GetEndOffset() {
		t.Fatalf("%d scans have moved the cursor from %v to %v, expected offset %d", scanCount, start, request.Cursor, state.GetEndOffset())
	}
}

// The first step visits the match's topic, and a rule or the window advances before the second.
func TestSearchOfSeveralStepsHasAGapExactlyIfAMatchIsRemovedMeanwhile(t *testing.T) {
	for _, test := range []struct {
		name                        string
		retention                   time.Duration
		isMatchRemoved, isErasedNow bool
	}{
		{"rule keeps the match", wire.MinRuleRetention, false, true},
		{"rule erases the match", wire.MinRuleRetention, true, true},
		{"rule has yet to erase the match", wire.MinRuleRetention, true, false},
		{"window keeps the match", time.Minute, false, true},
		{"match expires", time.Minute, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			state, selector := newPurgedShard(), topic.Selector{Filter: []byte("rider/+")}
			state.storeCursor(selector)
			if test.retention < time.Minute {
				state.Apply(0, (&wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: "+/location", Retention: test.retention}}}).Append(nil))
			}
			publishAt := func(halfRetentionCount int, names ...string) {
				state.Apply(time.Duration(halfRetentionCount)*test.retention/2, wire.TickCommand)
				for _, name := range names {
					state.publish(name, 1)
				}
			}
			var otherNames []string
			for index := range 70_000 {
				otherNames = append(otherNames, formatCandidateTopic(index))
			}
			publishAt(0, "rider/location")
			offset := state.GetEndOffset()
			publishAt(0, "driver/location")
			publishAt(1, "driver/location")
			if test.isMatchRemoved {
				publishAt(1, "rider/location")
			}
			publishAt(2, append([]string{"rider/location"}, otherNames...)...)

			state.advanceTime(5 * test.retention / 4)
			state.ContinueErasure(topic.ErasureStepBytes)
			first := state.scanFrom(offset, selector, wire.RemovalCheck{})
			state.advanceTime(7 * test.retention / 4)
			if test.isErasedNow {
				state.ContinueErasure(topic.ErasureStepBytes)
			}
			second := state.scanFrom(offset, selector, first.Check)
			if !first.Check.IsPending() || second.Check.IsPending() || (second.Gap != wire.GapNone) != test.isMatchRemoved {
				t.Fatalf("the checks are %+v and %+v with the gap %q, expected two steps and a gap: %t", first.Check, second.Check, second.Gap, test.isMatchRemoved)
			}
		})
	}
}
