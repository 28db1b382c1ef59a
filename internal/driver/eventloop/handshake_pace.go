package eventloop

import "time"

const (
	// Steps get 1/stepShareDivisor of the time of a loop that has other work.
	stepShareDivisor = 4
	// maxStepTurn limits the steps that one processor has been granted and has not ended.
	maxStepTurn = 2 * time.Millisecond
	// initialStepEstimate is about a key exchange. Each step moves its estimate by 1/stepEstimateDivisor of the error.
	initialStepEstimate = 300 * time.Microsecond
	stepEstimateDivisor = 16
	// closeCharge is the time for closing the socket of an abandoned handshake.
	closeCharge = 50 * time.Microsecond
	// maxStepSample limits the effect of a step that a pause of the process or a slow file has prolonged.
	maxStepSample = 4 * time.Millisecond
)

// handshakePacer keeps a reconnect storm from delaying the connected clients (journal/handshakes.md).
//
// It measures time, and not steps per iteration: on a slow or shared core, an iteration or a thread's wake-up takes
// as long as several steps. A step is charged its estimated duration when it is granted, so that one iteration can
// grant several.
type handshakePacer struct {
	// credit is the time that steps may take beside other work, as of updatedAt. It is negative after a long step.
	credit, updatedAt time.Duration
	// runningTime is the sum of the charges of the steps that have not ended.
	runningTime time.Duration
	// An opening step precedes the server's first write, and so has the key exchange. The ending steps follow it.
	openingEstimate, endingEstimate time.Duration
}

// addCredit begins an iteration's grants. A loop that has no other work grants at least one step.
func (p *handshakePacer) addCredit(now time.Duration, hasOtherWork bool) {
	p.credit, p.updatedAt = min(p.credit+(now-p.updatedAt)/stepShareDivisor, maxStepTurn), now
	if !hasOtherWork {
		p.credit = max(p.credit, 1)
	}
}

// isAtLimit reports whether the next step must wait for the end of another. One processor is left to the loop.
func (p *handshakePacer) isAtLimit(processorCount int) bool {
	return p.runningTime >= maxStepTurn*time.Duration(max(processorCount-1, 1))
}

// getCreditTime returns the time from which the credit permits a step.
func (p *handshakePacer) getCreditTime() time.Duration {
	return p.updatedAt + max(1-p.credit, 0)*stepShareDivisor
}

func (p *handshakePacer) getEstimate(isAnswered bool) *time.Duration {
	estimate := &p.openingEstimate
	if isAnswered {
		estimate = &p.endingEstimate
	}
	if *estimate == 0 {
		*estimate = initialStepEstimate
	}
	return estimate
}

// chargeStep returns the charge, which recordStep needs.
func (p *handshakePacer) chargeStep(isAnswered bool) time.Duration {
	charge := *p.getEstimate(isAnswered)
	p.credit -= charge
	p.runningTime += charge
	return charge
}

// recordStep follows a step that took duration. isAnswered is the argument of its chargeStep.
func (p *handshakePacer) recordStep(isAnswered bool, charge, duration time.Duration) {
	p.runningTime -= charge
	estimate := p.getEstimate(isAnswered)
	*estimate += (min(duration, maxStepSample) - *estimate) / stepEstimateDivisor
}
