package broker

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// holderWatch is a leader's knowledge of the gateways that hold records on its shard. It is not replicated, so each
// term restarts wire.HolderTimeout.
type holderWatch struct {
	term uint64
	// heardAt has the log time of each gateway's last keepalive, or of the first visit that found it to hold a record.
	heardAt map[wire.NodeID]time.Duration
}

// getHeardTimes returns holderWatch.heardAt of the current term.
func (s *shard) getHeardTimes() map[wire.NodeID]time.Duration {
	if term := s.group.GetTerm(); s.holders.heardAt == nil || s.holders.term != term {
		s.holders = holderWatch{term: term, heardAt: make(map[wire.NodeID]time.Duration)}
	}
	return s.holders.heardAt
}

// answerHolderKeepalive returns the status and the value of the result.
func (s *shard) answerHolderKeepalive(gateway wire.NodeID) (wire.Status, []byte) {
	s.getHeardTimes()[gateway] = s.group.GetLogTime()
	return wire.StatusUnlogged, wire.AppendUint64(nil, uint64(s.state.GetHoldDigest(gateway)))
}

// endLostHolds proposes to end the holds of the gateways that have been silent for wire.HolderTimeout.
func (s *shard) endLostHolds() {
	if !s.group.IsLeader() || s.state.IsInheriting() || s.state.IsStopped() {
		s.holders = holderWatch{}
		return
	}
	now, heardAt := s.group.GetLogTime(), s.getHeardTimes()
	var silent []wire.NodeID
	for gateway := range s.state.ListHolders() {
		if last, found := heardAt[gateway]; !found {
			heardAt[gateway] = now
		} else if now-last >= wire.HolderTimeout {
			silent = append(silent, gateway)
		}
	}
	slices.Sort(silent)
	for _, gateway := range silent {
		for _, command := range s.state.BuildHolderLoss(gateway, now) {
			s.proposeControl(0, command)
		}
	}
	maps.DeleteFunc(heardAt, func(gateway wire.NodeID, last time.Duration) bool {
		return now-last >= wire.HolderTimeout && s.state.GetHoldDigest(gateway) == 0
	})
}
