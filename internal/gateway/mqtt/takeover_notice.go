package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

// formatNoticeTopic returns the reserved topic on which a gateway learns of takeovers.
func formatNoticeTopic(node wire.NodeID) []byte {
	return []byte(wire.TakeoverTopicPrefix + node.String())
}

// sendTakeoverNotice asks the owner of a session to close. If the notice is lost, the owner finds out
// by its keepalives. It calls done once the notice is stored or its first attempt has failed.
func (s *Server) sendTakeoverNotice(stored *sessionRecord, done func()) {
	switch {
	case stored.owner == 0:
		done()
	case stored.ownerNode == s.gateway.Self.ID:
		s.closeReplacedConnection(stored.owner)
		done()
	default:
		s.publishNotice(formatNoticeTopic(stored.ownerNode), stored.owner, done)
	}
}

func (s *Server) publishNotice(topic []byte, token uint64, done func()) {
	content := wire.Content{
		UnixMicro: s.clock.UnixMicro, Publisher: []byte(noticePublisher), Payload: wire.AppendUint64(nil, token),
	}
	notice := wire.PublishCommand{
		Producer: s.drawID(), PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1},
		Topic: topic, Content: content.Append(nil),
	}
	deadline := s.clock.Now + s.getFollowUpDelay() + s.getSaveInterval()
	s.proposeNotice(s.gateway.Ingress.FindShard(topic), notice.Append(nil), deadline, done)
}

// proposeNotice repeats a failed notice until deadline, by which the owner has found out otherwise.
func (s *Server) proposeNotice(shard wire.ShardID, command []byte, deadline time.Duration, done func()) {
	s.propose(shard, command, func(answer result) {
		done()
		if !answer.isAcknowledged() && s.clock.Now < deadline {
			s.schedulePeriodic(noticeRetryInterval, func() { s.proposeNotice(shard, command, deadline, func() {}) })
		}
	})
}

// gatewayNoticeID is the subscription to formatNoticeTopic. Those of the shards (shard_notice.go) follow it.
const gatewayNoticeID = 0

// noticeSink receives the takeover notices for this gateway.
type noticeSink struct {
	server     *Server
	subscriber egress.Subscriber
	// watchCounts has, by their session's shard, the number of connections with decoder.isWaitWatched.
	watchCounts map[wire.ShardID]int
	// suffixes is the cache of findShardNoticeTopic.
	suffixes map[noticeAddress]uint64
}

func (n *noticeSink) initialize(s *Server) {
	// A notice is useful only briefly, and the owner of a session also finds a takeover by its next write.
	n.server, n.subscriber.Sink, n.subscriber.Skip = s, n, egress.SkipArchives
	n.watchCounts, n.suffixes = make(map[wire.ShardID]int), make(map[noticeAddress]uint64)
}

func (s *Server) subscribeToNotices() {
	if s.notices.subscriber.FindSubscription(gatewayNoticeID) == nil {
		s.notices.subscribe(gatewayNoticeID, formatNoticeTopic(s.gateway.Self.ID))
	}
}

func (n *noticeSink) subscribe(id uint32, topic []byte) {
	request := wire.Subscribe{ID: id, Start: wire.StartEarliest, Topic: topic}
	_ = n.server.gateway.Egress.Subscribe(&n.subscriber, &request) // Only a malformed request fails.
}

// DeliverMessage implements egress.Sink.
func (n *noticeSink) DeliverMessage(_ *egress.Subscription, _ uint64, encoded []byte) bool {
	var content wire.Content
	if content.Decode(encoded) == nil {
		r := wire.NewReader(content.Payload)
		n.server.closeReplacedConnection(r.ReadUint64())
	}
	return true
}

// ConfirmSubscription implements egress.Sink.
func (*noticeSink) ConfirmSubscription(*egress.Subscription) {}

// ReportGap implements egress.Sink.
func (*noticeSink) ReportGap(*egress.Subscription, wire.GapReason) {}

// FailSubscription implements egress.Sink. The next CONNECT or checkWaitingInput subscribes again.
func (*noticeSink) FailSubscription(*egress.Subscription, wire.Status, string) {}

// AppendPrincipal implements egress.Sink. The gateway's own topics are charged to nobody.
func (*noticeSink) AppendPrincipal(buffer []byte) []byte { return buffer }
