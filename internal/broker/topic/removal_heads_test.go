package topic_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// forgetRemovals fills the hashes of all topics trip/ID.
func (f *fixture) forgetRemovals() {
	for index := range 2000 {
		name := fmt.Sprint("trip/", index, strings.Repeat("x", 600))
		status, _ := f.tryPublish(name, wire.PublishRetain, encodeContent(""))
		checkEqual(f.t, "status of a removal", status, wire.StatusAcknowledged)
	}
}

// hasLatestStateGap takes a topic without a retained message or a tombstone.
func (f *fixture) hasLatestStateGap(name string, after wire.Position) bool {
	command := wire.LatestStateCommand{Topic: []byte(name), After: after}
	_, _, value := f.Apply(f.now, command.Append(nil))
	var list wire.RetainedList
	checkEqual(f.t, "Decode error", list.Decode(value), nil)
	return len(list.Messages) > 0
}

func TestSnapshotKeepsWhichTopicsEndWithAForgottenRemoval(t *testing.T) {
	f, cursors := newFixture(t, topic.Config{}), map[string]wire.Position{}
	for _, name := range []string{"trip/removed", "trip/superseded"} {
		cursors[name] = f.publish(name, encodeContent("first"))
		f.tryPublish(name, wire.PublishRetain, encodeContent(""))
	}
	f.forgetRemovals()
	f.publish("trip/superseded", encodeContent("later"))
	f.forgetRemovals()
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	for name, after := range cursors {
		checkEqual(t, "gap of "+name, f.hasLatestStateGap(name, after), name == "trip/removed")
	}
}

func TestForgottenRemovalsOfSimilarTopicsAreNoGapWithoutARecord(t *testing.T) {
	f := newFixture(t, topic.Config{})
	after := f.publish("trip/idle", encodeContent("first"))
	f.publish("trip/idle", encodeContent("second"))
	f.forgetRemovals()
	f.advance(3 * testTopicLifetime)
	hasGap := f.hasLatestStateGap("trip/idle", after)
	knownbug.Expect(t, "MQT7-2c", hasGap, "hasGap=%t for a topic that has had no removal", hasGap)
}
