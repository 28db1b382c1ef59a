package topic_test

import (
	"math"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

var startArchivesCommand = []byte{byte(wire.CommandStartArchives)}

// restartWithoutArchiveStart stops the shard, and returns an heir whose archive clock does not run.
func (f *fixture) restartWithoutArchiveStart(t *testing.T) *fixture {
	f.Apply(f.now, []byte{byte(wire.CommandStop)})
	heir := newFixture(t, topic.Config{
		Generation: f.GetGeneration() + 1, StoppedGeneration: f.GetGeneration(), Recreated: true, Inherits: true,
	})
	inheritance, _ := f.BuildInheritance(0, math.MaxInt)
	heir.applyAll([][]byte{inheritance.Append(nil)}, wire.StatusAcknowledged)
	return heir
}

func TestHeadsOutlastTheArchivesAcrossUnfinishedLoads(t *testing.T) {
	f := newFixture(t, topic.Config{})
	names, cursors := []string{"idle", "touched"}, map[string]wire.Position{}
	for _, name := range names {
		cursors[name] = f.publish(name, encodeContent("read"))
		f.publish(name, encodeContent("unread"))
	}
	expectGaps := func(description string, expected wire.GapReason) {
		for _, name := range names {
			checkEqual(t, "gap of "+name+" "+description, f.ExplainTopicGap([]byte(name), cursors[name]), expected)
		}
	}
	for range 2 {
		f = f.restartWithoutArchiveStart(t)
		f.Apply(0, wire.AppendTouchCommand(nil, []byte("touched")))
		f.advance(10 * testTopicLifetime)
		checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
		// GapLost says that an archive should have the message.
		expectGaps("before the clock's start", wire.GapLost)
	}
	f.Apply(f.now, startArchivesCommand)
	f.advance(testRetention / 2)
	f.Apply(f.now, startArchivesCommand)
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	expectGaps("within the window", wire.GapLost)
	f.advance(testRetention / 2)
	f.Apply(f.now, tickCommand)
	expectGaps("after the window", wire.GapExpired)
	f.advance(3 * testTopicLifetime)
	checkEqual(t, "charged bytes", f.CountChargedTableBytes(), 0)
}
