// Package subscription holds the receiver's side of a subscription, which is only a cursor: it
// drops duplicates, detects jumps, and says where to resume.
//
// The package is sans-I/O, and its types are not safe for concurrent use.
package subscription

import "github.com/hivelane/hivelane/internal/wire"

// Verdict classifies a received message or gap notice.
type Verdict uint8

const (
	// Accepted means that the cursor advanced. Pass the item to the application.
	Accepted Verdict = iota
	// Duplicate means that the cursor is already past the item. Drop it.
	Duplicate
	// Jump means that something before the item is missing. Drop it and subscribe again.
	Jump
)

// Cursor tracks a subscription to one topic.
type Cursor struct {
	start    wire.Start
	position wire.Position
}

// NewCursor returns the cursor of an unconfirmed subscription. after is used with wire.StartAfter.
func NewCursor(start wire.Start, after wire.Position) Cursor {
	return Cursor{start: start, position: after}
}

// GetStart returns the Start and After fields of the next Subscribe frame.
func (c *Cursor) GetStart() (wire.Start, wire.Position) { return c.start, c.position }

// Confirm processes a confirmation. The first one fixes the position; a later one must repeat it.
func (c *Cursor) Confirm(position wire.Position) Verdict {
	if c.start == wire.StartAfter && position != c.position {
		return Jump
	}
	c.start, c.position = wire.StartAfter, position
	return Accepted
}

// AdvanceToMessage processes a message of the cursor's epoch and returns its position.
func (c *Cursor) AdvanceToMessage(sequence uint64) (wire.Position, Verdict) {
	switch {
	case c.start != wire.StartAfter || sequence > c.position.Sequence+1:
		return wire.Position{}, Jump
	case sequence <= c.position.Sequence:
		return wire.Position{}, Duplicate
	}
	c.position.Sequence = sequence
	return c.position, Accepted
}

// AdvanceOverGap processes a gap notice that moves the cursor to next, and returns the previous position.
func (c *Cursor) AdvanceOverGap(next wire.Position) (previous wire.Position, verdict Verdict) {
	switch {
	case c.start != wire.StartAfter:
		return previous, Jump
	case next.Epoch == c.position.Epoch && next.Sequence <= c.position.Sequence:
		return previous, Duplicate
	}
	// Any other epoch is taken as it is: the server's next messages belong to it.
	previous, c.position = c.position, next
	return previous, Accepted
}
