package audit

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/base/failover"
)

const (
	// willClockTolerance is how much sooner than its delay a will may seem to come, since the servers time it.
	willClockTolerance = 100 * time.Millisecond
	// maxWillPostponement is how long after its time a will may come if a server has failed: its lease must end, and
	// the servers then give the failed gateway's phones more time to return.
	maxWillPostponement = 45 * time.Second
)

// WillResult counts the wills of real phones, and their violations.
type WillResult struct {
	ReceivedCount int64 `json:"received_count"`
	// RequiredCount counts the absences that were long enough to require a will, and MissingCount those without one.
	RequiredCount  int64 `json:"required_count"`
	MissingCount   int64 `json:"missing_count"`
	FalseCount     int64 `json:"false_count"`
	DuplicateCount int64 `json:"duplicate_count"`
	// InvoluntaryCount counts the wills of phones that dialed within the delay from noticing the disconnect. They
	// noticed it late, or waited for their CONNACK.
	InvoluntaryCount int64 `json:"involuntary_count"`
}

// Merge adds other to r.
func (r *WillResult) Merge(other WillResult) {
	r.ReceivedCount += other.ReceivedCount
	r.RequiredCount += other.RequiredCount
	r.MissingCount += other.MissingCount
	r.FalseCount += other.FalseCount
	r.DuplicateCount += other.DuplicateCount
	r.InvoluntaryCount += other.InvoluntaryCount
}

// absence lasts from the end of a connection to the next CONNACK. Its times are Never until they have come.
type absence struct {
	// firstAttempt is the number of the connection that has ended. The wills of the failed attempts that follow it
	// belong to the absence too.
	firstAttempt int
	// start is the earliest time at which a server can have lost the connection, and noticed is when the phone did.
	start, noticed  time.Duration
	dialed, resumed time.Duration
	isFault         bool
}

type receivedWill struct {
	attempt int
	time    time.Duration
}

// WillLog holds the connections of one phone and the wills that were published for them. Each CONNECT has an attempt
// number, from 1, which its will repeats. One process records both sides, so all times are from one clock.
type WillLog struct {
	attemptCount int
	// connectedAttempt is the number of the open connection, or 0.
	connectedAttempt int
	absences         []absence
	wills            []receivedWill
}

// AppendAttempt records a dial, and returns its number.
func (l *WillLog) AppendAttempt(now time.Duration) (attempt int) {
	l.attemptCount++
	if l.absences == nil {
		// The will of a first CONNECT whose CONNACK was lost is no violation.
		l.absences = []absence{{firstAttempt: 1, start: now, noticed: now, dialed: now, resumed: workload.Never}}
	}
	current := &l.absences[len(l.absences)-1]
	current.dialed = min(current.dialed, now)
	return l.attemptCount
}

// AppendConnect records the CONNACK of the latest attempt.
func (l *WillLog) AppendConnect(now time.Duration) {
	l.connectedAttempt, l.absences[len(l.absences)-1].resumed = l.attemptCount, now
}

// AppendDisconnect records the end of the open connection. uncertainty is how much earlier a server may have lost
// it. It is 0 if the workload has closed it.
func (l *WillLog) AppendDisconnect(now, uncertainty time.Duration) {
	l.absences = append(l.absences, absence{
		firstAttempt: l.connectedAttempt, start: now - uncertainty, noticed: now,
		dialed: workload.Never, resumed: workload.Never, isFault: uncertainty > 0,
	})
	l.connectedAttempt = 0
}

// AppendWill records the receipt of a will.
func (l *WillLog) AppendWill(now time.Duration, attempt int) {
	l.wills = append(l.wills, receivedWill{attempt, now})
}

// Check audits the log as it is at now. origin is the plan's t = 0 on the clock of the log. longestLatency is that of
// the run's messages: servers that stall postpone a will as much, which makes the run slow and not incorrect.
func (l *WillLog) Check(plan *workload.Plan, origin, now, longestLatency time.Duration) WillResult {
	delay := time.Duration(plan.RealPhones.WillDelaySeconds) * time.Second
	result, hasWill := WillResult{ReceivedCount: int64(len(l.wills))}, make([]bool, len(l.absences))
	for i, will := range l.wills {
		index := l.findAbsence(will.attempt)
		switch {
		case slices.ContainsFunc(l.wills[:i], func(earlier receivedWill) bool { return earlier.attempt == will.attempt }):
			result.DuplicateCount++
		case index < 0 || !l.absences[index].permitsWill(will.time, delay, plan.ResponseTimeout):
			result.FalseCount++
		default:
			hasWill[index] = true
			if a := &l.absences[index]; a.dialed < a.noticed+delay-willClockTolerance {
				result.InvoluntaryCount++
			}
		}
	}
	for index, a := range l.absences {
		deadline, postponement := a.noticed+delay+failover.MaxPause, longestLatency
		if a.isFault || plan.HasServerFault(a.start-origin-maxWillPostponement, deadline-origin) {
			postponement = max(postponement, maxWillPostponement)
		}
		// Any later CONNECT can cancel the will, even one that gets no CONNACK.
		if min(a.dialed, now) > deadline+postponement {
			result.RequiredCount++
			if !hasWill[index] {
				result.MissingCount++
			}
		}
	}
	return result
}

// findAbsence returns the index of the absence in which the will of an attempt may be published, or -1.
func (l *WillLog) findAbsence(attempt int) int {
	if attempt == l.connectedAttempt || attempt > l.attemptCount {
		return -1
	}
	index := len(l.absences) - 1
	for index >= 0 && l.absences[index].firstAttempt > attempt {
		index--
	}
	return index
}

// permitsWill reports whether the delay had passed before both the receipt and the phone's return, and whether the
// will can have been published before that return. deliveryTimeout bounds the time from its publish to its receipt.
func (a *absence) permitsWill(receipt, delay, deliveryTimeout time.Duration) bool {
	return min(receipt, a.resumed) >= a.start+delay-willClockTolerance && receipt-deliveryTimeout <= a.resumed
}
