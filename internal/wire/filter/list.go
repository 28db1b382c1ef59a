package filter

import (
	"bytes"
	"slices"
)

// List is a few valid filters.
type List [][]byte

// Matches reports whether one of the filters matches name. If name is a filter, that one matches all of its topics.
func (l List) Matches(name []byte) bool {
	return slices.ContainsFunc(l, func(pattern []byte) bool { return Match(pattern, name) })
}

// Equal reports whether both lists have the same filters in the same order.
func (l List) Equal(other List) bool { return slices.EqualFunc(l, other, bytes.Equal) }

// Clone returns a deep copy.
func (l List) Clone() (copied List) {
	for _, pattern := range l {
		copied = append(copied, bytes.Clone(pattern))
	}
	return copied
}
