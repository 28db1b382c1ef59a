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
	maxRememberedTopicCount = 3 * maxPendingAckCount
)

type rememberedTopic struct {
	hash uint64
	// counter is that of the topic's latest QoS 2 publish.
	counter uint64
	shard   wire.ShardID
}

// getRememberedSeconds returns the wire.PublishCommand.RememberedSeconds of a QoS 2 publish.
func (s *session) getRememberedSeconds() uint32 {
	server := s.client.server
	if s.getStateLifetime() == 0 {
		return 0
	}
	// The session can be saved without the outcome until the publish times out.
	lifetime := s.getStateLifetime() + wire.MaxHolderSilence + server.getSessionLease() + producer.DefaultTimeout
	return uint32(min(max(lifetime, server.gateway.Cluster.Retention)/time.Second, math.MaxUint32))
}

// addRememberedTopic precedes the first attempt of a QoS 2 publish. It replaces only a recent entry of the topic, and
// leaves any other to settleRememberedTopics.
func (t *receiptTable) addRememberedTopic(message *producer.Request) {
	host := t.session.client.server.gateway
	if time.Duration(t.session.getRememberedSeconds())*time.Second <= host.Cluster.Retention {
		return
	}
	added := rememberedTopic{xxhash.Sum64(message.Topic), t.session.lastCounter, host.Ingress.FindShard(message.Topic)}
	for index := max(len(t.topics)-minRememberedTopicCount, 0); index < len(t.topics); index++ {
		if t.topics[index].hash == added.hash {
			t.topics = slices.Delete(t.topics, index, index+1)
			break
		}
	}
	if len(t.topics) < maxRememberedTopicCount {
		t.topics = append(t.topics, added)
	}
}

// renewRememberedTopics accompanies a save of record, which extends the session. The publishes of earlier connections
// whose outcome it lacks must be remembered for that long too.
func (t *receiptTable) renewRememberedTopics(record *sessionRecord) {
	s := t.session.client.server
	if s.clock.Now < t.renewedUntil && !t.session.hasFinalExpiry {
		return
	}
	var unresolved []*receipt
	for _, next := range record.receipts {
		isEarlier := next.counter/countersPerConnection < record.lastCounter/countersPerConnection
		if isEarlier && next.topicHash != 0 && !next.isPublished && !next.isRefused() {
			unresolved = append(unresolved, next)
		}
	}
	if len(unresolved) == 0 || t.session.getRememberedSeconds() == 0 {
		return
	}
	t.renewedUntil = s.clock.Now + producer.DefaultTimeout
	slices.SortFunc(unresolved, func(a, b *receipt) int { return cmp.Compare(a.topicHash, b.topicHash) })
	for _, next := range slices.CompactFunc(unresolved, func(a, b *receipt) bool { return a.topicHash == b.topicHash }) {
		command := wire.SettlePublishesCommand{
			Producer: record.producer, TopicHash: next.topicHash, RememberedSeconds: t.session.getRememberedSeconds(),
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
func (t *receiptTable) settleRememberedTopics(settledCounter uint64, isReleased bool) {
	keptCount := minRememberedTopicCount
	if isReleased {
		keptCount = 0
	}
	if t == nil || len(t.topics) <= keptCount {
		return
	}
	lastCounters := make(map[uint64]uint64, len(t.topics))
	for _, next := range t.topics {
		lastCounters[next.hash] = next.counter
	}
	excessCount := len(lastCounters) - keptCount
	t.topics = slices.DeleteFunc(t.topics, func(next rememberedTopic) bool {
		isReplaced := next.counter != lastCounters[next.hash]
		if isReplaced || excessCount <= 0 || next.counter > settledCounter {
			return isReplaced
		}
		excessCount--
		command := wire.SettlePublishesCommand{
			Producer: t.session.producer, TopicHash: next.hash, LastCounter: settledCounter,
		}
		t.session.client.server.propose(next.shard, command.Append(nil), func(result) {})
		return true
	})
}
