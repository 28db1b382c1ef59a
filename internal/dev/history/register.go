package history

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// A register is a topic whose retained message clients only read and replace conditionally. Porcupine checks that its
// operations are linearizable: each takes effect at one instant between its start and its end.
//
// The search takes memory in the square of a register's operations, so a long workload moves on to new registers.

// linearizabilityTimeout is far above the milliseconds that a register takes.
const linearizabilityTimeout = time.Minute

// BuildRegisterOutcome returns the event that ends a conditional publish with position or with err.
func BuildRegisterOutcome(topic string, operation MessageID, position wire.Position, err error) Event {
	event := Event{Kind: RegisterWritten, Topic: topic, Message: operation, Position: position}
	if conflict, isConflict := errors.AsType[*clientcore.ConflictError](err); isConflict {
		event.Kind, event.Position = RegisterConflict, conflict.Current
	} else if errors.Is(err, clientcore.ErrUnknown) {
		event.Kind, event.Detail = RegisterUnknown, err.Error()
	} else if err != nil {
		event.Kind, event.Detail = RegisterFailed, err.Error()
	}
	return event
}

// FindNextVersion returns the position that a client expects after the operation with the events start and end.
func FindNextVersion(start, end *Event) wire.Position {
	switch {
	case end.Kind == RegisterWritten && start.Value == (MessageID{}):
		return wire.Position{}
	case end.Kind == RegisterFailed || end.Kind == RegisterUnknown:
		return start.Position
	}
	return end.Position
}

type register struct {
	// operations have ended, and started has the others.
	operations []porcupine.Operation
	started    map[MessageID]porcupine.Operation
	// eventCount is the clock of the operations. Unlike a time, it orders all events.
	eventCount int64
	usedAt     time.Duration
}

// registerState is the state of the sequential model.
type registerState struct {
	// value is zero without a retained message.
	value MessageID
	// position is the highest known one. It is value's unless isUnobserved, which follows a write without an outcome.
	position     wire.Position
	isUnobserved bool
	// hasEnded is set after all other operations, when the remaining writes without an outcome turn out to have no effect.
	hasEnded bool
}

// hasVersion is false for an unobserved value, since a client expects only a position that it has observed.
func (s registerState) hasVersion(version wire.Position) bool {
	if s.value == (MessageID{}) {
		return version.IsZero()
	}
	return !s.isUnobserved && version == s.position
}

// observeVersion takes the position that a client was told is the current one.
func (s registerState) observeVersion(version wire.Position) (isLegal bool, _ registerState) {
	if s.isUnobserved && s.position.Before(version) {
		s.position, s.isUnobserved = version, false
	}
	return s.hasVersion(version), s
}

// stepRegister applies the operation with the events start and end. start is nil for the end of the record.
func stepRegister(state registerState, start, end *Event) (isLegal bool, next registerState) {
	if start == nil || state.hasEnded {
		return true, registerState{hasEnded: true}
	}
	switch end.Kind {
	case RegisterRead:
		isLegal, next = state.observeVersion(end.Position)
		return isLegal && end.Value == state.value, next
	case RegisterConflict:
		if start.Kind == RegisterReadStarted {
			return state.observeVersion(end.Position)
		}
		return !state.hasVersion(start.Position), state
	case RegisterWritten:
		isLegal = state.hasVersion(start.Position) && state.position.Before(end.Position)
		return isLegal, registerState{value: start.Value, position: end.Position}
	default:
		next = registerState{value: start.Value, position: state.position, isUnobserved: start.Value != MessageID{}}
		return state.hasVersion(start.Position), next
	}
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, start, end any) (bool, any) {
		return stepRegister(state.(registerState), start.(*Event), end.(*Event))
	},
}

func (c *Checker) updateRegister(event Event) {
	r := c.registers[event.Topic]
	if r == nil {
		r = &register{started: map[MessageID]porcupine.Operation{}}
		c.registers[event.Topic] = r
	}
	r.eventCount++
	r.usedAt = c.now
	operation, isStarted := r.started[event.Message]
	if isStart := event.Kind == RegisterReadStarted || event.Kind == RegisterWriteStarted; isStart == isStarted {
		c.addViolation(CheckRecord, "topic %q: operation %v has %s out of order", event.Topic, event.Message, event.Kind)
		return
	} else if isStart {
		r.started[event.Message] = porcupine.Operation{Input: &event, Call: r.eventCount}
		return
	}
	delete(r.started, event.Message)
	operation.Output, operation.Return = &event, r.eventCount
	switch event.Kind {
	case RegisterFailed:
		return
	case RegisterUnknown:
		operation.Return = math.MaxInt64
	case RegisterWritten:
		c.report.ConditionalWriteCount++
	case RegisterConflict:
		c.report.ConflictCount++
		// A retry gets the first attempt's conflict with the position of its own time, so that is a separate read.
		read := operation
		read.Input = &Event{Kind: RegisterReadStarted}
		r.operations = append(r.operations, read)
	default:
		c.report.RetainedReadCount++
	}
	r.operations = append(r.operations, operation)
}

// pruneRegisters checks and forgets the registers that were last used before the given time.
func (c *Checker) pruneRegisters(before time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(c.registers)) {
		r := c.registers[name]
		if r.usedAt >= before || (len(r.started) > 0 && before != never) {
			continue
		}
		delete(c.registers, name)
		if c.isLossPermitted(c.getTopic(name)) {
			continue
		}
		switch r.checkLinearizability() {
		case porcupine.Ok:
		case porcupine.Illegal:
			c.addViolation(CheckLinearizability, "topic %q: no order of its %d operations fits their results",
				name, len(r.operations))
		case porcupine.Unknown:
			c.addViolation(CheckLinearizability, "topic %q: no order was found within %s", name, linearizabilityTimeout)
		}
	}
}

func (r *register) checkLinearizability() porcupine.CheckResult {
	for _, operation := range r.started {
		if operation.Input.(*Event).Kind == RegisterWriteStarted {
			operation.Output, operation.Return = &Event{Kind: RegisterUnknown}, math.MaxInt64
			r.operations = append(r.operations, operation)
		}
	}
	var none *Event
	end := porcupine.Operation{Input: none, Output: none, Call: r.eventCount + 1, Return: r.eventCount + 2}
	return porcupine.CheckOperationsTimeout(registerModel, append(r.operations, end), linearizabilityTimeout)
}
