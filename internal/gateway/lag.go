package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// maxListedSubscriptionCount limits ClientInfo.Subscriptions.
const maxListedSubscriptionCount = 100

// SubscriptionInfo describes one subscription to an operator.
type SubscriptionInfo struct {
	// Filter is a topic or a filter.
	Filter string `json:"filter"`
	Group  string `json:"group,omitempty"`
	// LagMillis is the age of the oldest message that the client has not handled.
	LagMillis int64 `json:"lag_ms"`
	// PendingCount is a lower bound of their number: a filter's cursors count bytes, not messages.
	PendingCount uint64 `json:"pending_count"`
	// OldestUnixMicro is that message's timestamp. It is set only for a lagging filter in a ClientQuery with a Topic.
	OldestUnixMicro int64 `json:"oldest_unix_us,omitempty"`
	// IsEstimate means that the figures are those of the topic's messages from OldestUnixMicro on.
	IsEstimate bool `json:"estimated,omitempty"`
}

// RetentionWindows says how long a subscriber may lag before it misses messages.
type RetentionWindows struct {
	// Default is the cluster's window, which Rules shorten.
	Default time.Duration
	Rules   []wire.RetentionRule
}

// FindWindow returns the shortest window of any topic that pattern, a topic or a filter, can match.
func (r *RetentionWindows) FindWindow(pattern string) time.Duration {
	window := r.Default
	for _, rule := range r.Rules {
		if rule.Retention < window && filter.Overlap([]byte(rule.Filter), []byte(pattern)) {
			window = rule.Retention
		}
	}
	return window
}

// SubscriptionSource is the part of a Protocol that has subscriptions.
type SubscriptionSource interface {
	// GetSubscriber returns the subscriptions to topics.
	GetSubscriber() *egress.Subscriber
	// AppendBacklogs appends every filter and group membership, and whatever else waits beyond egress. A
	// subscription may have several entries.
	AppendBacklogs(list []SubscriptionInfo) []SubscriptionInfo
}

// ComputeLagMillis returns the age of a message's timestamp, of which 0 stands for no message.
func (g *Gateway) ComputeLagMillis(unixMicro int64) int64 {
	if unixMicro <= 0 {
		return 0
	}
	return max(g.Clock.UnixMicro-unixMicro, 0) / 1000
}

// DescribeFilter returns what waits in the filter tier for a subscription to pattern.
func (g *Gateway) DescribeFilter(pattern string, s *filterfeed.Subscription) SubscriptionInfo {
	return SubscriptionInfo{Filter: pattern, LagMillis: g.ComputeLagMillis(s.GetOldestTimestamp()), PendingCount: s.CountSkippedMessages()}
}

// DescribeMember returns a group membership as a subscription.
func DescribeMember(member *group.Member) SubscriptionInfo {
	info := member.DescribeDeliveries()
	return SubscriptionInfo{Filter: info.Filter, Group: info.Group, LagMillis: info.LagMillis, PendingCount: uint64(info.InFlightCount)}
}

// listSubscriptions returns those of the connection that receive topic, or all if that is empty, with the highest
// lag first. Of the subscriptions to other topics, it takes the most lagging and maxTopicCount more. The result is
// valid until the next call.
func (c *Client) listSubscriptions(topic string, maxTopicCount int) []SubscriptionInfo {
	source, hasSubscriptions := c.protocol.(SubscriptionSource)
	if !hasSubscriptions {
		return nil
	}
	g, subscriber := c.gateway, source.GetSubscriber()
	list := source.AppendBacklogs(g.subscriptionList[:0])
	addTopic := func(s *egress.Subscription) {
		messageCount, oldestUnixMicro := g.Egress.MeasureLag(s)
		list = append(list, SubscriptionInfo{
			Filter: string(g.Egress.GetTopicName(s)), LagMillis: g.ComputeLagMillis(oldestUnixMicro), PendingCount: messageCount,
		})
	}
	lagging := subscriber.FindOldestLagging()
	if lagging != nil {
		addTopic(lagging)
	}
	for s := range subscriber.ListSubscriptions() {
		if maxTopicCount == 0 {
			break
		}
		if s != lagging && (topic == "" || string(g.Egress.GetTopicName(s)) == topic) {
			addTopic(s)
			maxTopicCount--
		}
	}
	g.subscriptionList = list
	if topic != "" {
		list = slices.DeleteFunc(list, func(s SubscriptionInfo) bool { return !filter.Match([]byte(s.Filter), []byte(topic)) })
	}
	return mergeSubscriptions(list)
}

// mergeSubscriptions combines the entries of each subscription, and orders them by descending lag, in place.
func mergeSubscriptions(list []SubscriptionInfo) []SubscriptionInfo {
	slices.SortFunc(list, func(a, b SubscriptionInfo) int {
		return cmp.Or(cmp.Compare(a.Filter, b.Filter), cmp.Compare(a.Group, b.Group), cmp.Compare(b.LagMillis, a.LagMillis))
	})
	merged := list[:0]
	for _, next := range list {
		if last := len(merged) - 1; last >= 0 && merged[last].Filter == next.Filter && merged[last].Group == next.Group {
			merged[last].PendingCount += next.PendingCount
		} else {
			merged = append(merged, next)
		}
	}
	slices.SortStableFunc(merged, func(a, b SubscriptionInfo) int { return cmp.Compare(b.LagMillis, a.LagMillis) })
	return merged[:min(len(merged), maxListedSubscriptionCount)]
}
