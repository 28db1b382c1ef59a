package filter

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestValidate(t *testing.T) {
	for _, valid := range []string{"#", "+", "a", "a/+/b", "+/+/#", "/", "a//#", "città/+"} {
		if err := Validate(valid); err != nil {
			t.Errorf("Validate(%q) = %v, expected nil", valid, err)
		}
	}
	for _, invalid := range []string{"", "a#", "a/#/b", "#/", "a+/b", "++", "$SYS/#", "+/\x00", "\xff/+", strings.Repeat("+/", 600)} {
		if err := Validate(invalid); !errors.Is(err, wire.ErrInvalidTopic) {
			t.Errorf("Validate(%q) = %v, expected ErrInvalidTopic", invalid, err)
		}
	}
}

func TestMatch(t *testing.T) {
	for _, test := range []struct {
		filter, topic string
		expected      bool
	}{
		{"a/#", "a", true}, {"a/#", "a/", true}, {"a/#", "a/b/c", true}, {"a/#", "ab", false},
		{"a/+", "a", false}, {"a/+", "a/", true}, {"a/+", "a/b/c", false}, {"a/+/#", "a", false},
		{"+/+", "/a", true}, {"+", "/a", false}, {"a/b", "a/B", false}, {"#", "$internal", false}, {"+/a", "$x/a", false},
	} {
		var trie Trie[int]
		trie.Add(test.filter, 1)
		isMatch, isTrieMatch := Match([]byte(test.filter), []byte(test.topic)), len(trie.AppendMatches(nil, []byte(test.topic))) == 1
		if isMatch != test.expected || isTrieMatch != test.expected {
			t.Errorf("filter %q on %q: Match = %v, Trie = %v, expected %v", test.filter, test.topic, isMatch, isTrieMatch, test.expected)
		}
	}
}

func TestMatchOfAFilterRequiresAllOfItsTopics(t *testing.T) {
	for _, test := range []struct {
		filter, narrower string
		expected         bool
	}{{"a/#", "a/#", true}, {"a/#", "a/+/b", true}, {"a/+", "a/+", true}, {"a/+", "a/#", false}, {"a/b", "a/+", false}, {"a/+/#", "a/#", false}} {
		if isMatch := Match([]byte(test.filter), []byte(test.narrower)); isMatch != test.expected {
			t.Errorf("Match(%q, %q) = %t, expected %t", test.filter, test.narrower, isMatch, test.expected)
		}
	}
}

func TestOverlap(t *testing.T) {
	for _, test := range []struct {
		first, second string
		expected      bool
	}{
		{"a/+", "+/b", true}, {"a/#", "a", true}, {"a/+/c", "a/b/#", true}, {"#", "a/b", true}, {"a/b", "a/b", true},
		{"a/+", "b/+", false}, {"a/+", "a", false}, {"a/+/#", "a", false}, {"a/+/c", "a/+/d", false},
	} {
		first, second := []byte(test.first), []byte(test.second)
		if Overlap(first, second) != test.expected || Overlap(second, first) != test.expected {
			t.Errorf("Overlap(%q, %q) is not %t in both orders", first, second, test.expected)
		}
	}
}

func TestTrieAgreesWithMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateName := func(choices ...string) string {
		levels := make([]string, 1+random.IntN(4))
		for index := range levels {
			levels[index] = choices[random.IntN(len(choices))]
		}
		return strings.Join(levels, "/")
	}
	var trie Trie[int]
	filters := make([]string, 300)
	for index := range filters {
		filters[index] = generateName("a", "b", "", "+") + []string{"", "/#"}[random.IntN(2)]
		trie.Add(filters[index], index)
	}
	for removedCount := range filters {
		topic := []byte(generateName("a", "b", "c", ""))
		var expected []int
		for index := removedCount; index < len(filters); index++ {
			if Match([]byte(filters[index]), topic) {
				expected = append(expected, index)
			}
		}
		matches := trie.AppendMatches(nil, topic)
		if slices.Sort(matches); !slices.Equal(matches, expected) {
			t.Fatalf("matches of %q = %v, expected %v", topic, matches, expected)
		}
		sorted := slices.Compact(slices.Sorted(slices.Values(append([]string{"#", "a!/b", "ab/#"}, filters[removedCount:]...))))
		var visited []string
		VisitSortedMatches(sorted, strings.Clone, topic, func(filter string) { visited = append(visited, filter) })
		sorted = slices.DeleteFunc(sorted, func(filter string) bool { return !Match([]byte(filter), topic) })
		if slices.Sort(visited); !slices.Equal(visited, sorted) {
			t.Fatalf("sorted matches of %q = %q, expected %q", topic, visited, sorted)
		}
		if count := testing.AllocsPerRun(1, func() { trie.AppendMatches(matches[:0], topic) }); count != 0 {
			t.Fatalf("AppendMatches allocates %v times, expected 0", count)
		}
		trie.Remove(filters[removedCount], removedCount)
	}
	if !trie.IsEmpty() {
		t.Error("the trie keeps nodes after every filter was removed")
	}
}

func TestErrorQuotesTheFilterAsItWasSent(t *testing.T) {
	const expected = `invalid topic name "$SYS/#": names that start with $ are reserved`
	if err := Validate("$SYS/#"); err == nil || err.Error() != expected {
		t.Errorf("error = %v, expected %s", err, expected)
	}
}
