package broker

import "slices"

// willCancellationsPerVisit bounds the commands that one visit of the sweep proposes to a shard.
const willCancellationsPerVisit = 256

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

// cancelBannedWills covers the wills that no gateway can cancel, because their connection or gateway has ended.
func (s *shard) cancelBannedWills() {
	bans := &s.broker.sweep.bans
	if len(bans.subjects) == 0 {
		return
	}
	if s.state.IsInheriting() {
		bans.needsScan[s.id] = true // The wills have yet to arrive.
		return
	}
	if !bans.needsScan[s.id] || !s.group.IsLeader() {
		return
	}
	commands := s.state.BuildWillCancellations(bans.subjects, willCancellationsPerVisit)
	bans.needsScan[s.id] = len(commands) > 0
	for _, command := range commands {
		s.proposeControl(0, command)
	}
}
