package clientcore

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSubscriptionTableMatchesAMapWhileIDsWrap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, expected := subscriptionTable{lastID: math.MaxUint32 - 500}, map[uint32]*Subscription{}
	var assignedIDs []uint32
	for step := range 2000 {
		// The table grows and empties in turn.
		if isGrowing := step/250%2 == 0; len(expected) == 0 || (random.IntN(5) > 0) == isGrowing {
			s := &Subscription{}
			table.add(s)
			if s.id == 0 || slices.Contains(assignedIDs, s.id) {
				t.Fatalf("step %d assigned id=%d, expected an unused one other than 0", step, s.id)
			}
			expected[s.id], assignedIDs = s, append(assignedIDs, s.id)
		} else {
			s := table.list()[random.IntN(len(expected))]
			delete(expected, s.id)
			table.remove(s)
			table.remove(s)
		}
		for _, id := range assignedIDs {
			if table.find(id) != expected[id] {
				t.Fatalf("step %d: find(%d) = %p, expected %p", step, id, table.find(id), expected[id])
			}
		}
		hasID := func(s *Subscription, id uint32) bool { return s.id == id }
		if !slices.EqualFunc(table.list(), slices.Sorted(maps.Keys(expected)), hasID) {
			t.Fatalf("step %d: list() differs from the %d expected subscriptions", step, len(expected))
		}
	}
}
