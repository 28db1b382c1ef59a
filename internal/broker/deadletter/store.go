// Package deadletter stores the messages of one shard that consumer groups have given up. It knows a group only by its
// ID, and asks its caller how long the group lasts.
//
// Invariants:
//
//   - A dead letter leaves only by RemoveThrough, by Settle, by Purge or with its group. At a quota, Add refuses.
//   - A group has at most one dead letter per topic and position, and its IDs increase in the order of Add.
//   - Each stored byte is charged to the Ledger once.
//
// A Store is part of a replicated state machine: its state and results depend only on the calls and their order. It
// belongs to one goroutine, and retains no argument. Nobody may modify a dead letter that it returns.
package deadletter

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// MaxShardBytes limits a Store, which each snapshot contains. One group gets half of it, so that it cannot stop
	// the others.
	MaxShardBytes = 32 << 20
	MaxGroupBytes = MaxShardBytes / 2
	// overheadBytes estimates the heap cost of a dead letter besides its texts and content.
	overheadBytes = 320
)

// Ledger is charged for the memory of a Store.
type Ledger interface {
	// ChargeDeadLetter takes a negative byteCount for a release.
	ChargeDeadLetter(principal fairshare.Principal, byteCount int64)
}

// Store holds the dead letters of all groups on one shard.
type Store struct {
	generation wire.Generation
	ledger     Ledger
	// letters is sorted by group ID and then by ID.
	letters []*wire.DeadLetter
	// groups has those with dead letters, by ID.
	groups       map[string]*group
	byteCount    int64
	lastSequence uint64
	// deadline is the earliest expiresAt of groups.
	deadline time.Duration
}

type group struct {
	// expiresAt is a log time until which the group is known to last.
	expiresAt time.Duration
	byteCount int64
	messages  map[messageKey]*wire.DeadLetter
	redeliveries
}

type messageKey struct {
	topic    string
	position wire.Position
}

func makeMessageKey(letter *wire.DeadLetter) messageKey {
	return messageKey{letter.Topic, letter.Position}
}

// NewStore returns an empty Store.
func NewStore(generation wire.Generation, ledger Ledger) Store {
	return Store{generation: generation, ledger: ledger, deadline: stream.Never}
}

// CountLetterBytes returns what a dead letter counts toward the quotas and the Ledger.
func CountLetterBytes(letter *wire.DeadLetter) int64 {
	groupBytes := len(letter.Group.ID) + len(letter.Group.Name) + len(letter.Group.Filter)
	textBytes := groupBytes + len(letter.Topic) + len(letter.Reason) + len(letter.Principal)
	return int64(overheadBytes + textBytes + len(letter.Content))
}

// CountBytes returns the size of all dead letters.
func (s *Store) CountBytes() int64 { return s.byteCount }

// CountLetters returns the number of dead letters of all groups.
func (s *Store) CountLetters() int { return len(s.letters) }

// GetLetter takes an index below CountLetters.
func (s *Store) GetLetter(index int) *wire.DeadLetter { return s.letters[index] }

// Contains reports whether the group of letter has a dead letter of the same message.
func (s *Store) Contains(letter *wire.DeadLetter) bool {
	g := s.groups[letter.Group.ID]
	if g == nil {
		return false
	}
	_, found := g.messages[makeMessageKey(letter)]
	return found
}

// Add stores a copy of letter under a new ID, unless the Store contains its message. The group lasts until expiresAt
// at least. At the quota of the group the status is wire.StatusSubjectQuota, and at that of the shard
// wire.StatusMemoryLimit.
func (s *Store) Add(letter wire.DeadLetter, expiresAt time.Duration) wire.Status {
	g, byteCount := s.groups[letter.Group.ID], CountLetterBytes(&letter)
	switch {
	case s.Contains(&letter):
		return wire.StatusAcknowledged
	case g != nil && g.byteCount-g.redeliveredBytes+byteCount > MaxGroupBytes:
		return wire.StatusSubjectQuota
	case s.byteCount+byteCount > MaxShardBytes:
		return wire.StatusMemoryLimit
	}
	s.appendLetter(letter, expiresAt)
	return wire.StatusAcknowledged
}

func (s *Store) appendLetter(letter wire.DeadLetter, expiresAt time.Duration) {
	s.lastSequence++
	letter.ID = wire.Position{Epoch: uint64(s.generation), Sequence: s.lastSequence}
	s.insertLetter(letter, expiresAt)
}

// insertLetter returns the stored copy of letter.
func (s *Store) insertLetter(letter wire.DeadLetter, expiresAt time.Duration) *wire.DeadLetter {
	letter.Content = bytes.Clone(letter.Content)
	g := s.groups[letter.Group.ID]
	if g == nil {
		if s.groups == nil {
			s.groups = make(map[string]*group)
		}
		g = &group{expiresAt: expiresAt, messages: make(map[messageKey]*wire.DeadLetter)}
		s.groups[letter.Group.ID] = g
		s.deadline = min(s.deadline, expiresAt)
	}
	s.letters = slices.Insert(s.letters, s.findIndexAfter(letter.Group.ID, letter.ID), &letter)
	g.messages[makeMessageKey(&letter)] = &letter
	s.chargeLetter(g, &letter, 1)
	s.ExtendGroup(letter.Group.ID, expiresAt)
	return &letter
}

// chargeLetter charges for letter if sign is 1, and releases it if sign is -1.
func (s *Store) chargeLetter(g *group, letter *wire.DeadLetter, sign int64) {
	byteCount := sign * CountLetterBytes(letter)
	g.byteCount += byteCount
	s.byteCount += byteCount
	if (g.byteCount == 0) != (len(g.messages) == 0) {
		invariant.Panicf("group %s: byteCount=%d for %d dead letters", letter.Group.ID, g.byteCount, len(g.messages))
	}
	s.ledger.ChargeDeadLetter(fairshare.DecodePrincipal([]byte(letter.Principal)), byteCount)
}

// findIndexAfter returns the index that follows the dead letters of a group up to id.
func (s *Store) findIndexAfter(groupID string, id wire.Position) int {
	return sort.Search(len(s.letters), func(index int) bool {
		order := strings.Compare(s.letters[index].Group.ID, groupID)
		return order > 0 || (order == 0 && id.Before(s.letters[index].ID))
	})
}

// ListRange returns the dead letters of a group whose IDs follow after and do not follow through, oldest first. The
// slice is valid until the next change of the Store.
func (s *Store) ListRange(groupID string, after, through wire.Position) []*wire.DeadLetter {
	start := s.findIndexAfter(groupID, after)
	return s.letters[start:max(start, s.findIndexAfter(groupID, through))]
}

// ListLetters is ListRange for all dead letters of a group.
func (s *Store) ListLetters(groupID string) []*wire.DeadLetter {
	return s.ListRange(groupID, wire.Position{}, wire.MaxDeadLetterID)
}

// ListGroups iterates over the groups that have dead letters, in order of ID.
func (s *Store) ListGroups() iter.Seq[wire.DeadLetterGroup] {
	return func(yield func(wire.DeadLetterGroup) bool) {
		for index := 0; index < len(s.letters); {
			listed := s.letters[index].Group
			if !yield(listed) {
				return
			}
			index = s.findIndexAfter(listed.ID, wire.MaxDeadLetterID)
		}
	}
}

// RemoveThrough removes the dead letters of a group up to id.
func (s *Store) RemoveThrough(groupID string, id wire.Position) {
	start, end := s.findIndexAfter(groupID, wire.Position{}), s.findIndexAfter(groupID, id)
	for _, letter := range s.letters[start:end] {
		s.releaseLetter(letter)
	}
	s.letters = slices.Delete(s.letters, start, end)
	s.finishRemoval()
}

// Purge removes the dead letters for which pattern matches the topic of the message or that of the notification, and
// returns their size.
func (s *Store) Purge(pattern []byte) (purgedBytes int64) {
	var name []byte
	return s.removeLetters(func(letter *wire.DeadLetter) bool {
		name = append(append(name[:0], wire.FormatDeadLetterTopic(letter.Group.Name)...), '/')
		topicOffset := len(name)
		name = append(name, letter.Topic...)
		return filter.Match(pattern, name) || filter.Match(pattern, name[topicOffset:])
	})
}

// Clear removes all dead letters.
func (s *Store) Clear() { s.removeLetters(func(*wire.DeadLetter) bool { return true }) }

func (s *Store) removeLetters(predicate func(letter *wire.DeadLetter) bool) (removedBytes int64) {
	previousBytes := s.byteCount
	s.letters = slices.DeleteFunc(s.letters, func(letter *wire.DeadLetter) bool {
		isRemoved := predicate(letter)
		if isRemoved {
			s.releaseLetter(letter)
		}
		return isRemoved
	})
	s.finishRemoval()
	return previousBytes - s.byteCount
}

// releaseLetter leaves the change of letters to its caller.
func (s *Store) releaseLetter(letter *wire.DeadLetter) {
	g := s.groups[letter.Group.ID]
	delete(g.messages, makeMessageKey(letter))
	g.forgetRedelivery(letter)
	s.chargeLetter(g, letter, -1)
	if len(g.messages) == 0 {
		delete(s.groups, letter.Group.ID)
	}
}

func (s *Store) finishRemoval() {
	if len(s.letters) <= cap(s.letters)/4 {
		s.letters = append([]*wire.DeadLetter(nil), s.letters...)
	}
	s.updateDeadline()
}

func (s *Store) updateDeadline() {
	s.deadline = stream.Never
	for _, g := range s.groups {
		s.deadline = min(s.deadline, g.expiresAt)
	}
}

// GetDeadline returns the log time at which Expire is due, or stream.Never.
func (s *Store) GetDeadline() time.Duration { return s.deadline }

// ExtendGroup keeps the dead letters of a group until expiresAt at least.
func (s *Store) ExtendGroup(groupID string, expiresAt time.Duration) {
	if g := s.groups[groupID]; g != nil && g.expiresAt < expiresAt {
		g.expiresAt = expiresAt
		s.updateDeadline()
	}
}

// Expire removes the dead letters of the groups that have ended at now. It asks findGroupExpiry about each group whose
// known time has passed, so that no renewal of a group has to reach the Store. That function returns the log time until
// which the group lasts, or 0, and must have no effect, since the order of its calls is undefined.
func (s *Store) Expire(now time.Duration, findGroupExpiry func(groupID string) time.Duration) {
	if now < s.deadline {
		return
	}
	for id, g := range s.groups {
		if g.expiresAt <= now {
			g.expiresAt = cmp.Or(findGroupExpiry(id), g.expiresAt)
		}
	}
	s.removeLetters(func(letter *wire.DeadLetter) bool { return s.groups[letter.Group.ID].expiresAt <= now })
}
