package control

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/wire"
)

// Voters that start from restored volumes cannot tell that they have lost committed changes, and issue the same
// versions again. Any broker that has seen a lost change can. So each leader's changes form a timeline with a random
// ID, and a broker's registration names the version and the timeline of its latest state.

// maxTimelineCount bounds State.Timelines. On overflow the oldest is dropped, and its revisions pass unchecked.
const maxTimelineCount = 256

// Timeline is the run of changes that one leader has committed.
type Timeline struct {
	ID           uint64
	FirstVersion uint64
}

// Revision identifies one State among all that any copy of the catalog has committed. The zero value precedes them all.
type Revision struct {
	Version    uint64
	TimelineID uint64
}

// GetRevision accepts a nil receiver.
func (s *State) GetRevision() Revision {
	if s == nil {
		return Revision{}
	}
	timeline, _ := s.findTimeline(s.Version)
	return Revision{Version: s.Version, TimelineID: timeline.ID}
}

func (s *State) findTimeline(version uint64) (timeline Timeline, found bool) {
	for _, timeline := range slices.Backward(s.Timelines) {
		if timeline.FirstVersion <= version {
			return timeline, true
		}
	}
	return Timeline{}, false
}

// Includes reports whether s is the state of revision, or has followed from it.
func (s *State) Includes(revision Revision) bool {
	timeline, isKnown := s.findTimeline(revision.Version)
	return revision.Version <= s.Version && (!isKnown || timeline.ID == revision.TimelineID)
}

// SetTimeline makes change, which follows s, part of the timeline timelineID.
func (s *State) SetTimeline(change *Change, timelineID uint64) {
	if s.GetRevision().TimelineID != timelineID {
		change.NewTimelineID = timelineID
	}
}

func (s *State) applyTimeline(change *Change) {
	if change.NewTimelineID != 0 {
		kept := s.Timelines[max(len(s.Timelines)+1-maxTimelineCount, 0):]
		s.Timelines = append(slices.Clip(kept), Timeline{ID: change.NewTimelineID, FirstVersion: change.Version})
	}
	if change.RollbackWitness != "" {
		s.RollbackWitness = change.RollbackWitness
	}
}

// IsRollbackProvedBy reports whether a broker has seen a change that this catalog has lost. A rebuild abandons the
// changes of earlier epochs on purpose, and `hivelane recover` all that a process holds.
func (s *State) IsRollbackProvedBy(registration *Registration) bool {
	broker, _ := s.FindBroker(registration.Info.Name)
	isDeclaredLost := broker.Info.ID == registration.Info.ID && broker.Lost
	isSameEpoch := GetEpoch(registration.Revision.Version) == GetEpoch(s.Version)
	return isSameEpoch && !isDeclaredLost && !s.Includes(registration.Revision)
}

// RecordRollback returns the change that sets State.RollbackWitness, or nil if that is set.
func (s *State) RecordRollback(witnessName string) *Change {
	if s.RollbackWitness != "" {
		return nil
	}
	change := s.newChange()
	change.RollbackWitness = witnessName
	return change
}

// DescribeRollback returns the problem of a state with a RollbackWitness. That is a restored broker if the restored
// voters have committed changes and then elected a survivor, so the text does not say which side was restored.
func DescribeRollback(witnessName string) problem.Problem {
	return problem.New(problem.CatalogRolledBack, "the catalog's history has split, because most voters have started "+
		"from restored volumes, and its leader lacks changes that %s has seen; brokers with such changes count as "+
		"down although they may be running, and no shard is re-created, until `hivelane recover --catalog` rebuilds "+
		"the catalog", witnessName)
}

func (v *View) describeRollback(status *Status) {
	if witnessName := v.state.RollbackWitness; witnessName != "" {
		status.Settled = false
		status.Add(DescribeRollback(witnessName))
	}
}

// IsRolledBack reports whether the view's state has a RollbackWitness.
func (v *View) IsRolledBack() bool { return v.state.RollbackWitness != "" }

// HasLeader is HasCatalogQuorum, except after a rollback: refused brokers then vote without sending reports.
func (v *View) HasLeader() bool { return v.HasCatalogQuorum() || v.IsRolledBack() }

// HasMemberOn reports whether the process node has a member on record.
func (s *State) HasMemberOn(node wire.NodeID) bool { return s.collectMemberNodes()[node] }

// NewRollbackError returns the answer to a registration for which IsRollbackProvedBy holds.
func NewRollbackError(brokerName string) error {
	return fmt.Errorf("%s: %w", DescribeRollback(brokerName).Text, ErrRetry)
}
