// Package simnet is a deterministic driver for stream.Machine values: virtual time, processes, and
// TCP-like byte streams between them, with crashes, pauses, partitions and delays.
//
// Everything runs on the caller's goroutine, and a run depends only on the random source and on the
// caller's calls. The driver is as hostile as the contract of package stream allows: it splits
// writes at any byte, delays them, and overwrites a buffer as soon as its owner has released it.
package simnet

import (
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

// startUnixMicro is the wall clock at time 0.
const startUnixMicro = 1_800_000_000_000_000

// Conditions describe the network. The caller may change them at any time.
type Conditions struct {
	// Latency is the minimum one-way delay, to which up to Jitter is added.
	Latency, Jitter time.Duration
	// With StallProbability, a segment is delayed by up to MaxStall, as after a retransmission.
	StallProbability float64
	MaxStall         time.Duration
	// SplitProbability is the chance that a segment ends at a random byte.
	SplitProbability float64
	// WindowBytes bounds the bytes of one direction that were written but not read.
	WindowBytes int
	// BytesPerSecond limits what one process sends; 0 is no limit.
	BytesPerSecond int
}

// World is the clock and the network.
type World struct {
	Conditions Conditions

	random     *rand.Rand
	now        time.Duration
	events     eventHeap
	eventCount uint64
	// processes holds the latest process of each address.
	processes map[string]*Process
	blocked   map[direction]int
	// stalled holds the receivers whose next segment met a partition.
	stalled []*conn
	trace   *xxhash.Digest
}

type direction struct{ from, to string }

// NewWorld returns a World at time 0 with a fast and reliable network.
func NewWorld(random *rand.Rand) *World {
	return &World{
		Conditions: Conditions{Latency: 100 * time.Microsecond, Jitter: 100 * time.Microsecond, WindowBytes: 256 << 10},
		random:     random,
		processes:  map[string]*Process{},
		blocked:    map[direction]int{},
		trace:      xxhash.New(),
	}
}

// Now returns the virtual time.
func (w *World) Now() time.Duration { return w.now }

// GetUnixMicro returns the true wall clock.
func (w *World) GetUnixMicro() int64 { return startUnixMicro + w.now.Microseconds() }

// Schedule calls action after delay. Actions that are due at the same time run in the order of the calls.
func (w *World) Schedule(delay time.Duration, action func()) {
	w.eventCount++
	w.events = append(w.events, event{time: w.now + max(delay, 0), order: w.eventCount, action: action})
	heap.Fix(&w.events, len(w.events)-1)
}

// RunUntil runs events until isDone, which is called after each one, or for timeout. It reports
// whether isDone ended the run.
func (w *World) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := w.now + timeout
	for !isDone() {
		if len(w.events) == 0 || w.events[0].time > deadline {
			w.now = deadline
			return false
		}
		next := w.events[0]
		heap.Pop(&w.events)
		w.now = next.time
		next.action()
	}
	return true
}

// Block stalls the traffic from one address to another until a matching call of Unblock.
func (w *World) Block(from, to string) { w.blocked[direction{from, to}]++ }

// Unblock undoes one call of Block. Stalled bytes arrive after a retransmission delay.
func (w *World) Unblock(from, to string) {
	key := direction{from, to}
	if w.blocked[key]--; w.blocked[key] > 0 {
		return
	}
	delete(w.blocked, key)
	stillStalled := w.stalled[:0]
	for _, receiver := range w.stalled {
		if w.IsBlocked(receiver.peer.process.Address, receiver.process.Address) {
			stillStalled = append(stillStalled, receiver)
		} else {
			w.Schedule(w.DrawDuration(50*time.Millisecond), receiver.receiveSegment)
		}
	}
	w.stalled = stillStalled
}

// IsBlocked reports whether the traffic from one address to another is stalled.
func (w *World) IsBlocked(from, to string) bool {
	return len(w.blocked) > 0 && w.blocked[direction{from, to}] > 0
}

// GetTraceHash returns a hash of every byte sent so far and of its time.
func (w *World) GetTraceHash() uint64 { return w.trace.Sum64() }

func (w *World) addToTrace(data []byte) {
	var timestamp [8]byte
	binary.LittleEndian.PutUint64(timestamp[:], uint64(w.now))
	_, _ = w.trace.Write(timestamp[:]) // A Digest never fails.
	_, _ = w.trace.Write(data)
}

// DrawDuration returns a uniformly distributed duration from 0 to limit.
func (w *World) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *World) drawDelay() time.Duration {
	delay := w.Conditions.Latency + w.DrawDuration(w.Conditions.Jitter)
	if w.random.Float64() < w.Conditions.StallProbability {
		delay += w.DrawDuration(w.Conditions.MaxStall)
	}
	return delay
}

type event struct {
	time   time.Duration
	order  uint64
	action func()
}

// eventHeap passes no element through an interface value, which would allocate for each event.
type eventHeap []event

func (h *eventHeap) Len() int      { return len(*h) }
func (h *eventHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(e any)    { *h = append(*h, e.(event)) }

func (h *eventHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.time < b.time || a.time == b.time && a.order < b.order
}

func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
