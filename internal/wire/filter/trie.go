package filter

import (
	"slices"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
)

// Trie maps valid filters to values. The time to add or remove a filter, or to match a topic, does
// not depend on the other filters, except those that match a prefix of the topic. A series of levels without
// a branch is one node, so a filter needs at most three nodes however deep it is. The zero Trie is empty.
//
// A path, below, is a series of levels with a "/" before each.
type Trie[T comparable] struct {
	// tail is the path that follows the level under which the parent has this node. It has no "#".
	tail string
	// anyLevel and anySuffix are the children "+" and "#", and children has the others.
	anyLevel, anySuffix *Trie[T]
	children            map[string]*Trie[T]
	values              []T
}

// cutPath returns the first level of a path that is not empty, and the path after it.
func cutPath(path string) (level, rest string) {
	level, _, _ = strings.Cut(path[1:], "/")
	return level, path[1+len(level):]
}

// countCommonBytes returns the length of the levels with which two paths start.
func countCommonBytes(path, other string) (commonBytes int) {
	for commonBytes < min(len(path), len(other)) {
		level, _ := cutPath(path[commonBytes:])
		if otherLevel, _ := cutPath(other[commonBytes:]); level != otherLevel {
			break
		}
		commonBytes += 1 + len(level)
	}
	return commonBytes
}

func (t *Trie[T]) getChild(level string) *Trie[T] {
	switch level {
	case "+":
		return t.anyLevel
	case "#":
		return t.anySuffix
	}
	return t.children[level]
}

// setChild removes the child if child is nil.
func (t *Trie[T]) setChild(level string, child *Trie[T]) {
	switch {
	case level == "+":
		t.anyLevel = child
	case level == "#":
		t.anySuffix = child
	case child == nil:
		delete(t.children, level)
	case t.children == nil:
		t.children = map[string]*Trie[T]{level: child}
	default:
		t.children[level] = child
	}
}

// Add adds value under filter. The trie keeps substrings of filter, and no copy.
func (t *Trie[T]) Add(filter string, value T) {
	level, _, _ := strings.Cut(filter, "/")
	for path := filter[len(level):]; ; level, path = cutPath(path) {
		child := t.getChild(level)
		if child == nil {
			child = &Trie[T]{tail: strings.TrimSuffix(path, "/#")}
			t.setChild(level, child)
		}
		if commonBytes := countCommonBytes(child.tail, path); commonBytes < len(child.tail) {
			child.splitTail(commonBytes)
		}
		t, path = child, path[len(child.tail):]
		if path == "" {
			break
		}
	}
	t.values = append(t.values, value)
}

// splitTail moves what follows the first keptBytes of the tail into a new child.
func (t *Trie[T]) splitTail(keptBytes int) {
	moved := *t
	var level string
	level, moved.tail = cutPath(t.tail[keptBytes:])
	*t = Trie[T]{tail: t.tail[:keptBytes]}
	t.setChild(level, &moved)
}

// mergeOnlyChild reverses splitTail.
func (t *Trie[T]) mergeOnlyChild() {
	hasOneChild := len(t.children) == 0 && t.anyLevel != nil || len(t.children) == 1 && t.anyLevel == nil
	if !hasOneChild || t.anySuffix != nil || len(t.values) > 0 {
		return
	}
	level, child := "+", t.anyLevel
	for onlyLevel, onlyChild := range t.children {
		level, child = onlyLevel, onlyChild
	}
	child.tail = t.tail + "/" + level + child.tail
	*t = *child
}

// Remove removes value from under filter, and the nodes that become empty.
func (t *Trie[T]) Remove(filter string, value T) { t.removePath("/"+filter, value) }

func (t *Trie[T]) removePath(path string, value T) {
	if path == "" {
		t.values = slices.DeleteFunc(t.values, func(other T) bool { return other == value })
		return
	}
	level, rest := cutPath(path)
	child := t.getChild(level)
	if child == nil || countCommonBytes(child.tail, rest) < len(child.tail) {
		return
	}
	child.removePath(rest[len(child.tail):], value)
	if child.IsEmpty() {
		t.setChild(level, nil)
	} else {
		child.mergeOnlyChild()
	}
}

// IsEmpty reports whether the trie has no value.
func (t *Trie[T]) IsEmpty() bool {
	return len(t.values) == 0 && len(t.children) == 0 && t.anyLevel == nil && t.anySuffix == nil
}

// AppendMatches appends the values of the filters that match topic, a name without wildcards.
func (t *Trie[T]) AppendMatches(matches []T, topic []byte) []T {
	_, topic = wire.SplitRedeliveryTopic(topic)
	if IsReserved(topic) {
		return matches
	}
	if t.anySuffix != nil {
		matches = append(matches, t.anySuffix.values...)
	}
	return t.appendMatchesBelow(matches, topic)
}

// appendMatchesBelow visits the children other than "#". levels is the rest of the topic's name.
func (t *Trie[T]) appendMatchesBelow(matches []T, levels []byte) []T {
	level, _, _ := cutLevel(levels)
	for _, child := range [...]*Trie[T]{t.children[string(level)], t.anyLevel} {
		if child == nil {
			continue
		}
		rest, isMatch := matchTail(child.tail, levels[len(level):])
		if !isMatch {
			continue
		}
		if child.anySuffix != nil {
			matches = append(matches, child.anySuffix.values...)
		}
		if len(rest) == 0 {
			matches = append(matches, child.values...)
		} else {
			matches = child.appendMatchesBelow(matches, rest[1:])
		}
	}
	return matches
}

// matchTail returns what follows the levels of a topic's path that tail matches.
func matchTail(tail string, path []byte) (rest []byte, isMatch bool) {
	for tail != "" {
		if len(path) == 0 {
			return nil, false
		}
		var expected string
		expected, tail = cutPath(tail)
		level, _, _ := cutLevel(path[1:])
		if expected != "+" && expected != string(level) {
			return nil, false
		}
		path = path[1+len(level):]
	}
	return path, true
}
