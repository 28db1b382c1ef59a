package history

import "fmt"

// groupCalls is the state of the checks of a consumer group.
type groupCalls struct {
	// running has the latest call of each topic, until it ends.
	running map[string]Event
	// overlaps describes, by worker, the first of its calls that another worker's call overlapped.
	overlaps map[uint64]string
}

// updateGroup permits an overlap only for a worker that failed or lost its gateway, and so never records WorkerLeft.
func (c *Checker) updateGroup(event *Event) {
	g := &c.groupCalls
	earlier, isRunning := g.running[event.Topic]
	switch event.Kind {
	case CallStarted:
		g.running[event.Topic] = *event
		if !isRunning {
			return
		}
		detail := fmt.Sprintf("topic %q: worker %d started a call at %s, during that of worker %d from %s",
			event.Topic, event.Worker, event.Time, earlier.Worker, earlier.Time)
		if earlier.FencingToken == event.FencingToken {
			c.addViolation(CheckOverlap, "%s, with the same fencing token", detail)
		} else if g.overlaps[earlier.Worker] == "" {
			g.overlaps[earlier.Worker] = detail
		}
	case CallEnded:
		if earlier.Worker == event.Worker {
			delete(g.running, event.Topic)
		}
	case WorkerLeft:
		if detail := g.overlaps[event.Worker]; detail != "" && !c.lossPermitted {
			c.addViolation(CheckOverlap, "%s", detail)
		}
	default:
		c.addViolation(CheckDeadLetter, "topic %q has a dead letter, but handlers failed only all at once", event.Topic)
	}
}
