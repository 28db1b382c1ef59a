package group

import "time"

// A join is answered with a grant for each shard, and a leave reports each. Hundreds of those at once would delay the
// gateway's other clients. If each tick also repeated the unconfirmed reports, the backlog would keep growing.
// So a large heartbeat waits for a turn. A tick repeats no reports that wait or are in flight, and asks for no grants
// that an answer in flight brings, so that slow answers do not raise the cost of the heartbeats.

const (
	// A heartbeat takes a slot of Groups.heartbeatPacer for each heartbeatSlotBytes, which makes a window of 1 MiB.
	heartbeatSlotBytes = 8 << 10
	// heartbeatSlotPeriod leaves a gateway 400 joins per second while its slots wait for a home without a leader.
	heartbeatSlotPeriod = 50 * time.Millisecond
)

type pacingState uint8

const (
	pacingIdle pacingState = iota
	pacingAwaitsTurn
	pacingAwaitsAnswer
)

// countSlots returns 0 if the next heartbeat and its answer are small.
func (a *attachment) countSlots() int {
	shardCount := len(a.changedShards)
	if a.state == attachmentJoining {
		shardCount = a.link.partitionShardCount
	}
	return min(shardCount*shardReportBytes/heartbeatSlotBytes, maxSlotCount)
}

// sendInTurn sends a heartbeat, now or when its turn has come. One that follows a large one waits for its answer.
func (a *attachment) sendInTurn() {
	t := a.member.tier
	switch p := &t.heartbeatPacer; {
	case a.member.state == memberClosed && a.keepsShards:
		// The next join of its worker would overtake its last progress.
		a.sendHeartbeat(true)
	case a.pacing != pacingIdle:
		a.isHeartbeatDue = true
	case a.countSlots() == 0 || p.hasFreeTurn(t.getTime()):
		a.sendHeartbeat(true)
	default:
		a.pacing = pacingAwaitsTurn
		p.addVisit(a.member.request.Principal, &shardVisit{done: func() {
			a.pacing = pacingIdle
			a.sendHeartbeat(true)
		}})
	}
}

// sendTickHeartbeat keeps the member alive, however long its reports wait.
func (a *attachment) sendTickHeartbeat() {
	if a.pacing == pacingIdle && a.reportSequence <= a.answeredSequence {
		a.sendInTurn()
	} else if a.state == attachmentCurrent {
		a.sendHeartbeat(false)
	}
}

// acquireSlots precedes a heartbeat with reports. It returns the function that follows the answer.
func (a *attachment) acquireSlots() (release func()) {
	t, count := a.member.tier, a.countSlots()
	if count == 0 || a.pacing != pacingIdle {
		return func() {}
	}
	held := t.heartbeatPacer.acquireSlots(t.getTime(), count)
	a.pacing = pacingAwaitsAnswer
	return func() {
		t.heartbeatPacer.releaseSlots(held)
		a.pacing = pacingIdle
	}
}
