// Package bitset is a set of small integers for allocators that always take the lowest free index.
// That choice depends on the set alone, so replicas agree on it, and it keeps the used range compact.
package bitset

import (
	"math"
	"math/bits"
)

// Set is a set of non-negative integers. The zero value is empty.
type Set struct {
	words []uint64
	// fullWordCount is a number of leading words that have no clear bit.
	fullWordCount int
	count         int
}

// Count returns the number of members.
func (s *Set) Count() int { return s.count }

// Limit returns a bound above every member, at most 64 above the highest.
func (s *Set) Limit() int { return len(s.words) * 64 }

// Contains reports whether index is a member.
func (s *Set) Contains(index int) bool {
	return uint(index)/64 < uint(len(s.words)) && s.words[index/64]&(1<<(index%64)) != 0
}

// Add makes index a member.
func (s *Set) Add(index int) {
	if s.Contains(index) {
		return
	}
	for index >= s.Limit() {
		s.words = append(s.words, 0)
	}
	s.words[index/64] |= 1 << (index % 64)
	s.count++
}

// Remove makes index a non-member.
func (s *Set) Remove(index int) {
	if !s.Contains(index) {
		return
	}
	s.words[index/64] &^= 1 << (index % 64)
	s.count--
	s.fullWordCount = min(s.fullWordCount, index/64)
	for len(s.words) > 0 && s.words[len(s.words)-1] == 0 {
		s.words = s.words[:len(s.words)-1]
	}
}

// FindFirstClear returns the lowest non-member.
func (s *Set) FindFirstClear() int {
	for ; s.fullWordCount < len(s.words); s.fullWordCount++ {
		if word := s.words[s.fullWordCount]; word != math.MaxUint64 {
			return s.fullWordCount*64 + bits.TrailingZeros64(^word)
		}
	}
	return s.Limit()
}

// FindNext returns the lowest member that is not below start, or -1.
func (s *Set) FindNext(start int) int {
	for ; start < s.Limit(); start = start&^63 + 64 {
		if word := s.words[start/64] >> (start % 64); word != 0 {
			return start + bits.TrailingZeros64(word)
		}
	}
	return -1
}
