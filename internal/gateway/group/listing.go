package group

import (
	"maps"
	"slices"
	"time"
)

// listMembers returns the members on this node, in an order that does not depend on a map's.
func (t *Groups) listMembers() (members []*Member) {
	for _, id := range slices.Sorted(maps.Keys(t.links)) {
		members = append(members, t.links[id].members...)
	}
	return members
}

// ListMembers describes the members on this node, whose name is gateway.
func (t *Groups) ListMembers(gateway string) (listed []MemberInfo) {
	for _, m := range t.listMembers() {
		info := m.Describe()
		info.Gateway = gateway
		listed = append(listed, info)
	}
	return listed
}

// GetStatistics returns the current counters.
func (t *Groups) GetStatistics() Statistics {
	statistics := t.statistics
	for _, m := range t.listMembers() {
		statistics.MemberCount++
		if m.CountBufferedBytes() > 0 {
			statistics.MaxLag = max(statistics.MaxLag, time.Duration(m.DescribeDeliveries().LagMillis)*time.Millisecond)
		}
	}
	return statistics
}
