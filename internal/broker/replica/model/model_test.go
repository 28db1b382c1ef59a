package model

import (
	"flag"
	"strings"
	"testing"
)

var maxTerm = flag.Uint("max-term", 2, "highest term of the search with a reconfiguration")

func TestProtocolHasNoViolation(t *testing.T) {
	for _, bounds := range []Bounds{{MaxTerm: uint8(*maxTerm), HasLearner: true, HasVoteFloors: true}, {MaxTerm: 4}} {
		stateCount, err := Search(bounds, Unmodified)
		if err != nil {
			t.Fatal(err)
		}
		t.Logf("%+v: searched %d states", bounds, stateCount)
	}
}

func TestSearchFindsEachRemovedRule(t *testing.T) {
	const lostEntry, secondLeader, noLeader = "lacks an entry", "second leader", "no member can win"
	for _, test := range []struct {
		name     string
		mutation Mutation
		expected string
	}{
		{"commit only in the current term", CommitEarlierTerms, lostEntry},
		{"joint configuration", SkipJointConfiguration, lostEntry},
		{"commit point needs both halves", FollowerIgnoresJointConfiguration, lostEntry},
		{"vote only for a current log", VoteForAnyLog, lostEntry},
		{"reject earlier terms", AcceptEarlierTerms, lostEntry},
		{"member IDs are never reused", ReuseMemberID, secondLeader},
		{"every member votes and campaigns", OnlyVotersTakePart, noLeader},
		{"vote for no log below the floor", VoteBelowFloor, lostEntry},
		{"a floor needs copies on a majority of the target", FloorWithoutCopies, noLeader},
	} {
		t.Run(test.name, func(t *testing.T) {
			stateCount, err := Search(Bounds{MaxTerm: 4, HasLearner: test.mutation != CommitEarlierTerms, HasVoteFloors: test.mutation >= VoteBelowFloor}, test.mutation)
			if err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Fatalf("Search = %.100v, expected a violation with %q", err, test.expected)
			}
			t.Logf("found after %d states", stateCount)
		})
	}
}
