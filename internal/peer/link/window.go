package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/flow"
)

// In a congested network, TCP can leave a link a small part of what its senders offer, above all a new link. Its queue
// then reaches wire.MaxLinkAge, and the next session starts with even more to send. So senders that can wait
// keep the bytes in flight within what the link has recently delivered (journal/congestion.md).

// windowDuration outlasts admission's own queue, and is too short to make a host slow during a congestion.
const windowDuration = failover.MaxPause * 3 / 4

// Snapshots and missed entries may fill 1/catchUpShareDivisor of the window.
const catchUpShareDivisor = 2

const maxBurstWindowCount = 2

var windowPolicy = flow.Policy{BaseSize: 16 << 10, MaxSize: 1 << 40, QueueDelay: windowDuration}

// sendWindow includes the queues of the kernel and the network: bytes are in flight until the peer echoes a later clock.
type sendWindow struct {
	size       flow.Window
	limitBytes int64
	// Until recoversAt, the peer of a starved session gets no leaderships, whose proposals would fill its links.
	recoversAt time.Duration
	// samples has the values of sent at the ticks since delivered.
	sent, delivered sendTotals
	samples         fifo.Queue[sendTotals]
	spare           spareWindow
}

func (w *sendWindow) countCatchUpBytesInFlight() int64 {
	return w.sent.catchUpBytes - w.delivered.catchUpBytes
}

type sendTotals struct {
	sampledAt              time.Duration
	allBytes, catchUpBytes int64
}

// updateWindow runs once per tick.
func (p *Peer) updateWindow() {
	w, now := &p.window, p.clock.Now
	if p.isStarved() {
		w.recoversAt = now + minQuarantineDuration
	}
	w.sent.sampledAt = now
	w.samples.Push(w.sent)
	inFlightBytes := w.countCatchUpBytesInFlight()
	for w.samples.Len() > 0 && w.samples.Get(0).sampledAt <= p.liveness.echoedAt {
		sample := w.samples.Pop()
		w.size.RecordDelivery(now, sample.allBytes-w.delivered.allBytes)
		w.delivered = sample
	}
	w.limitBytes = w.size.ComputeSize(now)
	p.updateSpareWindow(inFlightBytes - w.countCatchUpBytesInFlight())
}

func (p *Peer) exceedsWindow(byteCount int64) bool {
	return p.liveness.host != nil && p.manager.IsCongested() && byteCount > max(p.window.limitBytes, windowPolicy.BaseSize)
}

// isStarved reports whether the network has lost capacity, and this session queues far longer than most.
// An overload alone does not count, since admission keeps its queues short.
func (p *Peer) isStarved() bool {
	c := &p.manager.congestion
	return c.evidence > 0 && p.estimateRoundTripBeforeSilence() > c.ownMedian+windowDuration/2
}

// IsBacklogged reports whether this session between brokers is starved, and has a full window. The round trip
// shows a burst only when it is too late, so maxBurstWindowCount windows in flight count as starvation too.
// An overdue peer is probably down, and fewer proposals would not help it.
func (p *Peer) IsBacklogged() bool {
	inFlightBytes := p.window.sent.allBytes - p.window.delivered.allBytes
	return p.manager.congestion.evidence > 0 && !p.IsOverdue() && p.exceedsWindow(inFlightBytes) && (p.isStarved() || p.exceedsWindow(inFlightBytes/maxBurstWindowCount))
}

// MayHaveBackloggedPeer is false if IsBacklogged is false for every session, as in an overload of the CPUs.
func (m *Manager) MayHaveBackloggedPeer() bool { return m.IsCongested() && m.congestion.evidence > 0 }

// RecordCatchUp implements Session.
func (p *Peer) RecordCatchUp(byteCount int) { p.window.sent.catchUpBytes += int64(byteCount) }

// HasCatchUpCredit implements Session. The share is fixed, because other frames can keep the window full.
func (p *Peer) HasCatchUpCredit() bool {
	return !p.exceedsWindow(catchUpShareDivisor * p.window.countCatchUpBytesInFlight())
}
