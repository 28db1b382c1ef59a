package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// never is the time of an event that has not happened.
const never time.Duration = math.MaxInt64

// slot is what clients have learned about one position. The slot of sequence 0 never has a message.
//
// Events about a position arrive in any order, so they only set upper bounds here; pruneTopic then
// compares each bound with all messages up to that position in one pass.
type slot struct {
	message   MessageID
	startedAt time.Duration
	createdAt time.Duration
	// observedAt is the first acknowledgment or delivery.
	observedAt time.Duration
	// confirmedAt is the first confirmation of a subscription that skips this position.
	confirmedAt time.Duration
	// expiredAt is the first time that a client was told that this position had expired.
	expiredAt time.Duration
}

type epoch struct {
	id            uint64
	firstSequence uint64
	slots         []slot
	// subscribedAt is the start of the latest subscription that the epoch's record confirmed.
	subscribedAt time.Duration
}

type topic struct {
	name           string
	publishedCount uint64
	isSlow         bool
	// head is the highest position that was acknowledged or delivered, and headStartedAt its start.
	head          wire.Position
	headStartedAt time.Duration
	epochs        []*epoch
	// failingSince is the start of the first publish that failed since the last acknowledgment.
	failingSince   time.Duration
	acknowledgedAt time.Duration

	lossPermitted  bool
	lostGeneration wire.Generation
	majorityLostAt time.Duration

	// These fields summarize the pruned positions, the highest of which is pruned.
	pruned          wire.Position
	lastCounters    map[uint32]uint64
	latestStartedAt time.Duration
	latestMessage   MessageID
	latestPosition  wire.Position
}

func (c *Checker) getTopic(name string) *topic {
	found := c.topicsByName[name]
	if found == nil {
		found = &topic{name: name, failingSince: never, majorityLostAt: never, lastCounters: map[uint32]uint64{}}
		c.topicsByName[name] = found
		c.topics = append(c.topics, found)
	}
	return found
}

func (t *topic) getEpoch(id uint64) *epoch {
	index, found := slices.BinarySearchFunc(t.epochs, id, func(e *epoch, id uint64) int { return cmp.Compare(e.id, id) })
	if !found {
		t.epochs = slices.Insert(t.epochs, index, &epoch{id: id, subscribedAt: -never})
	}
	return t.epochs[index]
}

// findMessage returns the first position in (after, through] that has an observed message and is not pruned.
func (t *topic) findMessage(after, through wire.Position) (wire.Position, bool) {
	for _, epoch := range t.epochs {
		for index := range epoch.slots {
			position := wire.Position{Epoch: epoch.id, Sequence: epoch.firstSequence + uint64(index)}
			if epoch.slots[index].message != (MessageID{}) && after.Before(position) && !through.Before(position) {
				return position, true
			}
		}
	}
	return wire.Position{}, false
}

// getSlot returns nil if position is impossible or already pruned. The slot is valid until the next call.
func (c *Checker) getSlot(topic *topic, position wire.Position) *slot {
	if position.Epoch == 0 || position.Sequence > topic.publishedCount {
		c.addViolation(CheckSequence, "topic %q: position %s reported after %d publishes", topic.name, position, topic.publishedCount)
		return nil
	}
	if !topic.pruned.Before(position) {
		return nil
	}
	epoch := topic.getEpoch(position.Epoch)
	for epoch.firstSequence+uint64(len(epoch.slots)) <= position.Sequence {
		epoch.slots = append(epoch.slots, slot{createdAt: c.now, observedAt: never, confirmedAt: never, expiredAt: never})
	}
	return &epoch.slots[position.Sequence-epoch.firstSequence]
}

func (c *Checker) pruneTopic(topic *topic, before time.Duration) {
	for len(topic.epochs) > 0 {
		epoch := topic.epochs[0]
		for ; len(epoch.slots) > 0 && epoch.slots[0].createdAt < before; epoch.slots = epoch.slots[1:] {
			topic.pruned = wire.Position{Epoch: epoch.id, Sequence: epoch.firstSequence}
			epoch.firstSequence++
			c.checkSlot(topic, topic.pruned, &epoch.slots[0])
		}
		if len(epoch.slots) > 0 || len(topic.epochs) == 1 {
			return
		}
		if next := topic.epochs[1].slots; len(next) > 0 && next[0].createdAt >= before {
			return
		}
		topic.epochs = topic.epochs[1:]
	}
}

// checkSlot is called for a topic's positions in increasing order.
func (c *Checker) checkSlot(topic *topic, position wire.Position, slot *slot) {
	if message := slot.message; message != (MessageID{}) {
		if last := topic.lastCounters[message.Publisher]; message.Counter < last {
			c.addViolation(CheckPublisherOrder, "topic %q: message %v is at %s, after the same publisher's counter %d", topic.name, message, position, last)
		}
		topic.lastCounters[message.Publisher] = message.Counter
		if slot.startedAt >= topic.latestStartedAt {
			topic.latestStartedAt, topic.latestMessage, topic.latestPosition = slot.startedAt, message, position
		}
	}
	if topic.latestMessage == (MessageID{}) {
		return
	}
	checkBound := func(check Check, what string, at, minAge time.Duration) {
		if at != never && at < topic.latestStartedAt+minAge {
			c.addViolation(check, "topic %q: position %s was %s at %s, but message %v at %s was published at %s",
				topic.name, position, what, at, topic.latestMessage, topic.latestPosition, topic.latestStartedAt)
		}
	}
	checkBound(CheckRealTimeOrder, "acknowledged or delivered", slot.observedAt, 0)
	checkBound(CheckSubscribeCursor, "the cursor of a new subscription", slot.confirmedAt, 0)
	checkBound(CheckEarlyExpiry, "reported as expired", slot.expiredAt, c.limits.Retention)
}
