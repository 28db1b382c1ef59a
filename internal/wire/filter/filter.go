// Package filter validates topic filters and matches them against topic names.
//
// As in MQTT, "+" matches one level, and a final "#" matches the parent level and any number of
// levels below it. No filter matches a name that starts with "$". A Trie is not safe for concurrent use.
package filter

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
)

// HasWildcard reports whether name is meant as a filter.
func HasWildcard(name string) bool { return strings.ContainsAny(name, "+#") }

// Validate checks a filter. One without a wildcard is valid. The error wraps wire.ErrInvalidTopic.
func Validate(filter string) error {
	if !HasWildcard(filter) {
		return wire.ValidateTopic([]byte(filter))
	}
	for rest, hasMore := filter, true; hasMore; {
		var level string
		level, rest, hasMore = strings.Cut(rest, "/")
		if level != "+" && (level != "#" || hasMore) && HasWildcard(level) {
			return fmt.Errorf(`%w %.200q: "+" must be a whole level, and "#" the whole last level`, wire.ErrInvalidTopic, filter)
		}
	}
	return wire.ValidateFilterText([]byte(filter))
}

func cutLevel(name []byte) (level, rest []byte, hasMore bool) {
	return bytes.Cut(name, []byte{'/'})
}

func isReserved(topic []byte) bool { return len(topic) > 0 && topic[0] == '$' }

// Match reports whether a valid filter matches topic. If topic is itself a filter, it reports whether
// filter matches every name that topic does.
func Match(filter, topic []byte) bool {
	if isReserved(topic) {
		return false
	}
	for {
		filterLevel, filterRest, filterHasMore := cutLevel(filter)
		if string(filterLevel) == "#" {
			return true
		}
		topicLevel, topicRest, topicHasMore := cutLevel(topic)
		switch {
		case string(topicLevel) == "#", string(filterLevel) != "+" && !bytes.Equal(filterLevel, topicLevel):
			return false
		case !topicHasMore:
			return !filterHasMore || string(filterRest) == "#"
		case !filterHasMore:
			return false
		}
		filter, topic = filterRest, topicRest
	}
}

// Trie maps valid filters to values. The time to add or remove a filter, or to match a topic, does
// not depend on the other filters, except those that match a prefix of the topic. The zero Trie is empty.
type Trie[T comparable] struct {
	// anyLevel and anySuffix are the children "+" and "#". They are also in children.
	anyLevel, anySuffix *Trie[T]
	children            map[string]*Trie[T]
	values              []T
}

// Add adds value under filter.
func (t *Trie[T]) Add(filter string, value T) {
	for level := range strings.SplitSeq(filter, "/") {
		if t.children[level] == nil {
			if t.children == nil {
				t.children = make(map[string]*Trie[T])
			}
			t.children[level] = new(Trie[T])
			t.updateWildcards()
		}
		t = t.children[level]
	}
	t.values = append(t.values, value)
}

func (t *Trie[T]) updateWildcards() { t.anyLevel, t.anySuffix = t.children["+"], t.children["#"] }

// Remove removes value from under filter, and the nodes that become empty.
func (t *Trie[T]) Remove(filter string, value T) {
	level, rest, hasMore := strings.Cut(filter, "/")
	child := t.children[level]
	switch {
	case child == nil:
		return
	case hasMore:
		child.Remove(rest, value)
	default:
		child.values = slices.DeleteFunc(child.values, func(other T) bool { return other == value })
	}
	if child.IsEmpty() {
		delete(t.children, level)
		t.updateWildcards()
	}
}

// IsEmpty reports whether the trie has no value.
func (t *Trie[T]) IsEmpty() bool { return len(t.values) == 0 && len(t.children) == 0 }

// AppendMatches appends the values of the filters that match topic, a name without wildcards.
func (t *Trie[T]) AppendMatches(matches []T, topic []byte) []T {
	if isReserved(topic) {
		return matches
	}
	return t.appendMatchesBelow(matches, topic)
}

func (t *Trie[T]) appendMatchesBelow(matches []T, topic []byte) []T {
	if t.anySuffix != nil {
		matches = append(matches, t.anySuffix.values...)
	}
	level, rest, hasMore := cutLevel(topic)
	for _, child := range [...]*Trie[T]{t.children[string(level)], t.anyLevel} {
		switch {
		case child == nil:
		case hasMore:
			matches = child.appendMatchesBelow(matches, rest)
		default:
			if matches = append(matches, child.values...); child.anySuffix != nil {
				matches = append(matches, child.anySuffix.values...)
			}
		}
	}
	return matches
}
