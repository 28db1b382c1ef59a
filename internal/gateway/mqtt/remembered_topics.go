package mqtt

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// If a gateway dies before it has saved the outcome of a QoS 2 publish, only the topic's shard can recognize the
// repetition. So that shard remembers the publish for as long as the session lasts. A client with ever new topics would
// fill the brokers with such records, so the gateway shortens their life again once the session has the outcomes.

const (
	// An open connection leaves its latest minRememberedTopicCount topics as they are, so its usual topics cost no more writes.
	minRememberedTopicCount = 64
	// Beyond maxRememberedTopicCount, which takes a receipt that is never resolved, a further topic's record keeps its long life.
	maxRememberedTopicCount = 2 * maxPendingAckCount
)

type rememberedTopic struct {
	hash uint64
	// counter is that of the topic's latest QoS 2 publish.
	counter uint64
	shard   wire.ShardID
}

// getRememberedSeconds returns the wire.PublishCommand.RememberedSeconds of a QoS 2 publish.
func (c *connection) getRememberedSeconds() uint32 {
	s := c.server
	if c.getStateLifetime() == 0 {
		return 0
	}
	// The session can be saved without the outcome until the publish times out.
	lifetime := c.getStateLifetime() + wire.HolderTimeout + s.getSessionLease() + producer.DefaultTimeout
	return uint32(min(max(lifetime, s.gateway.Cluster.Retention)/time.Second, math.MaxUint32))
}

// addRememberedTopic precedes the first attempt of a QoS 2 publish.
func (c *connection) addRememberedTopic(message *producer.Request) {
	s, inbox := c.server, &c.inbox
	if time.Duration(c.getRememberedSeconds())*time.Second <= s.gateway.Cluster.Retention {
		return
	}
	added := rememberedTopic{hash: xxhash.Sum64(message.Topic), counter: inbox.lastCounter, shard: s.gateway.Ingress.FindShard(message.Topic)}
	inbox.rememberedTopics = slices.DeleteFunc(inbox.rememberedTopics, func(next rememberedTopic) bool { return next.hash == added.hash })
	if len(inbox.rememberedTopics) < maxRememberedTopicCount {
		inbox.rememberedTopics = append(inbox.rememberedTopics, added)
	}
}

// renewRememberedTopics accompanies a save of record, which extends the session. The publishes of earlier connections
// whose outcome it lacks must be remembered for that long too.
func (c *connection) renewRememberedTopics(record *sessionRecord) {
	s, state := c.server, &c.session
	if s.clock.Now < state.rememberedUntil && !state.hasFinalExpiry {
		return
	}
	var unresolved []*receipt
	for _, next := range record.receipts {
		isEarlier := next.counter/countersPerConnection < record.lastCounter/countersPerConnection
		if isEarlier && next.topicHash != 0 && !next.isPublished && !next.isRefused() {
			unresolved = append(unresolved, next)
		}
	}
	if len(unresolved) == 0 || c.getRememberedSeconds() == 0 {
		return
	}
	state.rememberedUntil = s.clock.Now + producer.DefaultTimeout
	slices.SortFunc(unresolved, func(a, b *receipt) int { return cmp.Compare(a.topicHash, b.topicHash) })
	for _, next := range slices.CompactFunc(unresolved, func(a, b *receipt) bool { return a.topicHash == b.topicHash }) {
		command := wire.SettlePublishesCommand{
			Producer: record.producer, TopicHash: next.topicHash, RememberedSeconds: c.getRememberedSeconds(),
		}
		s.propose(next.shard, command.Append(nil), func(result) {})
	}
}

// getSettledCounter returns the counter up to which the record answers each repetition without the topic's shard.
func (r *sessionRecord) getSettledCounter() uint64 {
	counter := r.lastCounter
	for _, next := range r.receipts {
		if next.counter != 0 && !next.isPublished {
			counter = min(counter, next.counter-1)
		}
	}
	return counter
}

// settleRememberedTopics follows the save of a record with settledCounter. A command that fails only costs memory.
func (c *connection) settleRememberedTopics(settledCounter uint64, isReleased bool) {
	excessCount := len(c.inbox.rememberedTopics)
	if !isReleased {
		excessCount -= minRememberedTopicCount
	}
	c.inbox.rememberedTopics = slices.DeleteFunc(c.inbox.rememberedTopics, func(next rememberedTopic) bool {
		if excessCount <= 0 || next.counter > settledCounter {
			return false
		}
		excessCount--
		command := wire.SettlePublishesCommand{Producer: c.session.producer, TopicHash: next.hash, LastCounter: settledCounter}
		c.server.propose(next.shard, command.Append(nil), func(result) {})
		return true
	})
}
