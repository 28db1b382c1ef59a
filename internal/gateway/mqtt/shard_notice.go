package mqtt

import (
	"strconv"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A connection reads a DISCONNECT behind a waiting packet only when it closes, so the next connection needs its
// takeover notice to arrive. The outage that makes the packet wait can include the shard of the gateway's notice topic.
// So the notice also goes to a topic on the session's own shard, without which there is no takeover.
//
// A gateway has such a topic on every shard. Each subscription costs its shard periodic log entries, so the gateway
// subscribes only while the input of one of that shard's sessions waits. It starts at the earliest notice, and so
// misses none from before.

const (
	// shardNoticeDelay exceeds most waits without an outage, and leaves most of releaseTimeout to the release.
	shardNoticeDelay = releaseTimeout / 10
	// waitCheckInterval is the least duration of a subscription, which limits the churn of a throttled publisher.
	waitCheckInterval = 10 * time.Second
	// maxCachedSuffixCount covers the clients of several dead gateways. On overflow, the cache is emptied.
	maxCachedSuffixCount = 32 << 10
)

type noticeAddress struct {
	node  wire.NodeID
	shard wire.ShardID
}

// findShardNoticeTopic returns the node's topic with the lowest suffix that is on the shard. The search takes as many
// hashes as there are shards, on average, so its results are cached.
func (n *noticeSink) findShardNoticeTopic(address noticeAddress) []byte {
	prefix, suffix := append(formatNoticeTopic(address.node), '/'), n.suffixes[address]
	topic := strconv.AppendUint(prefix, suffix, 10)
	for wire.HashToShard(topic, n.server.gateway.Cluster.ShardCount) != address.shard {
		suffix++
		topic = strconv.AppendUint(topic[:len(prefix)], suffix, 10)
	}
	if len(n.suffixes) == maxCachedSuffixCount {
		clear(n.suffixes)
	}
	n.suffixes[address] = suffix
	return topic
}

// sendShardNotice accompanies sendTakeoverNotice. The releaseTimeout counts from the later of their outcomes.
func (h *handshake) sendShardNotice(stored *sessionRecord) {
	s := h.client.server
	if stored.ownerNode == s.gateway.Self.ID {
		return
	}
	topic := s.notices.findShardNoticeTopic(noticeAddress{stored.ownerNode, h.session.shard})
	s.publishNotice(topic, stored.owner, func() { h.releasableSince = max(h.releasableSince, s.clock.Now) })
}

// mayHideDisconnect reports whether a DISCONNECT that affects the will or the session may be behind a waiting packet.
func (c *connection) mayHideDisconnect() bool {
	return c.decoder.state == inputWaiting && c.client.phase == phaseConnected &&
		(c.will.isPending() || c.session.isPersistent())
}

// watchWaitingInput follows each read.
func (c *connection) watchWaitingInput() {
	if c.decoder.isWaitWatched || !c.mayHideDisconnect() {
		return
	}
	c.decoder.isWaitWatched = true
	notices, token, shard := &c.client.server.notices, c.client.token, c.session.shard
	notices.watchCounts[shard]++
	c.client.server.schedule(shardNoticeDelay, func() { notices.checkWaitingInput(token, shard) })
}

// checkWaitingInput repeats until the input of the connection with token no longer waits.
func (n *noticeSink) checkWaitingInput(token uint64, shard wire.ShardID) {
	s, subscriptionID := n.server, gatewayNoticeID+1+uint32(shard)
	c := s.connections[token]
	if c != nil && !c.client.IsClosed() && c.mayHideDisconnect() {
		if n.subscriber.FindSubscription(subscriptionID) == nil {
			n.subscribe(subscriptionID, n.findShardNoticeTopic(noticeAddress{s.gateway.Self.ID, shard}))
		}
		s.schedule(waitCheckInterval, func() { n.checkWaitingInput(token, shard) })
		return
	}
	if c != nil {
		c.decoder.isWaitWatched = false
	}
	if n.watchCounts[shard]--; n.watchCounts[shard] == 0 {
		delete(n.watchCounts, shard)
		s.gateway.Egress.Unsubscribe(&n.subscriber, subscriptionID)
	}
}
