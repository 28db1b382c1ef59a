package topic_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestNewMessagesAgeFromTheEndOfALoad(t *testing.T) {
	const name = "busy"
	content := encodeContent("new")
	for _, retention := range []time.Duration{testRetention, wire.MinRuleRetention} {
		// startLoad returns a shard that has had one message for many retentions, and a check of that message.
		startLoad := func() (f *fixture, expectStored func(description string, expected bool)) {
			f = newFixture(t, topic.Config{}).restartWithoutArchiveStart(t)
			if retention < testRetention {
				f.setRules(retention, name)
			}
			before := f.publish(name, content)
			f.publish(name, content)
			f.advance(10 * testTopicLifetime)
			checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
			expectStored = func(description string, expected bool) {
				t.Helper()
				result := f.Read([]byte(name), before, 1, false, nil)
				checkEqual(t, "isStored "+description, result.Gap == wire.GapNone && len(result.Contents) > 0, expected)
			}
			expectStored("during the load", true)
			return f, expectStored
		}

		f, expectStored := startLoad()
		f.Apply(f.now, startArchivesCommand)
		f.advance(retention - time.Second)
		expectStored("within a retention of the load's end", true)
		f.advance(2 * time.Second)
		expectStored("after that retention", false)
		f.advance(3 * testTopicLifetime)
		checkEqual(t, "topics", f.CountTopics(), 0)

		f, expectStored = startLoad()
		f.Apply(f.now, []byte{byte(wire.CommandStop)})
		policy := new(wire.RetentionPolicy)
		f.AgeArchive(retention-time.Second, policy)
		expectStored("in a young archive", true)
		f.AgeArchive(retention+time.Second, policy)
		expectStored("in an old archive", false)

		f, expectStored = startLoad()
		f.Apply(f.now, []byte{byte(wire.CommandCancelExpiryDelay)})
		expectStored("after a cancellation", false)

		f, expectStored = startLoad()
		f.applyExpecting(wire.AppendSetQuotaCommand(nil, int64(2*len(content))), wire.StatusAcknowledged)
		f.publish(name, content)
		expectStored("after a publish at the quota", false)
	}
}
