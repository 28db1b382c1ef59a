package clientcore

import (
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// AssignmentChange is the input of a member's assignment handler. A shard that another member has had meanwhile is in
// both lists.
type AssignmentChange struct{ Gained, Lost []int }

// assignmentState compares a member's shards with those that its handler knows of. Each has a wire.ShardTenure, which
// stays the same across joins.
type assignmentState struct {
	tenures, reportedTenures map[wire.ShardID]wire.Position
	// joinTenures has the shards of the current join, until that has been told of all.
	joinTenures map[wire.ShardID]wire.Position
	// isChanged means that tenures may differ from reportedTenures. No batch starts while isRunning.
	isChanged, isRunning bool
}

// ReportAssignments makes TakeBatch return a batch with an Assignment before the first message of a gained shard. It
// precedes the first Poll after JoinGroup.
func (s *Subscription) ReportAssignments() {
	s.group.assignment = &assignmentState{tenures: make(map[wire.ShardID]wire.Position)}
}

// handleGroupAssignment does not need to wait for the lost shards' deliveries, since their recall precedes the frame.
func (c *Core) handleGroupAssignment(s *Subscription, body []byte) error {
	var frame wire.GroupAssignment
	a := s.group.assignment
	if err := frame.Decode(body); err != nil || a == nil {
		return err
	}
	for _, tenures := range []map[wire.ShardID]wire.Position{a.tenures, a.joinTenures} {
		for index := 0; tenures != nil && index < len(frame.Shards); index++ {
			if changed := frame.Shards[index]; changed.Tenure.IsZero() {
				delete(tenures, changed.Shard)
			} else {
				tenures[changed.Shard] = changed.Tenure
			}
		}
	}
	if frame.IsComplete && a.joinTenures != nil {
		a.tenures, a.joinTenures = a.joinTenures, nil
	}
	a.isChanged = true
	c.config.HandleEvent(Event{Kind: EventGroupMessage, Context: s.context})
	return nil
}

// recordToken takes a message of a join without a coordinator, which announces no shard.
func (a *assignmentState) recordToken(message *wire.GroupMessage) {
	if a.tenures[message.Shard] != message.Token {
		a.tenures[message.Shard], a.isChanged = message.Token, true
	}
}

// takeChange returns nil if the handler knows of all changes.
func (a *assignmentState) takeChange() *AssignmentChange {
	if !a.isChanged {
		return nil
	}
	listDifferences := func(tenures, others map[wire.ShardID]wire.Position) (shards []int) {
		for shard, token := range tenures {
			if others[shard] != token {
				shards = append(shards, int(shard))
			}
		}
		slices.Sort(shards)
		return shards
	}
	change := &AssignmentChange{
		Gained: listDifferences(a.tenures, a.reportedTenures), Lost: listDifferences(a.reportedTenures, a.tenures),
	}
	a.reportedTenures, a.isChanged = maps.Clone(a.tenures), false
	if len(change.Gained)+len(change.Lost) == 0 {
		return nil
	}
	return change
}
