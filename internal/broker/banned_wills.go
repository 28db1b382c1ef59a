package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// willCancellationsPerVisit bounds the commands that one visit of the sweep proposes to a shard.
const willCancellationsPerVisit = 2048

// banList is the catalog's list of banned subjects, and the progress of cancelling their wills.
type banList struct {
	subjects []string
	// needsScan is indexed by shard. It is set until this broker, as the shard's leader, finds no will of subjects.
	needsScan []bool
}

// SetBannedSubjects replaces the bans by a sorted list, which it retains.
func (b *Broker) SetBannedSubjects(subjects []string) {
	b.sweep.bans = banList{subjects: subjects, needsScan: slices.Repeat([]bool{true}, len(b.shards))}
}

// listBannedWillSubjects returns the subjects whose wills a new leader's first entry cancels. That entry's log time
// includes the start of an outage, so a cancellation that followed it would be too late.
func (s *shard) listBannedWillSubjects() []string {
	bans := &s.broker.sweep.bans
	if len(bans.subjects) == 0 || !bans.needsScan[s.id] || s.state.GetVersion() < wire.Version7 {
		return nil
	}
	return s.state.SelectWillSubjects(bans.subjects, willCancellationsPerVisit)
}

// cancelBannedWills covers the wills that no gateway can cancel, because their connection or gateway has ended.
func (s *shard) cancelBannedWills() {
	bans := &s.broker.sweep.bans
	switch {
	case len(bans.subjects) == 0:
	case s.state.IsInheriting():
		bans.needsScan[s.id] = true // The wills have yet to arrive.
	case s.group.IsLeader():
		bans.needsScan[s.id] = s.proposeWillCancellations()
	}
}

// proposeWillCancellations reports whether it has found a will. It also follows an election, because the log time then
// continues at once. That call cannot end the scan, since the new leader may have yet to apply a will's creation.
func (s *shard) proposeWillCancellations() bool {
	bans := &s.broker.sweep.bans
	if len(bans.subjects) == 0 || !bans.needsScan[s.id] || !s.group.IsLeader() || s.state.IsInheriting() {
		return false
	}
	commands := s.state.BuildWillCancellations(bans.subjects, willCancellationsPerVisit)
	for _, command := range commands {
		s.proposeControl(0, command)
	}
	return len(commands) > 0
}
