package native

import (
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func (c *connection) handlePing(body []byte) error {
	var ping wire.Ping
	if err := ping.Decode(body); err != nil {
		return err
	}
	for _, previous := range c.reportedBacklogs {
		c.nameBytes -= len(previous.Filter)
	}
	c.reportedBacklogs = nil
	for _, backlog := range ping.Backlogs {
		// A client must not appear as a subscriber of a topic that it may not read.
		pattern, identity := []byte(backlog.Filter), c.GetIdentity()
		if filter.Validate(backlog.Filter) != nil || !identity.CanFilter(pattern) && (filter.HasWildcard(backlog.Filter) || !identity.CanSubscribe(pattern)) {
			continue
		}
		c.nameBytes += len(backlog.Filter)
		c.reportedBacklogs = append(c.reportedBacklogs, gateway.SubscriptionInfo{
			Filter: backlog.Filter, PendingCount: uint64(backlog.MessageCount), LagMillis: c.gateway.ComputeLagMillis(backlog.OldestUnixMicro),
			OldestUnixMicro: backlog.OldestUnixMicro,
		})
	}
	// Queued bytes show the client as much as a pong, and one that never reads gets no more of them.
	if c.Conn.CountQueuedBytes() < gateway.MinDeliveryQueueBytes {
		c.SendHeartbeat()
	}
	return nil
}

// GetSubscriber implements gateway.SubscriptionSource.
func (c *connection) GetSubscriber() *egress.Subscriber { return &c.subscriber }

// AppendBacklogs implements gateway.SubscriptionSource.
func (c *connection) AppendBacklogs(list []gateway.SubscriptionInfo) []gateway.SubscriptionInfo {
	for _, id := range c.filters.listIDs() {
		if sink := c.filters.byID[id]; sink.group != nil {
			list = append(list, gateway.DescribeMember(sink.group.member))
		} else if sink.subscription == nil {
			list = append(list, gateway.SubscriptionInfo{Filter: sink.pattern})
		} else {
			list = append(list, c.gateway.DescribeFilter(sink.pattern, sink.subscription))
		}
	}
	return c.appendUnconfirmed(append(list, c.reportedBacklogs...))
}
