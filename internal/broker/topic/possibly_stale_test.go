package topic_test

import (
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func (f *fixture) isRetainedMarked(name string) bool {
	f.t.Helper()
	checkEqual(f.t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	_, _, value := f.Apply(f.now, wire.GetRetainedCommand{Topic: []byte(name)}.Append(nil))
	var list wire.RetainedList
	var content wire.Content
	checkEqual(f.t, "Decode error", list.Decode(value), nil)
	checkEqual(f.t, "Decode error", content.Decode(list.Messages[0].Content), nil)
	return content.IsPossiblyStale
}

func TestInheritedRetainedMessageIsMarkedUntilItIsReplaced(t *testing.T) {
	for _, version := range []int{wire.MinPeerProtocolVersion, wire.PeerProtocolVersion} {
		survivor := newFixtureOfVersion(t, topic.Config{}, version)
		survivor.retain("state", "")
		f := newFixtureOfVersion(t, topic.Config{Generation: testGeneration + 1, Recreated: true, Inherits: true}, version)
		f.applyAll(survivor.listInheritCommands(), wire.StatusAcknowledged)
		f.advance(3 * testRetention)
		checkEqual(t, "mark after the retention window", f.isRetainedMarked("state"), true)
		f.counter = survivor.counter
		f.retain("state", "")
		checkEqual(t, "mark after a write", f.isRetainedMarked("state"), false)
	}
}
