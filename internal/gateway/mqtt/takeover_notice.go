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
		content := wire.Content{
			UnixMicro: s.clock.UnixMicro, Publisher: []byte(noticePublisher), Payload: wire.AppendUint64(nil, stored.owner),
		}
		notice := wire.PublishCommand{
			Producer: s.drawID(), PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1},
			Topic: formatNoticeTopic(stored.ownerNode), Content: content.Append(nil),
		}
		deadline := s.clock.Now + s.getFollowUpDelay() + s.getSaveInterval()
		s.proposeNotice(s.gateway.Ingress.FindShard(notice.Topic), notice.Append(nil), deadline, done)
	}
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

// noticeSink receives the takeover notices for this gateway.
type noticeSink struct {
	server     *Server
	subscriber egress.Subscriber
}

func (s *Server) subscribeToNotices() {
	if s.notices.subscriber.CountSubscriptions() == 0 {
		s.notices.server, s.notices.subscriber.Sink = s, &s.notices
		// Only a malformed request fails.
		_ = s.gateway.Egress.Subscribe(&s.notices.subscriber, &wire.Subscribe{
			Start: wire.StartEarliest, Topic: formatNoticeTopic(s.gateway.Self.ID),
		})
	}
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

// FailSubscription implements egress.Sink. The next CONNECT subscribes again.
func (*noticeSink) FailSubscription(*egress.Subscription, wire.Status, string) {}

// AppendPrincipal implements egress.Sink. The gateway's own topic is charged to nobody.
func (*noticeSink) AppendPrincipal(buffer []byte) []byte { return buffer }
