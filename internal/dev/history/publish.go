package history

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

type publish struct {
	topic     *topic
	startedAt time.Duration
	endedAt   time.Duration
	position  wire.Position
	isRefused bool
}

type publisher struct {
	// publishes[0] has the counter prunedCount+1.
	publishes       []publish
	prunedCount     uint64
	unresolvedCount int
}

func (p *publisher) prune(before time.Duration) {
	for len(p.publishes) > 0 && p.publishes[0].endedAt < before {
		p.publishes = p.publishes[1:]
		p.prunedCount++
	}
}

// findPublish returns nil if message was never published or has been pruned.
func (c *Checker) findPublish(message MessageID) *publish {
	publisher := c.publishers[message.Publisher]
	if publisher == nil || message.Counter <= publisher.prunedCount || message.Counter-publisher.prunedCount > uint64(len(publisher.publishes)) {
		return nil
	}
	return &publisher.publishes[message.Counter-publisher.prunedCount-1]
}

func (c *Checker) startPublish(event *Event) {
	source := c.publishers[event.Message.Publisher]
	if source == nil {
		source = &publisher{}
		c.publishers[event.Message.Publisher] = source
	}
	if expected := source.prunedCount + uint64(len(source.publishes)) + 1; event.Message.Counter != expected {
		c.addViolation(CheckRecord, "message %v published, expected counter %d", event.Message, expected)
		return
	}
	topic := c.getTopic(event.Topic)
	topic.publishedCount++
	topic.isSlow = topic.isSlow || event.Slow
	source.publishes = append(source.publishes, publish{topic: topic, startedAt: c.now, endedAt: never})
	source.unresolvedCount++
	c.report.PublishedCount++
}

func (c *Checker) endPublish(event *Event) {
	publish := c.findPublish(event.Message)
	if publish == nil || publish.endedAt != never {
		c.addViolation(CheckOutcome, "message %v ended as %s, but it is not in progress", event.Message, event.Kind)
		return
	}
	publish.endedAt = c.now
	c.publishers[event.Message.Publisher].unresolvedCount--
	topic := publish.topic
	if event.Kind == Acknowledged {
		c.report.AcknowledgedCount++
		topic.failingSince, topic.acknowledgedAt = never, c.now
		c.observeMessage(topic, event.Position, event.Message)
		return
	}
	topic.failingSince = min(topic.failingSince, max(publish.startedAt, topic.acknowledgedAt))
	if !topic.isSlow {
		c.addPause(topic, topic.failingSince, "every publish failed")
	}
	if event.Kind == Unknown {
		c.report.UnknownCount++
		return
	}
	c.report.RefusedCount++
	publish.isRefused = true
	if !publish.position.IsZero() {
		c.addViolation(CheckRefusedDelivered, "topic %q: message %v was delivered at %s and then refused (%s)", topic.name, event.Message, publish.position, event.Detail)
	}
}

// observeMessage records that a client saw message at position. It returns the start of the publish,
// or never if that is not known.
func (c *Checker) observeMessage(topic *topic, position wire.Position, message MessageID) time.Duration {
	slot := c.getSlot(topic, position)
	publish := c.findPublish(message)
	switch {
	case slot == nil && publish != nil && publish.position != position && !topic.pruned.Before(position):
		c.addViolation(CheckPositionReuse, "topic %q: message %v is at %s, but the topic reached %s long ago", topic.name, message, position, topic.pruned)
		return never
	case slot == nil:
		c.report.UncheckedCount++
		return never
	case slot.message == message && message != MessageID{}:
		return slot.startedAt
	case publish == nil || publish.topic != topic:
		c.addViolation(CheckIntegrity, "topic %q: the payload at %s is corrupt or was not published on the topic (message %v)", topic.name, position, message)
		return never
	case slot.message != MessageID{} || position.Sequence == 0:
		c.addViolation(CheckPositionReuse, "topic %q: position %s has message %v and message %v", topic.name, position, slot.message, message)
		return never
	case !publish.position.IsZero():
		c.addViolation(CheckDuplicate, "topic %q: message %v is at %s and at %s", topic.name, message, publish.position, position)
	case publish.isRefused:
		c.addViolation(CheckRefusedDelivered, "topic %q: message %v was refused at %s and is at %s", topic.name, message, publish.endedAt, position)
	case publish.startedAt > topic.majorityLostAt && wire.GetGeneration(position) <= topic.lostGeneration:
		c.addViolation(CheckFalseAcknowledgment, "topic %q: message %v, published at %s, is at %s, but that generation lost its majority at %s",
			topic.name, message, publish.startedAt, position, topic.majorityLostAt)
	}
	publish.position = position
	delete(c.dueWills, message.Publisher)
	slot.message, slot.startedAt, slot.observedAt = message, publish.startedAt, c.now
	if topic.head.Before(position) {
		topic.head, topic.headStartedAt = position, publish.startedAt
	}
	return publish.startedAt
}

func (c *Checker) visitUnresolvedPublishes(visit violationFunc) {
	for _, id := range slices.Sorted(maps.Keys(c.publishers)) {
		if count := c.publishers[id].unresolvedCount; count > 0 {
			visit(CheckOutcome, "publisher %d has %d publishes without an outcome", id, count)
		}
	}
}
