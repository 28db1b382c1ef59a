package history

import (
	"maps"
	"slices"
)

// startWill records a publish that gets no outcome. No pause is measured on its topic, since a will waits for its connection's end.
func (c *Checker) startWill(event *Event) {
	if event.Message.Counter != 1 || c.publishers[event.Message.Publisher] != nil {
		c.addViolation(CheckRecord, "will %v is not its publisher's only message", event.Message)
		return
	}
	topic := c.getTopic(event.Topic)
	topic.publishedCount++
	topic.isSlow = true
	c.publishers[event.Message.Publisher] = &publisher{publishes: []publish{{topic: topic, startedAt: c.now, endedAt: c.now}}}
}

func (c *Checker) expectWill(event *Event) {
	will := c.findPublish(event.Message)
	if will == nil {
		c.addViolation(CheckRecord, "will %v is due, but was not sent", event.Message)
		return
	}
	c.report.WillCount++
	if will.position.IsZero() {
		c.dueWills[event.Message.Publisher] = Event{Time: c.now, Topic: will.topic.name, Message: event.Message}
	}
}

func (c *Checker) visitDueWills(visit violationFunc) {
	for _, id := range slices.Sorted(maps.Keys(c.dueWills)) {
		if due := c.dueWills[id]; !c.isLossPermitted(c.getTopic(due.Topic)) {
			visit(CheckWill, "topic %q: the connection with will %v ended at %s", due.Topic, due.Message, due.Time)
		}
	}
}
