package topic_test

import (
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// inheritUnproven returns the next generation of a shard whose log ends with publishes on the topic "a".
func (f *fixture) inheritUnproven(t *testing.T, publishes ...wire.PublishCommand) *fixture {
	unproven := f.NewUnprovenWrites()
	for _, publish := range publishes {
		publish.Topic = []byte("a")
		unproven.ApplyCommand(publish.Append(nil))
	}
	heir := newFixture(t, topic.Config{Generation: testGeneration + 1, Recreated: true, Inherits: true})
	heir.applyAll(f.listInheritCommands(), wire.StatusAcknowledged)
	return heir
}

func TestUnprovenRemovalOfARetainedMessageIsInherited(t *testing.T) {
	makePublish := func(producer, counter, previousCounter uint64, payload string) wire.PublishCommand {
		header := wire.PublishHeader{Counter: counter, PreviousCounter: previousCounter, Flags: wire.PublishRetain}
		return wire.PublishCommand{Producer: producer, PublishHeader: header, Content: encodeContent(payload)}
	}
	fencing, fenced := makePublish(3, 1, 0, "new"), makePublish(2, 1, 0, "")
	fencing.Fence.Producer, fencing.Fence.FirstCounter, fencing.Fence.LastCounter = 2, 5, 6
	fenced.Fence.Producer, fenced.Fence.LastCounter = 1, 1
	for _, test := range []struct {
		name      string
		publishes []wire.PublishCommand
		expected  string
	}{
		{"new", []wire.PublishCommand{makePublish(2, 1, 0, "")}, "[]"},
		{"after an unproven predecessor", []wire.PublishCommand{makePublish(2, 1, 0, "new"), makePublish(2, 2, 1, "")}, "[]"},
		{"repeated", []wire.PublishCommand{makePublish(1, 1, 0, "")}, "[a]"},
		{"without its predecessor", []wire.PublishCommand{makePublish(2, 2, 1, "")}, "[a]"},
		{"fenced", []wire.PublishCommand{fenced}, "[a]"},
		{"fenced by an unproven publish", []wire.PublishCommand{fencing, makePublish(2, 1, 0, "")}, "[a]"},
	} {
		t.Run(test.name, func(t *testing.T) {
			source := newFixture(t, topic.Config{})
			source.retain("a", "")
			source.inheritUnproven(t, test.publishes...).checkRetained(test.expected)
			checkEqual(t, "stored messages", len(source.messages), 1)
		})
	}
}

func TestUnprovenIdempotencyKeyPublishesNothingAgain(t *testing.T) {
	for flags, expected := range map[wire.PublishFlags]wire.Status{wire.PublishFingerprint: wire.StatusUnknown, 0: wire.StatusAcknowledged} {
		header := wire.PublishHeader{Counter: 5, LowestCounter: 5, Flags: flags}
		publish := wire.PublishCommand{Producer: 1, PublishHeader: header}
		heir := newFixture(t, topic.Config{}).inheritUnproven(t, publish, publish)
		status, _ := heir.send("a", header, nil)
		checkEqual(t, "status of the repetition", status, expected)
		checkEqual(t, "a message is stored", len(heir.messages) > 0, expected == wire.StatusAcknowledged)
	}
}
