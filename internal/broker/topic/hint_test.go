package topic_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestHintOfRemovedRecordsChangesNoResult(t *testing.T) {
	encode := func(name string, counter uint64) []byte {
		command := wire.PublishCommand{Producer: 1, Topic: []byte(name), PublishHeader: wire.PublishHeader{Counter: counter}}
		return command.Append(nil)
	}
	for _, isReleased := range []bool{false, true} {
		var positions [2]wire.Position
		for index, usesHint := range []bool{false, true} {
			shard := topic.New(topic.Config{Generation: 1, Retention: time.Minute, Pool: retention.NewPool(false)})
			shard.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
			shard.Apply(0, encode("kept", 1))
			shard.Apply(0, encode("removed", 2))
			hint := shard.FindHint(topic.HashRecordKeys(encode("removed", 2)))
			if hint == 0 {
				t.Fatal("hint = 0, expected the slots of the stored records")
			}
			if isReleased {
				// The new tables get the same pages.
				shard.Release()
				shard.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
			}
			now := time.Duration(0)
			for counter := uint64(3); now < time.Hour; counter, now = counter+1, now+time.Minute {
				shard.Apply(now, encode("kept", counter))
			}
			if !usesHint {
				hint = 0
			}
			_, positions[index], _ = shard.ApplyWithHint(now, encode("removed", 2), hint)
			checkEqual(t, "topic count", shard.CountTopics(), 2)
		}
		checkEqual(t, "position with the hint", positions[1], positions[0])
	}
}
