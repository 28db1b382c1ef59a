package fairshare

import (
	"slices"
	"time"
)

const (
	// A refusal is reported for reportDuration after its last repetition.
	reportDuration = time.Minute
	// maxRefusalCount bounds the list, and with it the log entries per reportDuration.
	maxRefusalCount = 8
)

// Refusals lists the recent refusals by principal and limit. While it is full, it ignores further ones: the
// first to be refused were the heaviest. The zero Refusals is empty.
type Refusals struct {
	entries []refusal
}

type refusal struct {
	key                Key
	limit, description string
	refusedAt          time.Duration
}

// Record notes that limit refused the principal with key. If that is news, it calls describe, which may
// also write a log entry, for the text that List returns.
func (r *Refusals) Record(now time.Duration, key Key, limit string, describe func() string) {
	r.expire(now)
	index := slices.IndexFunc(r.entries, func(entry refusal) bool { return entry.key == key && entry.limit == limit })
	switch {
	case index >= 0:
		r.entries[index].refusedAt = now
	case len(r.entries) < maxRefusalCount:
		r.entries = append(r.entries, refusal{key: key, limit: limit, description: describe(), refusedAt: now})
	}
}

// List returns the descriptions of the refusals of the last minute, oldest first.
func (r *Refusals) List(now time.Duration) (descriptions []string) {
	r.expire(now)
	for _, entry := range r.entries {
		descriptions = append(descriptions, entry.description)
	}
	return descriptions
}

func (r *Refusals) expire(now time.Duration) {
	r.entries = slices.DeleteFunc(r.entries, func(entry refusal) bool { return now-entry.refusedAt >= reportDuration })
}
