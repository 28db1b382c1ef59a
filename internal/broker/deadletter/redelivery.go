package deadletter

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A redelivery is a copy of a dead letter in its shard's stream, where it can expire like any message. So the dead
// letter stays, in one of these states:
//
//	waiting      It has no copy. Add and Reopen lead here.
//	redelivered  Its copy may be stored, so it is not redelivered again. Settle removes it, and Reopen replaces it.
//	overdue      The copy has expired or may be lost, so it can be redelivered again. A worker can still handle it.

// redeliveries has the dead letters of one group that are not waiting.
type redeliveries struct {
	byDigest map[uint64]redelivery
	// redeliveredBytes does not count toward the group's quota. A copy can wait behind a failing message of its topic,
	// which could otherwise never be given up.
	redeliveredBytes int64
}

type redelivery struct {
	letter *wire.DeadLetter
	// copyExpiresAt is a log time.
	copyExpiresAt time.Duration
}

func computeDigest(letter *wire.DeadLetter) uint64 {
	return wire.ComputeMessageDigest([]byte(letter.Topic), letter.Position)
}

// findRedelivery takes a stored letter.
func (r *redeliveries) findRedelivery(letter *wire.DeadLetter) (_ redelivery, found bool) {
	if len(r.byDigest) == 0 {
		return redelivery{}, false
	}
	stored := r.byDigest[computeDigest(letter)]
	return stored, stored.letter == letter
}

func (r *redeliveries) forgetRedelivery(letter *wire.DeadLetter) {
	if _, found := r.findRedelivery(letter); found {
		delete(r.byDigest, computeDigest(letter))
		r.redeliveredBytes -= CountLetterBytes(letter)
	}
}

// MarkRedelivered takes a stored letter whose copy is gone from the log time copyExpiresAt on.
func (s *Store) MarkRedelivered(letter *wire.DeadLetter, copyExpiresAt time.Duration) {
	g, digest := s.groups[letter.Group.ID], computeDigest(letter)
	if previous, found := g.byDigest[digest]; found {
		g.forgetRedelivery(previous.letter)
	} else if g.byDigest == nil {
		g.byDigest = make(map[uint64]redelivery)
	}
	g.byDigest[digest] = redelivery{letter, copyExpiresAt}
	g.redeliveredBytes += CountLetterBytes(letter)
}

// ListRedeliverable returns the dead letters of a group up to through that have no stored copy at now, oldest first.
func (s *Store) ListRedeliverable(groupID string, through wire.Position, now time.Duration) []*wire.DeadLetter {
	return slices.DeleteFunc(slices.Clone(s.ListRange(groupID, wire.Position{}, through)), func(l *wire.DeadLetter) bool {
		last, found := s.groups[groupID].findRedelivery(l)
		return found && now < last.copyExpiresAt
	})
}

// Settle removes the dead letter whose copy with digest the group has acknowledged, if there is one.
func (s *Store) Settle(groupID string, digest uint64) {
	if g := s.groups[groupID]; g != nil && g.byDigest[digest].letter != nil {
		s.removeLetter(g.byDigest[digest].letter)
	}
}

func (s *Store) removeLetter(letter *wire.DeadLetter) {
	index := s.findIndexAfter(letter.Group.ID, letter.ID) - 1
	s.releaseLetter(letter)
	s.letters = slices.Delete(s.letters, index, index+1)
	s.finishRemoval()
}

// Reopen takes a letter for which Contains holds, and makes the stored one wait under a new ID, which no earlier
// removal covers. It needs no room, and so cannot fail.
func (s *Store) Reopen(letter *wire.DeadLetter, expiresAt time.Duration) {
	stored := s.groups[letter.Group.ID].messages[makeMessageKey(letter)]
	reopened := *stored
	reopened.AttemptCount, reopened.GivenUpUnixMicro = letter.AttemptCount, letter.GivenUpUnixMicro
	if s.byteCount+int64(len(letter.Reason)-len(reopened.Reason)) <= MaxShardBytes {
		reopened.Reason = letter.Reason
	}
	s.removeLetter(stored)
	s.appendLetter(reopened, expiresAt)
}

// ForgetCopies makes each redelivered dead letter overdue from the log time now on.
func (s *Store) ForgetCopies(now time.Duration) {
	for _, g := range s.groups {
		for digest, last := range g.byDigest {
			g.byDigest[digest] = redelivery{last.letter, min(last.copyExpiresAt, now)}
		}
	}
}
