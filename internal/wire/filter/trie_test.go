package filter

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func countNodes(t *Trie[int]) int {
	if t == nil {
		return 0
	}
	nodeCount := 1 + countNodes(t.anyLevel) + countNodes(t.anySuffix)
	for _, child := range t.children {
		nodeCount += countNodes(child)
	}
	return nodeCount
}

func TestSparseTrieOfDeepFiltersStaysSmallAndAgreesWithMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	generateName := func(rareLevels ...string) string {
		levels := slices.Repeat([]string{"a"}, 1+random.IntN(12))
		for range random.IntN(3) {
			levels[random.IntN(len(levels))] = rareLevels[random.IntN(len(rareLevels))]
		}
		return strings.Join(levels, "/")
	}
	var trie Trie[int]
	var filters [6]string
	for step := range 20_000 {
		index := step % len(filters)
		trie.Remove(filters[index], index)
		filters[index] = generateName("ab", "", "+", "+") + []string{"", "/#"}[random.IntN(2)]
		trie.Add(filters[index], index)
		topic := []byte(generateName("ab", ""))
		var expected []int
		for index, filter := range filters[:min(step+1, len(filters))] {
			if Match([]byte(filter), topic) {
				expected = append(expected, index)
			}
		}
		matches := trie.AppendMatches(nil, topic)
		slices.Sort(matches)
		if nodeCount := countNodes(&trie); !slices.Equal(matches, expected) || nodeCount > 1+3*len(filters) {
			t.Fatalf("matches of %q in %q = %v with %d nodes, expected %v with at most three per filter", topic, filters, matches, nodeCount, expected)
		}
	}
}
