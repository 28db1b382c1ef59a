package topic_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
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

func (f *fixture) storeWill(name, payload string) {
	f.operate(wire.RecordCommand{
		Operation: wire.RecordSwap, Key: []byte("will/" + name), TimeToLiveMillis: 1000, WillTopic: []byte(name),
		Value: encodeContent(payload),
	}, wire.StatusAcknowledged)
}

func TestPurgeRemovesAPendingWill(t *testing.T) {
	// A replica of version 6 may run the previous release, which keeps the will.
	for version, expected := range map[int]string{6: "[driver/7 rider/7 rider/9]", wire.Version7: "[driver/7 rider/9]"} {
		f := newFixtureOfVersion(t, topic.Config{}, version)
		f.storeWill("rider/7", "address")
		f.storeWill("driver/7", "offline")
		f.purge("rider/#")
		f.storeWill("rider/9", "offline")
		f.advance(2 * time.Second)
		var topics []string
		for _, message := range f.messages {
			topics = append(topics, string(message.Topic))
		}
		checkEqual(t, "topics of the published wills", fmt.Sprint(topics), expected)
	}
}

func TestSurvivorThatHasMissedAPurgePassesOnNoPurgedWill(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.storeWill("rider/7", "address")
	f.storeWill("driver/7", "offline")
	f.PurgeArchive([]byte("rider/#"))
	inheritance := bytes.Join(f.listInheritCommands(), nil)
	checkEqual(t, "the purged will is inherited", bytes.Contains(inheritance, []byte("address")), false)
	checkEqual(t, "the other will is inherited", bytes.Contains(inheritance, []byte("offline")), true)
}
