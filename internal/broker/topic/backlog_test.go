package topic_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func TestDeadLettersAreCountedByTheirGroupInSteps(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for index := range 3000 {
		content := wire.Content{Payload: make([]byte, 1000)}
		if groupID := []string{"first", "first", "second", ""}[index%4]; groupID != "" {
			content.Headers = content.Headers.Add(wire.DeadLetterGroupHeader, groupID)
		}
		f.publish([]string{"dead-letter/work/a", "dead-letter/work/b", "dead-letter/work/c"}[index%3], content.Append(nil))
	}
	first, second, reader := &topic.BacklogQuery{DeadLetterGroupID: "first"}, &topic.BacklogQuery{DeadLetterGroupID: "second"}, &topic.BacklogQuery{}
	var queries filter.Trie[*topic.BacklogQuery]
	for _, query := range []*topic.BacklogQuery{first, second, reader} {
		queries.Add("dead-letter/work/#", query)
	}
	stepCount := 0
	for slot := 0; slot >= 0; slot = f.MeasureBacklogs(&queries, slot) {
		stepCount++
	}
	// A dead letter that names no group counts for each.
	checkEqual(t, "counts", [3]uint64{first.MessageCount, second.MessageCount, reader.MessageCount}, [3]uint64{2250, 1500, 3000})
	checkEqual(t, "a topic takes several steps", stepCount > 6, true)
}

func TestWindowRatioIsThatOfTheMessageClosestToItsExpiry(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.Apply(f.now, (&wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: "trip/+/location", Retention: 5 * time.Second}}}).Append(nil))
	for second, name := range []string{"trip/1/event", "trip/2/location", "trip/1/location"} {
		f.publish(name, (&wire.Content{UnixMicro: int64(second) * 1e6}).Append(nil))
	}
	var query topic.BacklogQuery
	var queries filter.Trie[*topic.BacklogQuery]
	queries.Add("trip/#", &query)
	checkEqual(t, "next slot", f.MeasureBacklogs(&queries, 0), -1)
	lag, windowRatio := f.ComputeLag(&query, 5e6)
	checkEqual(t, "lag", lag, 5*time.Second)
	checkEqual(t, "window ratio", windowRatio, 0.8)
}

func TestBacklogOmitsTheFinishedMessagesAtTheStartOfATopic(t *testing.T) {
	f := newFixture(t, topic.Config{})
	withDigests, withoutDigests := &topic.BacklogQuery{FinishedDigests: map[uint64]bool{}}, &topic.BacklogQuery{}
	for second, message := range []struct {
		name       string
		isFinished bool
	}{{"a", true}, {"b", true}, {"a", true}, {"b", true}, {"a", false}, {"c", false}, {"c", true}} {
		position := f.publish(message.name, (&wire.Content{UnixMicro: int64(second) * 1e6}).Append(nil))
		if message.isFinished {
			withDigests.FinishedDigests[wire.ComputeMessageDigest([]byte(message.name), position)] = true
		}
	}
	var queries filter.Trie[*topic.BacklogQuery]
	queries.Add("#", withDigests)
	queries.Add("#", withoutDigests)
	checkEqual(t, "next slot", f.MeasureBacklogs(&queries, 0), -1)
	// The second message of c is repeated after the first.
	checkEqual(t, "counts", [2]uint64{withDigests.MessageCount, withoutDigests.MessageCount}, [2]uint64{3, 7})
	lag, _ := f.ComputeLag(withDigests, 10e6)
	checkEqual(t, "lag", lag, 6*time.Second)
}

func TestDowntimeCountsTowardTheLagButNotTowardTheWindow(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.publish("job/1", encodeContent("x"))
	f.advance(testRetention / 4)
	f.Apply(f.now, []byte{byte(wire.CommandStop)})
	f.AgeArchive(testRetention/4, new(wire.RetentionPolicy))
	var queries filter.Trie[*topic.BacklogQuery]
	var query topic.BacklogQuery
	queries.Add("job/+", &query)
	f.MeasureBacklogs(&queries, 0)
	lag, windowRatio := f.ComputeLag(&query, wire.ReadTimestamp(encodeContent("x"))+time.Hour.Microseconds())
	if lag != time.Hour || windowRatio < 0.5 || windowRatio > 0.55 {
		t.Errorf("ComputeLag() = %s, %g, expected 1h and a half of the window", lag, windowRatio)
	}
}
