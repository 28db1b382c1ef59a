package broker

import (
	"slices"
	"time"
)

// servicePhase says whether clients can be served around a shutdown. While they cannot, no message, session or will may
// age, so the log time and the archives stand still.
type servicePhase int

const (
	phaseServing servicePhase = iota
	// phaseAwaitingGateway lasts from a start with a shutdown's files until the first session with a gateway.
	phaseAwaitingGateway
	// phaseDraining lasts from the drain of a shutdown until the exit.
	phaseDraining
)

type downtime struct {
	phase servicePhase
	// startedAt is the local time of the last change of phase.
	startedAt time.Duration
}

func (b *Broker) setServicePhase(phase servicePhase) {
	b.downtime = downtime{phase, b.clock.Now}
	b.groups.SetTimeFrozen(phase != phaseServing)
}

func (b *Broker) isDraining() bool { return b.downtime.phase == phaseDraining }

func (b *Broker) isTimeFrozen() bool { return b.downtime.phase != phaseServing }

// FreezeTime precedes the drain of a shutdown.
func (b *Broker) FreezeTime() { b.setServicePhase(phaseDraining) }

// awaitGateway follows the load of the states.
func (b *Broker) awaitGateway() {
	isStopped := func(pending *archive) bool { return pending.state.IsStopped() }
	if slices.ContainsFunc(slices.Concat(b.loading.pending...), isStopped) {
		b.setServicePhase(phaseAwaitingGateway)
	}
}

// endGatewayWait runs for each new session with a gateway.
func (b *Broker) endGatewayWait() {
	if b.downtime.phase != phaseAwaitingGateway {
		return
	}
	for _, archived := range slices.Concat(b.archives...) {
		archived.expiresAt += b.clock.Now - b.downtime.startedAt
	}
	b.setServicePhase(phaseServing)
}
