package control

import (
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFenceNamesOnlyAnEntryThatAQuorumHasStoredInItsTerm(t *testing.T) {
	type report = assignment.ReplicaReport
	for _, test := range []struct {
		name          string
		edit          func(first, second *report)
		expectedIndex uint64
	}{
		{"two followers and their leader", func(_, _ *report) {}, 10},
		{"the leader is a survivor", func(first, second *report) { first.LostLeader, second.LostLeader = second.Member, second.Member }, 0},
		{"the leader is unknown", func(first, _ *report) { first.LostLeader = 0 }, 0},
		{"a later leader has sent the entries", func(first, second *report) { first.Term, second.Term = 4, 4 }, 0},
		{"the other log is of a later term", func(_, second *report) { second.Term, second.LastTerm = 4, 4 }, 0},
		{"the old voters lack the entry", func(first, _ *report) { first.OldVoters = first.Voters[2:] }, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 5, 5)
			view, members := c.getView(), c.state.Shards[0].Members
			var voters []wire.MemberID
			for _, member := range members {
				voters = append(voters, member.ID)
			}
			reports := slices.Repeat([]report{{Generation: c.state.Shards[0].Generation, Term: 3, LastTerm: 3, LostLeader: voters[4], Voters: voters}}, 2)
			clear(view.nodes)
			for index := range reports {
				reports[index].Member, reports[index].LastIndex = voters[index], uint64(10+index)
				view.nodes[members[index].Node] = nodeView{report: assignment.Report{Replicas: reports[index : index+1]}}
			}
			test.edit(&reports[0], &reports[1])
			_, index := view.findProvenCommit(0)
			checkEqual(t, "index", index, test.expectedIndex)
		})
	}
}
