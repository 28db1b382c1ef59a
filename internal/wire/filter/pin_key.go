package filter

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
)

// A pin stores no text. Its key is a hash of the filter's literal levels, with the filter's shape in the low bits. A
// topic matches exactly one filter of a shape, so the pins that it matches are found by one lookup per shape in use.
//
// The limits below keep the shapes to about a thousand. A filter beyond them is cut before the level that exceeds
// one, and ends with "#" there. That, like a collision of two hashes, only makes a pin match more topics.
const (
	// maxPinWildcardCount is the number of first levels that may be "+".
	maxPinWildcardCount = 6
	maxPinLevelCount    = 12

	levelCountShift = maxPinWildcardCount
	anySuffixFlag   = 1 << (levelCountShift + 4)
	pinShapeMask    = 2*anySuffixFlag - 1
)

// PinKey identifies the pin of a filter. Logs and snapshots contain keys, so its computation is a format.
type PinKey uint64

// PinShape has a bit for each "+", the number of levels before any "#", and anySuffixFlag for that "#".
type PinShape uint16

// GetShape returns the shape of the key's filter.
func (k PinKey) GetShape() PinShape { return PinShape(k & pinShapeMask) }

func (s PinShape) countLevels() int { return int(s&^anySuffixFlag) >> levelCountShift }

// LevelHashes is a topic's name, as far as pins depend on it.
type LevelHashes struct {
	hashes [maxPinLevelCount]uint64
	// levelCount includes the levels that have no hash.
	levelCount int
}

// HashLevels takes a topic or a filter.
func HashLevels(name []byte) (levels LevelHashes) {
	for level := range bytes.SplitSeq(name, []byte{'/'}) {
		if levels.levelCount < maxPinLevelCount {
			levels.hashes[levels.levelCount] = xxhash.Sum64(level)
		}
		levels.levelCount++
	}
	return levels
}

// FindPinKey returns the key of the filter with shape that the topic matches, or false if there is none.
func (l *LevelHashes) FindPinKey(shape PinShape) (_ PinKey, found bool) {
	levelCount := shape.countLevels()
	if levelCount > min(l.levelCount, maxPinLevelCount) || (shape&anySuffixFlag == 0 && levelCount != l.levelCount) {
		return 0, false
	}
	hash := rendezvous.MixBits(uint64(shape))
	for index, levelHash := range l.hashes[:levelCount] {
		if index >= maxPinWildcardCount || shape>>index&1 == 0 {
			hash = rendezvous.MixBits(hash ^ levelHash)
		}
	}
	return PinKey(hash&^pinShapeMask | uint64(shape)), true
}

// ComputePinKey takes a valid filter.
func ComputePinKey(filter []byte) PinKey {
	var shape PinShape
	for level := range bytes.SplitSeq(filter, []byte{'/'}) {
		index, isWildcard := shape.countLevels(), string(level) == "+"
		if string(level) == "#" || index == maxPinLevelCount || (isWildcard && index >= maxPinWildcardCount) {
			shape |= anySuffixFlag
			break
		}
		if isWildcard {
			shape |= 1 << index
		}
		shape += 1 << levelCountShift
	}
	levels := HashLevels(filter)
	key, _ := levels.FindPinKey(shape)
	return key
}

// HasExactPinKey reports whether ComputePinKey covers all levels of a valid filter.
func HasExactPinKey(filter []byte) bool {
	shape := ComputePinKey(filter).GetShape()
	return shape.countLevels() == HashLevels(bytes.TrimSuffix(filter, []byte("/#"))).levelCount || string(filter) == "#"
}
