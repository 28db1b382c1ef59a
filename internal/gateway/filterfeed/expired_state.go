package filterfeed

import (
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// A latest-only scan's result starts with the expired state of its range (broker/topic/expired_state.go), as messages
// with empty spans at the scanned cursor. The sink takes them all before the cursor moves, so a resume repeats any that
// its client lacks.

// deliveredState has the expired state that the sink has taken for one shard, until the cursor reaches end. A sink with
// room for only a part would otherwise get the same part from each scan.
type deliveredState struct {
	positions map[wire.Position]bool
	end       wire.ShardCursor
}

// deliverExpiredState removes those messages from result, and reports whether the sink has taken them all.
func (s *Subscription) deliverExpiredState(index int, result *wire.ScanResult) (isComplete bool) {
	for l := s.latest; l != nil && len(result.Messages) > 0; {
		var message wire.FilterMessage
		remaining, _ := decodeNextMessage(result.Messages, &message) // handleScanResult has validated them.
		if !message.IsRetained() {
			break
		}
		if !s.canDeliver() || !s.ensureMinEnd(index) {
			return false
		}
		delivered := l.deliveredStates[index]
		if delivered == nil {
			delivered = &deliveredState{positions: make(map[wire.Position]bool)}
			l.deliveredStates[index] = delivered
		}
		delivered.end = result.Range.GetEnd()
		if !delivered.positions[message.Position] && !s.hasListed(index, message.Position) {
			message.IsExpiredState = true
			if isAccepted := s.sink.HandleFilterMessage(message); s.isClosed {
				return false
			} else if !isAccepted {
				s.block()
				return false
			}
			delivered.positions[message.Position] = true
			s.feed.tier.statistics.DeliveryCount++
		}
		result.Messages = remaining
	}
	return true
}

// releaseDeliveredState follows the delivery of a shard's scanned range.
func (s *Subscription) releaseDeliveredState(index int) {
	if s.latest == nil {
		return
	}
	delivered := s.latest.deliveredStates[index]
	if delivered != nil && delivered.end.Compare(s.cursors[index].get()) <= 0 {
		delete(s.latest.deliveredStates, index)
	}
}

// StateRead repeats a wire.LatestStateCommand until it is answered.
type StateRead struct {
	feeds   *Feeds
	command wire.LatestStateCommand
	// handleState is nil after Cancel.
	handleState func(state *wire.RetainedList)
}

// ReadLatestState calls handleState once, after it has returned. It retains command. The result is nil, and there is no
// call, until the cluster is finalized at wire.Version7.
func (feeds *Feeds) ReadLatestState(command wire.LatestStateCommand, handleState func(*wire.RetainedList)) *StateRead {
	if feeds.routes.GetFinalizedVersion() < wire.Version7 {
		return nil
	}
	read := &StateRead{feeds: feeds, command: command, handleState: handleState}
	feeds.schedule(0, read.propose)
	return read
}

// Cancel accepts a nil receiver.
func (r *StateRead) Cancel() {
	if r != nil {
		r.handleState = nil
	}
}

func (r *StateRead) propose() {
	if r.handleState != nil {
		r.feeds.proposeRecord(r, r.feeds.routes.FindShard(r.command.Topic), r.command)
	}
}

// HandleResult implements ingress.Sink.
func (r *StateRead) HandleResult(_ ingress.Tag, status wire.Status, _ wire.Position, value []byte) {
	var state wire.RetainedList
	switch {
	case r.handleState == nil:
	case status != wire.StatusAcknowledged || state.Decode(value) != nil:
		r.feeds.schedule(startupRetryDelay, r.propose)
	default:
		r.handleState(&state)
	}
}

// ResumeProposals implements ingress.Sink.
func (r *StateRead) ResumeProposals() {}
