package mqtt

import (
	"strings"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

// SessionKeyPrefix starts the key of a session's record. The subject, with its length, and the client ID follow.
const SessionKeyPrefix = wire.SessionKeyPrefix

// GetSubscriber implements gateway.SubscriptionSource.
func (c *connection) GetSubscriber() *egress.Subscriber { return &c.client.subscriber }

// AppendBacklogs implements gateway.SubscriptionSource.
func (c *connection) AppendBacklogs(list []gateway.SubscriptionInfo) []gateway.SubscriptionInfo {
	g := c.client.server.gateway
	addPending := func(source *origin, unixMicro int64) {
		// The age of a retained message is no lag, and a member counts its own deliveries.
		if source.subscription != nil && source.kind == kindLive {
			list = append(list, gateway.SubscriptionInfo{
				Filter: source.subscription.filter, LagMillis: g.ComputeLagMillis(unixMicro), PendingCount: 1,
			})
		}
	}
	for _, sent := range c.outbox.window.inFlight {
		addPending(&sent.origin, sent.unixMicro)
	}
	for queued := range c.outbox.backlog.listDeliveries {
		addPending(&queued.origin, wire.ReadTimestamp(queued.content))
	}
	if c.subscriptions.filterCount == 0 && c.outbox.latest == nil {
		return list
	}
	for _, s := range c.subscriptions.byID {
		switch {
		case s == nil:
		case s.member != nil:
			list = append(list, gateway.DescribeMember(s.member.Member))
		case s.feed != nil:
			list = append(list, g.DescribeFilter(s.filter, s.feed))
		case c.outbox.latest.find(s) != nil:
			list = append(list, gateway.SubscriptionInfo{Filter: s.filter})
		}
	}
	return list
}

// SessionInfo describes a persistent session to an operator.
type SessionInfo struct {
	Subject  string `json:"subject"`
	ClientID string `json:"client_id"`
	// IsOffline is false until a connection has released the session, so also after the death of its gateway.
	IsOffline bool `json:"offline"`
	// Filters has the first maxListedFilterCount of SubscriptionCount.
	Filters           []string `json:"filters"`
	SubscriptionCount int      `json:"subscription_count"`
}

const maxListedFilterCount = 10

// DescribeSession decodes a keyed record. found is false unless that is a persistent session of subject or,
// without authentication, with that client ID.
func DescribeSession(key string, value []byte, subject string) (info SessionInfo, found bool) {
	if !strings.Contains(key, subject) {
		return info, false
	}
	r := wire.NewReader([]byte(strings.TrimPrefix(key, SessionKeyPrefix)))
	info = SessionInfo{Subject: r.ReadString(), ClientID: string(r.ReadRest()), Filters: []string{}}
	if info.Subject != subject && (info.Subject != "" || info.ClientID != subject) {
		return info, false
	}
	record := decodeSessionRecord(value)
	if record == nil || !record.isResumable {
		return info, false
	}
	info.IsOffline, info.SubscriptionCount = record.owner == 0, len(record.subscriptions)
	for _, saved := range record.subscriptions[:min(len(record.subscriptions), maxListedFilterCount)] {
		info.Filters = append(info.Filters, saved.filter)
	}
	return info, true
}
