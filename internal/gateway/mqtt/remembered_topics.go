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
	// An open connection leaves its latest minRememberedTopicCount topics as they are, so its usual topics cost no more
	// writes.
	minRememberedTopicCount = 64
	// Beyond maxRememberedTopicCount, which takes a receipt that is never resolved, a further topic's record keeps its
	// long life.
	maxRememberedTopicCount = 2 * maxPendingAckCount
)

type rememberedTopic struct {
	hash uint64
	// counter is that of the topic's latest QoS 2 publish.
	counter uint64
	shard   wire.ShardID
}

// rememberedTopics are the topics whose shards keep a QoS 2 publish for the session's expiry.
type rememberedTopics struct {
	topics []rememberedTopic
	// renewedUntil is the time up to which a save needs no renewRememberedTopics.
	renewedUntil time.Duration
}

func (i *inbox) ensureRememberedTopics() *rememberedTopics {
	if i.remembered == nil {
		i.remembered = new(rememberedTopics)
	}
	return i.remembered
}

// getRememberedSeconds returns the wire.PublishCommand.RememberedSeconds of a QoS 2 publish.
func (s *session) getRememberedSeconds() uint32 {
	server := s.client.server
	if s.getStateLifetime() == 0 {
		return 0
	}
	// The session can be saved without the outcome until the publish times out.
	lifetime := s.getStateLifetime() + wire.HolderTimeout + server.getSessionLease() + producer.DefaultTimeout
	return uint32(min(max(lifetime, server.gateway.Cluster.Retention)/time.Second, math.MaxUint32))
}

// addRememberedTopic precedes the first attempt of a QoS 2 publish.
func (i *inbox) addRememberedTopic(message *producer.Request) {
	s := i.client.server
	if time.Duration(i.session.getRememberedSeconds())*time.Second <= s.gateway.Cluster.Retention {
		return
	}
	added := rememberedTopic{
		hash: xxhash.Sum64(message.Topic), counter: i.session.lastCounter,
		shard: s.gateway.Ingress.FindShard(message.Topic),
	}
	remembered := i.ensureRememberedTopics()
	remembered.topics = slices.DeleteFunc(remembered.topics, func(next rememberedTopic) bool {
		return next.hash == added.hash
	})
	if len(remembered.topics) < maxRememberedTopicCount {
		remembered.topics = append(remembered.topics, added)
	}
}

// renewRememberedTopics accompanies a save of record, which extends the session. The publishes of earlier connections
// whose outcome it lacks must be remembered for that long too.
func (i *inbox) renewRememberedTopics(record *sessionRecord) {
	s := i.client.server
	if i.remembered != nil && s.clock.Now < i.remembered.renewedUntil && !i.session.hasFinalExpiry {
		return
	}
	var unresolved []*receipt
	for _, next := range record.receipts {
		isEarlier := next.counter/countersPerConnection < record.lastCounter/countersPerConnection
		if isEarlier && next.topicHash != 0 && !next.isPublished && !next.isRefused() {
			unresolved = append(unresolved, next)
		}
	}
	if len(unresolved) == 0 || i.session.getRememberedSeconds() == 0 {
		return
	}
	i.ensureRememberedTopics().renewedUntil = s.clock.Now + producer.DefaultTimeout
	slices.SortFunc(unresolved, func(a, b *receipt) int { return cmp.Compare(a.topicHash, b.topicHash) })
	for _, next := range slices.CompactFunc(unresolved, func(a, b *receipt) bool { return a.topicHash == b.topicHash }) {
		command := wire.SettlePublishesCommand{
			Producer: record.producer, TopicHash: next.topicHash, RememberedSeconds: i.session.getRememberedSeconds(),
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
func (i *inbox) settleRememberedTopics(settledCounter uint64, isReleased bool) {
	if i.remembered == nil {
		return
	}
	excessCount := len(i.remembered.topics)
	if !isReleased {
		excessCount -= minRememberedTopicCount
	}
	i.remembered.topics = slices.DeleteFunc(i.remembered.topics, func(next rememberedTopic) bool {
		if excessCount <= 0 || next.counter > settledCounter {
			return false
		}
		excessCount--
		command := wire.SettlePublishesCommand{
			Producer: i.session.producer, TopicHash: next.hash, LastCounter: settledCounter,
		}
		i.client.server.propose(next.shard, command.Append(nil), func(result) {})
		return true
	})
}
