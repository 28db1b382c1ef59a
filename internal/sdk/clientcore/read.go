package clientcore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

var errNoReads = &StatusError{
	Status: wire.StatusInvalid,
	Detail: "the gateway runs an earlier release: this read needs `hivelane upgrade finalize`",
}

// logReads has the reads that await their answer. They use the egress connection, and are sent again on its
// successor.
type logReads struct {
	byID map[uint32]logRead
	// unsentIDs may name reads that have since been canceled.
	unsentIDs []uint32
	lastID    uint32
}

type logRead struct {
	topic   string
	context any
	// isHistory means wire.FindHistory, which has sinceUnixMicro, instead of wire.ReadRetained.
	isHistory      bool
	sinceUnixMicro int64
}

func (r *logRead) appendFrame(buffer []byte, id uint32) []byte {
	if r.isHistory {
		command := wire.FindHistoryCommand{Topic: []byte(r.topic), SinceUnixMicro: r.sinceUnixMicro}
		return (&wire.FindHistory{ID: id, FindHistoryCommand: command}).Append(buffer)
	}
	return (&wire.ReadRetained{ID: id, Topic: []byte(r.topic)}).Append(buffer)
}

// ReadRetained requests the retained message of topic. Unless it returns an error, or CancelRead is called,
// one EventReadResult follows.
func (c *Core) ReadRetained(topic string, context any) (id uint32, err error) {
	return c.addRead(logRead{topic: topic, context: context})
}

// FindHistory is ReadRetained for the wire.HistoryBounds of topic, which the event has as its Content.
func (c *Core) FindHistory(topic string, sinceUnixMicro int64, context any) (id uint32, err error) {
	return c.addRead(logRead{topic: topic, context: context, isHistory: true, sinceUnixMicro: sinceUnixMicro})
}

func (c *Core) addRead(read logRead) (id uint32, err error) {
	if err = cmp.Or(c.closeErr, wire.ValidateTopic([]byte(read.topic))); err != nil {
		return 0, err
	}
	if c.reads == nil {
		c.reads = &logReads{byID: make(map[uint32]logRead)}
	}
	reads := c.reads
	reads.lastID++
	reads.byID[reads.lastID], reads.unsentIDs = read, append(reads.unsentIDs, reads.lastID)
	c.neededRoles |= wire.RoleEgress
	return reads.lastID, nil
}

// CancelRead forgets a read, if that has had no event.
func (c *Core) CancelRead(id uint32) {
	delete(c.reads.byID, id)
	// Without a connection, nothing else would shorten the queue.
	if len(c.reads.unsentIDs) > 2*len(c.reads.byID) {
		c.reads.unsentIDs = slices.DeleteFunc(c.reads.unsentIDs, func(id uint32) bool {
			_, found := c.reads.byID[id]
			return !found
		})
	}
}

// countUnanswered accepts a nil receiver.
func (r *logReads) countUnanswered() int {
	if r == nil {
		return 0
	}
	return len(r.byID)
}

// requeueAll accepts a nil receiver.
func (r *logReads) requeueAll() {
	if r != nil {
		r.unsentIDs = slices.Sorted(maps.Keys(r.byID))
	}
}

// hasUnsentReads is false before the welcome, which says whether the gateway knows the frame.
func (c *Connection) hasUnsentReads() bool {
	reads := c.core.reads
	return reads != nil && len(reads.unsentIDs) > 0 && c.core.egress == c && c.state == stateEstablished
}

func (c *Connection) appendReads(buffer []byte, limit int) []byte {
	for reads := c.core.reads; c.hasUnsentReads() && len(buffer) < limit; reads.unsentIDs = reads.unsentIDs[1:] {
		id := reads.unsentIDs[0]
		if read, found := reads.byID[id]; found && c.acceptsRetainedReads {
			buffer = read.appendFrame(buffer, id)
		} else {
			c.core.finishRead(id, Event{Err: errNoReads})
		}
	}
	return buffer
}

func (c *Core) handleReadResult(body []byte) error {
	var result wire.ReadResult
	if err := result.Decode(body); err != nil {
		return err
	}
	event := Event{Position: result.Position, Content: result.Value}
	if result.Status != wire.StatusAcknowledged {
		event = Event{Err: &StatusError{Status: result.Status, Detail: string(result.Value)}}
	} else if !result.Position.IsZero() {
		if err := new(wire.Content).Decode(result.Value); err != nil {
			return err
		}
	}
	c.finishRead(result.ID, event)
	return nil
}

// finishRead ignores an id that awaits no answer.
func (c *Core) finishRead(id uint32, event Event) {
	if c.reads == nil {
		return
	}
	if read, found := c.reads.byID[id]; found {
		delete(c.reads.byID, id)
		event.Kind, event.Context = EventReadResult, read.context
		c.config.HandleEvent(event)
	}
}

func (c *Core) failAllReads(cause error) {
	if c.reads != nil {
		for _, id := range slices.Sorted(maps.Keys(c.reads.byID)) {
			c.finishRead(id, Event{Err: cause})
		}
	}
}
