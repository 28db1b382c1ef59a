package filter

import (
	"sort"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
)

// VisitSortedMatches calls visit for each element whose filter matches topic. The elements are sorted by their filters,
// which are valid and distinct. It takes logarithmic time per level, and unlike a Trie needs no memory.
func VisitSortedMatches[T any](elements []T, getFilter func(T) string, topic []byte, visit func(T)) {
	if _, topic = wire.SplitRedeliveryTopic(topic); !IsReserved(topic) {
		prefixRange[T]{elements: elements, getFilter: getFilter}.visitMatches(string(topic), visit)
	}
}

// prefixRange has the elements whose filters have the same first prefixBytes.
type prefixRange[T any] struct {
	elements    []T
	getFilter   func(T) string
	prefixBytes int
}

// extendPrefix returns the elements whose filters continue with text.
func (r prefixRange[T]) extendPrefix(text string) prefixRange[T] {
	getSuffix := func(index int) string { return r.getFilter(r.elements[index])[r.prefixBytes:] }
	r.elements = r.elements[sort.Search(len(r.elements), func(index int) bool { return getSuffix(index) >= text }):]
	r.elements = r.elements[:sort.Search(len(r.elements), func(index int) bool { return !strings.HasPrefix(getSuffix(index), text) })]
	r.prefixBytes += len(text)
	return r
}

// visitExact visits the element whose filter is the prefix itself.
func (r prefixRange[T]) visitExact(visit func(T)) {
	if len(r.elements) > 0 && len(r.getFilter(r.elements[0])) == r.prefixBytes {
		visit(r.elements[0])
	}
}

// visitMatches takes the levels of the topic that follow the prefix.
func (r prefixRange[T]) visitMatches(levels string, visit func(T)) {
	if len(r.elements) == 0 {
		return
	}
	r.extendPrefix("#").visitExact(visit)
	level, rest, hasMore := strings.Cut(levels, "/")
	for _, filterLevel := range [...]string{level, "+"} {
		if matching := r.extendPrefix(filterLevel); hasMore {
			matching.extendPrefix("/").visitMatches(rest, visit)
		} else {
			matching.visitExact(visit)
			matching.extendPrefix("/#").visitExact(visit)
		}
	}
}
