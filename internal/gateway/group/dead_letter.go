package group

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// deadLetterRetryDelay paces a dead letter that a quota refuses.
const deadLetterRetryDelay = time.Second

// publishDeadLetter acknowledges the one delivery in flight once the dead-letter topic has stored it.
func (m *Member) publishDeadLetter(message *wire.GroupMessage) {
	t := m.tier
	t.config.Logger.Warn("a group gives up a message", "group", m.request.Name, "topic", string(message.Topic), "position", message.Position.String())
	m.isDeadLettering = true
	// The message is a dead letter already. Two groups that fail on it would otherwise pass it to each other without end.
	if bytes.HasPrefix(message.Topic, []byte(wire.FormatDeadLetterTopic(""))) {
		t.schedule(0, m.finishDeadLetter)
		return
	}
	var content wire.Content
	_ = content.Decode(message.Content) // Ingress has encoded it.
	headers := wire.Headers(nil).Add("dead-letter-topic", string(message.Topic)).Add("dead-letter-position", message.Position.String()).
		Add("dead-letter-attempts", strconv.Itoa(int(message.Attempt-1)))
	content.UnixMicro, content.Flags, content.Headers = t.config.Clock.UnixMicro, content.Flags&^wire.PublishRetain, slices.Concat(headers, content.Headers)
	// Each holder of the lease derives the same producer, so the shard drops a second copy.
	producer := xxhash.Sum64(wire.AppendPosition(append([]byte(m.group.id), message.Topic...), message.Position))
	publish := wire.PublishCommand{
		Producer: producer, PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1}, Topic: []byte(m.deadLetterTopic), Content: content.Append(nil),
	}
	m.proposeDeadLetter(wire.FindShard(publish.Topic, t.shardCount), publish.Append(nil))
}

func (m *Member) proposeDeadLetter(shard wire.ShardID, command []byte) {
	m.tier.propose(shard, command, &m.isRemoved, func(answer result) {
		switch {
		case m.sink == nil:
		case answer.status != wire.StatusAcknowledged:
			m.tier.schedule(deadLetterRetryDelay, func() { m.proposeDeadLetter(shard, command) })
		default:
			m.finishDeadLetter()
		}
	})
}

func (m *Member) finishDeadLetter() {
	if m.sink == nil {
		return
	}
	m.isDeadLettering, m.inFlight.GetPointer(0).isAcknowledged = false, true
	m.retireEntries()
	m.Resume()
}
