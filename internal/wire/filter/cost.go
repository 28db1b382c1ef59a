package filter

import "strings"

// A filter's shape is the filter without the text of its literal levels. A topic matches at most one path of a Trie
// per shape, however many filters have it. So the levels of the distinct shapes bound the work of one match.
const (
	// MaxCostLevelCount limits the sum of the levels of one owner's distinct shapes.
	MaxCostLevelCount = 2048
	// Filters of up to MaxFreeLevelCount levels have so few shapes that they need no limit, nor do those without "+".
	MaxFreeLevelCount = 6
)

// CostAccount bounds the work that each owner's filters add to the match of a topic. The zero value is empty.
type CostAccount[Owner comparable] struct {
	filterCounts map[ownedShape[Owner]]int
	levelCounts  map[Owner]int
}

type ownedShape[Owner comparable] struct {
	owner Owner
	// shape has one byte per level.
	shape string
}

// HasCost reports whether filter counts toward MaxCostLevelCount.
func HasCost(filter string) bool {
	return strings.Count(filter, "/") >= MaxFreeLevelCount && strings.Contains(filter, "+")
}

// computeShape returns "" for a filter that is free.
func computeShape(filter string) string {
	if !HasCost(filter) {
		return ""
	}
	var shape []byte
	for level := range strings.SplitSeq(filter, "/") {
		if level != "+" {
			level = "a"
		}
		shape = append(shape, level...)
	}
	return string(shape)
}

// CanAdd reports whether owner stays within MaxCostLevelCount with one more filter.
func (a *CostAccount[Owner]) CanAdd(owner Owner, filter string) bool {
	shape := computeShape(filter)
	return shape == "" || a.filterCounts[ownedShape[Owner]{owner, shape}] > 0 || a.levelCounts[owner]+len(shape) <= MaxCostLevelCount
}

// CountFilter adds a filter of owner if sign is 1, and removes it if sign is -1.
func (a *CostAccount[Owner]) CountFilter(owner Owner, filter string, sign int) {
	key := ownedShape[Owner]{owner, computeShape(filter)}
	if key.shape == "" {
		return
	}
	if a.filterCounts == nil {
		a.filterCounts, a.levelCounts = make(map[ownedShape[Owner]]int), make(map[Owner]int)
	}
	if count := addCount(a.filterCounts, key, sign); count == 0 || count == sign {
		addCount(a.levelCounts, owner, sign*len(key.shape))
	}
}

// addCount returns the new count, and keeps no entry for 0.
func addCount[Key comparable](counts map[Key]int, key Key, amount int) int {
	count := counts[key] + amount
	if counts[key] = count; count == 0 {
		delete(counts, key)
	}
	return count
}
