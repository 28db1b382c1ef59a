package topic

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// The order of wire.RetainedHash scatters the topics of a prefix. So a page sorts those topics if they are few, and
// otherwise walks retainedSet.byHash. Both give a result that depends only on the set, and not on the index.

// maxHashWalkCount ends a page that has passed so many topics, most of which lack the prefix and cost little.
const maxHashWalkCount = 8 * retainedPageVisitCount

func compareHashes(a, b *retainedEntry) int {
	if order := bytes.Compare(a.hash[:], b.hash[:]); order != 0 {
		return order
	}
	return bytes.Compare(a.Topic, b.Topic)
}

// listMatchesByHash is listMatches in the order of hashes, after the hash afterKey.
func (s *retainedSet) listMatchesByHash(pattern, afterKey []byte) *wire.RetainedList {
	prefix := findLiteralPrefix(pattern)
	candidates, skippedCount := s.sortByHash(pattern, prefix)
	followsKey := func(index int) bool { return bytes.Compare(candidates[index].hash[:], afterKey) > 0 }
	candidates = candidates[sort.Search(len(candidates), followsKey):]
	list, visitCount, pageBytes := new(wire.RetainedList), 0, 0
	for index, entry := range candidates {
		isFull := index >= maxHashWalkCount || visitCount >= retainedPageVisitCount || pageBytes >= retainedPageBytes
		if isFull && entry.hash != candidates[index-1].hash {
			list.ContinueAfter = candidates[index-1].hash[:]
			break
		}
		prefetchFollowingEntries(candidates, index)
		list.SkippedCount++
		if !bytes.HasPrefix(entry.Topic, prefix) {
			continue
		}
		visitCount++
		if filter.Match(pattern, entry.Topic) {
			list.Messages = append(list.Messages, entry.RetainedMessage)
			pageBytes += len(entry.Topic) + len(entry.Content)
		}
	}
	list.SkippedCount += uint16(skippedCount - len(list.Messages))
	return list
}

// sortByHash returns at least the messages that match pattern, and the number of others that it has compared. The
// caller must not modify the result.
func (s *retainedSet) sortByHash(pattern, prefix []byte) (_ []*retainedEntry, skippedCount int) {
	firstIndex, _ := s.findIndex(prefix)
	following := s.messages[firstIndex:]
	count := sort.Search(len(following), func(index int) bool { return !bytes.HasPrefix(following[index].Topic, prefix) })
	if count <= retainedPageVisitCount {
		isOther := func(entry *retainedEntry) bool { return !filter.Match(pattern, entry.Topic) }
		matches := slices.DeleteFunc(slices.Clone(following[:count]), isOther)
		slices.SortFunc(matches, compareHashes)
		return matches, count - len(matches)
	}
	return s.buildHashIndex(), 0
}

// buildHashIndex returns byHash, which it sorts only if there is none.
func (s *retainedSet) buildHashIndex() []*retainedEntry {
	if s.byHash == nil {
		s.byHash = slices.Clone(s.messages)
		slices.SortFunc(s.byHash, compareHashes)
	}
	return s.byHash
}

// findByNameHash returns the message whose topic has the hashMarkedKey nameHash, or nil.
func (s *retainedSet) findByNameHash(nameHash uint64) *retainedEntry {
	var digestPrefix [wire.RetainedHashBytes]byte
	binary.LittleEndian.PutUint64(digestPrefix[:], nameHash)
	first, entries := retainedEntry{hash: wire.MakeRetainedHash(digestPrefix)}, s.buildHashIndex()
	index, _ := slices.BinarySearchFunc(entries, &first, compareHashes)
	for ; index < len(entries) && entries[index].hash == first.hash; index++ {
		if hashMarkedKey(entries[index].Topic) == nameHash {
			return entries[index]
		}
	}
	return nil
}

// indexHash follows the addition of entry to messages.
func (s *retainedSet) indexHash(entry *retainedEntry) {
	entry.hash = wire.HashRetainedTopic(entry.Topic)
	if s.byHash != nil {
		index, _ := slices.BinarySearchFunc(s.byHash, entry, compareHashes)
		s.byHash = slices.Insert(s.byHash, index, entry)
	}
}

// unindexHash follows the removal of entry from messages.
func (s *retainedSet) unindexHash(entry *retainedEntry) {
	if index, found := slices.BinarySearchFunc(s.byHash, entry, compareHashes); found {
		s.byHash = slices.Delete(s.byHash, index, index+1)
	}
}
