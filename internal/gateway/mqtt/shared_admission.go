package mqtt

import (
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A member asks the brokers for its filter only once it has shards, which is after its SUBACK. If they refused the
// filter's pattern then, the session would keep a subscription that closes each resume. So a plain feed of that filter
// asks first.

// patternCheck is the filterfeed.Sink of that feed.
type patternCheck struct {
	member *sharedMember
	feed   *filterfeed.Subscription
	// isJoined is set by a ConfirmJoin that waits for the check.
	isJoined bool
}

// startPatternCheck follows the join of a new subscription.
func (m *sharedMember) startPatternCheck() {
	_, pattern := splitShared(m.subscription.filter)
	if !filter.HasCost(pattern) {
		return
	}
	c, check := m.outbox.client, &patternCheck{member: m}
	request := wire.SubscribeFilter{Start: wire.StartNext, Partition: wire.AllShards, Filter: []byte(pattern)}
	// At the node's limit of feeds, the member goes without a check.
	check.feed, _ = c.server.gateway.Filters.Subscribe(check, string(c.AppendPrincipal(nil)), &request)
	if check.feed != nil {
		m.patternCheck = check
	}
}

func (m *sharedMember) stopPatternCheck() {
	if m.patternCheck != nil {
		m.patternCheck.feed.Close()
		m.patternCheck = nil
	}
}

// HandleFilterMessage implements filterfeed.Sink.
func (*patternCheck) HandleFilterMessage(wire.FilterMessage) bool { return true }

// HandleFilterProgress implements filterfeed.Sink.
func (p *patternCheck) HandleFilterProgress(wire.FilterProgress) bool {
	// The feed must stay open until the call of its confirmation has returned.
	p.member.outbox.client.server.schedule(0, func() {
		if p.member.patternCheck != p {
			return
		}
		if p.member.stopPatternCheck(); p.isJoined {
			p.member.ConfirmJoin()
		}
	})
	return true
}

// HandleFilterFailure implements filterfeed.Sink.
func (p *patternCheck) HandleFilterFailure(err *filterfeed.RequestError) {
	p.member.HandleGroupFailure(err.Status, err.Detail)
}
