package topic_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestPurgeOfAbsentNotificationsTakesNoRule(t *testing.T) {
	// The larger count exceeds what the index of prefixes returns.
	for _, topicCount := range []int{1, 5000} {
		f := newFixture(t, topic.Config{})
		for index := range topicCount {
			f.publish(fmt.Sprint("dead-letter/crm/rider/", index), encodeContent("address"))
		}
		for index := range 300 {
			f.purge(fmt.Sprint("dead-letter/+/driver/", index))
		}
		lastFilter := fmt.Sprint("dead-letter/+/rider/", topicCount-1)
		f.purge(lastFilter)
		var patterns []string
		for pattern := range f.ListPurges {
			patterns = append(patterns, pattern)
		}
		checkEqual(t, "filters of the rules", fmt.Sprint(patterns), fmt.Sprint([]string{lastFilter}))
	}
}

func TestPurgeRemovesAPendingWill(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.operate(wire.RecordCommand{
		Operation: wire.RecordSwap, TimeToLiveMillis: 1000, WillTopic: []byte("rider/7"),
		Value: encodeContent("address"),
	}, wire.StatusAcknowledged)
	f.purge("rider/#")
	f.advance(2 * time.Second)
	knownbug.Expect(t, "UNL-31b", len(f.messages) > 0, "%d wills were published after the purge", len(f.messages))
}
