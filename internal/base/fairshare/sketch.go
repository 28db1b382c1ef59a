package fairshare

import (
	"bytes"
	"maps"
	"math"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
)

const (
	// An estimate exceeds the true amount by about 1/columnCount of the total. A light principal is mistaken
	// for one of 60 heavy ones, with which it would share a counter in every row, with a probability of 5e-8.
	rowCount    = 4
	columnBits  = 12
	columnCount = 1 << columnBits
	// A subject is remembered once it holds 1/namedShareDivisor of the total, as at most that many can at once.
	namedShareDivisor = 1024
	maxNameCount      = 2 * namedShareDivisor
)

// Sketch estimates what each principal holds in 128 KiB, however many there are. It is a count-min sketch:
// an estimate is never too low, as long as no more is released than was charged. The zero Sketch is empty.
type Sketch struct {
	total int64
	// heaviest is the principal with the largest recent estimate, which is heaviestHeld.
	heaviest     Key
	heaviestHeld int64
	// subjects has the names of the heavy hitters.
	subjects map[Key][]byte
	counters [rowCount][columnCount]int64
}

func findColumn(hash uint64, row int) uint64 { return hash >> (64 - columnBits*(row+1)) % columnCount }

// Charge adds amount to what principal holds.
func (s *Sketch) Charge(principal Principal, amount int64) {
	held := s.add(principal.Key, amount)
	if len(principal.Subject) > 0 && s.isHeavyHitter(held) && s.subjects[principal.Key] == nil {
		s.rememberSubject(principal)
	}
}

// Release subtracts an amount that was charged to the principal with key.
func (s *Sketch) Release(key Key, amount int64) { s.add(key, -amount) }

func (s *Sketch) add(key Key, amount int64) (held int64) {
	s.total += amount
	hash := rendezvous.MixBits(uint64(key))
	held = math.MaxInt64
	for row := range rowCount {
		counter := &s.counters[row][findColumn(hash, row)]
		*counter += amount
		held = min(held, *counter)
	}
	if key == s.heaviest || held > s.heaviestHeld {
		s.heaviest, s.heaviestHeld = key, held
	}
	return held
}

// Estimate returns an upper bound of what the principal with key holds.
func (s *Sketch) Estimate(key Key) int64 { return s.add(key, 0) }

// GetLargestHolding returns what the heaviest principal holds. After a release it can be too low, until the
// next heaviest is charged or estimated.
func (s *Sketch) GetLargestHolding() int64 { return s.heaviestHeld }

// GetTotal returns what all principals hold.
func (s *Sketch) GetTotal() int64 { return s.total }

// FindPrincipal returns the principal with key. It has its subject only if it is or was a heavy hitter.
func (s *Sketch) FindPrincipal(key Key) Principal {
	return Principal{Key: key, Subject: s.subjects[key]}
}

func (s *Sketch) isHeavyHitter(held int64) bool { return held > s.total/namedShareDivisor }

func (s *Sketch) rememberSubject(principal Principal) {
	if s.subjects == nil {
		s.subjects = make(map[Key][]byte)
	}
	if len(s.subjects) == maxNameCount {
		maps.DeleteFunc(s.subjects, func(key Key, _ []byte) bool { return !s.isHeavyHitter(s.Estimate(key)) })
	}
	if len(s.subjects) < maxNameCount {
		s.subjects[principal.Key] = bytes.Clone(principal.Subject)
	}
}
