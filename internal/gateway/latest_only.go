package gateway

import (
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// CountSkippedMessages counts messages that a latest-only subscription has replaced by a newer one.
func (c *Client) CountSkippedMessages(count uint64) {
	c.gateway.statistics.SkippedMessageCount += count
}

// ListMQTTLatestOnlyFilters returns the filters of the rules that make topics of pattern latest-only for MQTT.
func (g *Gateway) ListMQTTLatestOnlyFilters(pattern string) (filters filter.List) {
	if g.ListRetentionRules == nil {
		return nil
	}
	for _, rule := range g.ListRetentionRules() {
		if rule.IsMQTTLatestOnly && filter.Overlap([]byte(rule.Filter), []byte(pattern)) {
			filters = append(filters, []byte(rule.Filter))
		}
	}
	return filters
}
