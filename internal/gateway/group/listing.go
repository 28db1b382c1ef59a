package group

import (
	"maps"
	"slices"
)

// ListMembers describes the members on this node, whose name is gateway.
func (t *Groups) ListMembers(gateway string) (listed []MemberInfo) {
	for _, id := range slices.Sorted(maps.Keys(t.memberships)) {
		for _, m := range t.memberships[id].members {
			info := m.describe()
			info.Gateway = gateway
			listed = append(listed, info)
		}
	}
	return listed
}
