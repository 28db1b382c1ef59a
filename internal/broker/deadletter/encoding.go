package deadletter

import (
	"fmt"
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A Store is encoded as a header and one entry per dead letter. A snapshot has both. A later generation inherits only
// the entries, since its own IDs are higher than all of theirs.

// redeliveredFlag, in the ID's sequence, marks an entry that ends with the expiry of the dead letter's copy. No entry
// has it below wire.Version7.
const redeliveredFlag = 1 << 63

// AppendHeader appends what ReadHeader reads.
func (s *Store) AppendHeader(buffer []byte) []byte {
	return wire.AppendUint32(wire.AppendUint64(buffer, s.lastSequence), uint32(len(s.letters)))
}

// ReadHeader returns the number of entries that follow.
func (s *Store) ReadHeader(r *wire.Reader) (entryCount uint64) {
	s.lastSequence = r.ReadUint64()
	return uint64(r.ReadUint32())
}

// AppendEntry appends the dead letter at index, with its group's expiry as a time after now.
func (s *Store) AppendEntry(buffer []byte, index int, now time.Duration) []byte {
	letter := *s.letters[index]
	g := s.groups[letter.Group.ID]
	last, wasRedelivered := g.findRedelivery(s.letters[index])
	if wasRedelivered {
		letter.ID.Sequence |= redeliveredFlag
	}
	buffer = wire.AppendUint64(letter.Append(buffer), uint64(shiftExpiry(g.expiresAt, -now)))
	if wasRedelivered {
		buffer = wire.AppendUint64(buffer, uint64(last.copyExpiresAt-now))
	}
	return buffer
}

// ReadEntry adds the dead letter of an AppendEntry that follows its header. After an error, the Store is unchanged.
func (s *Store) ReadEntry(r *wire.Reader, now time.Duration) error {
	return s.readEntry(r, now, s.lastSequence)
}

// InheritEntry is ReadEntry without a header. The letter may be of the Store's own generation, since a broker loads a
// saved inheritance into the generation that wrote it.
func (s *Store) InheritEntry(r *wire.Reader, now time.Duration) error {
	return s.readEntry(r, now, math.MaxUint64)
}

func (s *Store) readEntry(r *wire.Reader, now time.Duration, maxSequence uint64) error {
	letter, lifetime := r.ReadDeadLetter(), time.Duration(r.ReadUint64())
	var copyLifetime time.Duration
	wasRedelivered := letter.ID.Sequence&redeliveredFlag != 0
	if wasRedelivered {
		letter.ID.Sequence &^= redeliveredFlag
		copyLifetime = time.Duration(r.ReadUint64())
	}
	if err := r.Finish("dead letter"); err != nil {
		return err
	}
	lastID := wire.Position{Epoch: uint64(s.generation), Sequence: maxSequence}
	switch {
	case !IsValid(&letter) || s.Contains(&letter) || s.byteCount+CountLetterBytes(&letter) > MaxShardBytes:
		return fmt.Errorf("%w dead letter %s: it is invalid, a duplicate or above the quota", wire.ErrMalformed, letter.ID)
	case letter.ID.IsZero() || lastID.Before(letter.ID):
		return fmt.Errorf("%w dead letter %s: expected an ID up to %s", wire.ErrMalformed, letter.ID, lastID)
	}
	if letter.ID.Epoch == lastID.Epoch {
		s.lastSequence = max(s.lastSequence, letter.ID.Sequence)
	}
	if stored := s.insertLetter(letter, shiftExpiry(lifetime, now)); wasRedelivered {
		s.MarkRedelivered(stored, now+copyLifetime)
	}
	return nil
}

// IsValid reports whether letter can be stored, and later be redelivered.
func IsValid(letter *wire.DeadLetter) bool {
	// A group that reads the notifications of another can give up one of those.
	topic, _ := wire.CutDeadLetterPrefix([]byte(letter.Topic))
	return len(letter.Group.ID) == wire.GroupIDBytes && len(topic) > 0 && len(topic) <= wire.MaxTopicBytes &&
		len(letter.Content) <= wire.MaxClientBodyBytes && new(wire.Content).Decode(letter.Content) == nil
}

func shiftExpiry(expiresAt, offset time.Duration) time.Duration {
	if expiresAt == stream.Never {
		return stream.Never
	}
	return expiresAt + offset
}
