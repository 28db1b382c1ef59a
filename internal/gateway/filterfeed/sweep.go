package filterfeed

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxBatchBytes bounds the live frames that wait for the next sweep, and so the work of one step. On
// overflow, further frames are dropped and the subscriptions scan for them.
const maxBatchBytes = 256 << 10

// batch is a run of a feed's live frames.
type batch struct {
	frames []byte
	// isTruncated means that frames after these were dropped.
	isTruncated bool
}

// sweeper delivers the live frames of a feed with more than stream.MaxInlineFanOut subscriptions. A sweep
// passes one batch to each subscription, while the next batch accumulates.
type sweeper struct {
	job           stream.Job
	current, next batch
	// unvisited have yet to receive current. A later subscription gets those frames by a scan, if it needs them.
	unvisited []*Subscription
}

func (w *sweeper) hasWork() bool { return len(w.unvisited)+len(w.next.frames) > 0 }

// needsSweep reports whether a live frame must go through the sweeper, also in order not to overtake another.
func (f *feed) needsSweep() bool {
	return len(f.subscriptions) > stream.MaxInlineFanOut || f.sweeper.hasWork()
}

func (f *feed) scheduleSweep(frame link.Frame) {
	if next := &f.sweeper.next; len(next.frames) < maxBatchBytes {
		next.frames = frame.Append(next.frames)
	} else {
		next.isTruncated = true
	}
	f.tier.network.Schedule(&f.sweeper.job)
}

// runSweepStep passes the current batch to one subscription.
func (f *feed) runSweepStep() (hasMoreWork bool) {
	w := &f.sweeper
	if len(w.unvisited) == 0 {
		w.current, w.next = w.next, batch{frames: w.current.frames[:0]}
		w.unvisited = append(w.unvisited, f.subscriptions...)
	}
	if lastIndex := len(w.unvisited) - 1; lastIndex >= 0 {
		w.unvisited[lastIndex].receiveBatch(&w.current)
		w.unvisited[lastIndex] = nil
		w.unvisited = w.unvisited[:lastIndex]
	}
	if len(w.unvisited) == 0 && cap(w.current.frames) > 2*maxBatchBytes {
		w.current.frames = nil
	}
	return w.hasWork()
}

// receiveBatch takes constant time if the sink is full. The frames were validated on arrival.
func (s *Subscription) receiveBatch(b *batch) {
	frames := b.frames
	for len(frames) > 0 && s.canDeliver() {
		frameType, body, frameBytes, _ := wire.SplitFrame(frames, wire.MaxPeerBodyBytes)
		frames = frames[frameBytes:]
		if frameType == wire.TypeFilterMessage {
			message := &s.feed.tier.message
			_ = message.Decode(body)
			s.receiveMessage(message)
		} else {
			var progress wire.FilterProgress
			_ = progress.Decode(body)
			s.receiveWatermarks(progress.Spans)
		}
	}
	if len(frames) > 0 || b.isTruncated {
		s.checkAllShards()
	}
}
