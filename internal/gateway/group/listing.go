package group

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// ListMembers describes the members on this node, whose name is gateway.
func (t *Groups) ListMembers(gateway string) (listed []MemberInfo) {
	for _, id := range slices.Sorted(maps.Keys(t.memberships)) {
		for _, m := range t.memberships[id].members {
			info := m.Describe()
			info.Gateway = gateway
			listed = append(listed, info)
		}
	}
	return listed
}

// GetStatistics returns the current counters.
func (t *Groups) GetStatistics() Statistics {
	statistics := t.statistics
	for _, g := range t.memberships {
		statistics.MemberCount += len(g.members)
		for _, m := range g.members {
			if m.CountBufferedBytes() > 0 {
				statistics.MaxLag = max(statistics.MaxLag, time.Duration(m.Describe().LagMillis)*time.Millisecond)
			}
		}
	}
	return statistics
}

// DecodeLeaseCursor returns the committed cursor in the value of a lease record, or the zero cursor for no value.
func DecodeLeaseCursor(value []byte) wire.ShardCursor { return decodeLease(value).cursor }
