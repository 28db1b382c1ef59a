package bitset

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSetMatchesASliceOfBooleans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set Set
	members := make([]bool, 301)
	for step := range 50_000 {
		// Long phases of adding and of removing fill and empty whole words.
		index, isAdded := random.IntN(300), step/3000%2 == 0
		if members[index] = isAdded; isAdded {
			set.Add(index)
		} else {
			set.Remove(index)
		}
		start := random.IntN(300)
		expectedNext := slices.Index(members[start:], true)
		if expectedNext >= 0 {
			expectedNext += start
		}
		if set.FindFirstClear() != slices.Index(members, false) || set.FindNext(start) != expectedNext || set.Contains(start) != members[start] {
			t.Fatalf("step %d: FindFirstClear() = %d and FindNext(%d) = %d, expected %d and %d",
				step, set.FindFirstClear(), start, set.FindNext(start), slices.Index(members, false), expectedNext)
		}
	}
}
