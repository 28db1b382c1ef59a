package filter

import (
	"slices"
	"strings"
	"testing"
)

// FuzzTrie adds the filters of a list and removes every third. The trie, Match and Overlap must then agree.
func FuzzTrie(f *testing.F) {
	f.Add("a/+/c a/b/# # a/b/c +/b a//c +/+/+ a/b/c/d", "a/b/c")
	f.Fuzz(func(t *testing.T, list, topic string) {
		if topic == "" || strings.ContainsAny(topic, "+#") {
			return
		}
		patterns := slices.DeleteFunc(strings.Fields(list), func(pattern string) bool { return Validate(pattern) != nil })
		var trie Trie[int]
		for index, pattern := range patterns {
			trie.Add(pattern, index)
		}
		var expected []int
		for index, pattern := range patterns {
			if index%3 == 0 {
				trie.Remove(pattern, index)
			} else if Match([]byte(pattern), []byte(topic)) {
				expected = append(expected, index)
			}
		}
		actual := slices.Sorted(slices.Values(trie.AppendMatches(nil, []byte(topic))))
		if !slices.Equal(actual, expected) {
			t.Errorf("the trie matches the indexes %v of %q, expected %v", actual, patterns, expected)
		}
		for _, index := range expected {
			if first := patterns[expected[0]]; !Overlap([]byte(first), []byte(patterns[index])) {
				t.Errorf("Overlap(%q, %q) = false, although both match %q", first, patterns[index], topic)
			}
		}
	})
}
