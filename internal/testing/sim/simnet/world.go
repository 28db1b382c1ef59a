// Package simnet is a deterministic driver for stream.Machine values: virtual time, processes, and
// TCP-like byte streams between them, with crashes, pauses, partitions and delays.
//
// Everything runs on the caller's goroutine, and a run depends only on the random source and on the
// caller's calls. The driver is as hostile as the contract of package stream allows: it splits
// writes at any byte, delays them, and overwrites a buffer as soon as its owner has released it.
// Writes and jobs go through the production scheduler, and take simulated time.
package simnet

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/timer"
)

const (
	// startUnixMicro is the wall clock at time 0.
	startUnixMicro = 1_800_000_000_000_000
	// minRetransmissionTimeout is what Linux adds to the round trip at least.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// Conditions describe the network. The caller may change them at any time.
type Conditions struct {
	// Latency is the minimum one-way delay, to which up to Jitter is added.
	Latency, Jitter time.Duration
	// With StallProbability, a segment is delayed by up to MaxStall, as after a retransmission.
	StallProbability float64
	MaxStall         time.Duration
	// LossProbability is the chance that a segment or its retransmission is lost. Each loss costs a retransmission
	// timeout, as for the last segment of a burst.
	LossProbability float64
	// SplitProbability is the chance that a segment ends at a random byte.
	SplitProbability float64
	// DialTimeout is the time after which a dial across a partition fails.
	DialTimeout time.Duration
	// WindowBytes bounds the bytes of one direction that were written but not read.
	WindowBytes int
	// BytesPerSecond limits what one process sends; 0 is no limit.
	BytesPerSecond int
	// WriteCost is the time that a process spends on each write.
	WriteCost time.Duration
}

// NewFastConditions describes a fast and reliable network.
func NewFastConditions() Conditions {
	return Conditions{
		Latency: 100 * time.Microsecond, Jitter: 100 * time.Microsecond, DialTimeout: time.Second, WindowBytes: 256 << 10,
		WriteCost: 15 * time.Microsecond,
	}
}

// World is the clock and the network.
type World struct {
	// WallClockErrors has the error with which a process starts, by address.
	WallClockErrors map[string]time.Duration
	Conditions      Conditions

	random *rand.Rand
	now    time.Duration
	events timer.Queue[func()]
	// processes holds the latest process of each address.
	processes map[string]*Process
	// hosts maps an address to its host, if SetHost has named one.
	hosts map[string]string
	// resources has the hosts of SetBudget.
	resources map[string]*hostResources
	traffic   Traffic
	// bytesBetweenHosts were written from one such host to another.
	bytesBetweenHosts int
	blocked           map[direction]int
	// stalled holds the receivers whose next segment met a partition.
	stalled []*conn
	trace   *xxhash.Digest
}

type direction struct{ from, to string }

// NewWorld returns a World at time 0 with NewFastConditions.
func NewWorld(random *rand.Rand) *World {
	return &World{
		Conditions: NewFastConditions(),
		random:     random,
		processes:  map[string]*Process{},
		hosts:      map[string]string{},
		resources:  map[string]*hostResources{},
		blocked:    map[direction]int{},
		trace:      xxhash.New(),
	}
}

// Now returns the virtual time.
func (w *World) Now() time.Duration { return w.now }

// GetUnixMicro returns the true wall clock.
func (w *World) GetUnixMicro() int64 { return startUnixMicro + w.now.Microseconds() }

// Schedule calls action after delay.
func (w *World) Schedule(delay time.Duration, action func()) {
	w.events.Add(w.now+max(delay, 0), action)
}

// RunUntil runs events until isDone, which is called after each one, or for timeout. It reports
// whether isDone ended the run.
func (w *World) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := w.now + timeout
	for !isDone() {
		w.now = min(w.events.GetDeadline(), deadline)
		action, isDue := w.events.TakeExpired(w.now)
		if !isDue {
			return false
		}
		action()
	}
	return true
}

// Block stalls the traffic from one address to another until a matching call of Unblock.
func (w *World) Block(from, to string) { w.blocked[direction{from, to}]++ }

// Unblock undoes one call of Block. Stalled bytes arrive after a retransmission delay.
func (w *World) Unblock(from, to string) {
	key := direction{from, to}
	w.blocked[key]--
	if w.blocked[key] > 0 {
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
	return len(w.blocked) > 0 && w.blocked[direction{from, to}] > 0 && !w.shareHost(from, to)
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
	return delay + w.drawRetransmissionDelay()
}

// drawRetransmissionDelay doubles the timeout with each loss in a row, as TCP does.
func (w *World) drawRetransmissionDelay() (delay time.Duration) {
	c := &w.Conditions
	timeout := minRetransmissionTimeout + 2*c.Latency + c.Jitter
	// Without loss it draws nothing, so that the other seeds keep their runs.
	for ; c.LossProbability > 0 && w.random.Float64() < c.LossProbability; timeout *= 2 {
		delay += timeout
	}
	return delay
}
