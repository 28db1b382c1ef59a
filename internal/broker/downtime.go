package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// servicePhase says whether clients can be served around a shutdown. While they cannot, no message, session or will may
// age, so the log time and the archives stand still.
type servicePhase int

const (
	phaseServing servicePhase = iota
	// phaseAwaitingGateway lasts from a start with a shutdown's files until any broker has a session with a gateway.
	phaseAwaitingGateway
	// phaseDraining lasts from the drain of a shutdown until the exit.
	phaseDraining
)

type downtime struct {
	phase servicePhase
	// isShutdownReported is set while the peers of a starting broker are in a shutdown that has not reached it.
	isShutdownReported bool
	// frozenAt is the local time at which isTimeFrozen last became true.
	frozenAt time.Duration
}

func (b *Broker) setDowntime(phase servicePhase, isShutdownReported bool) {
	wasFrozen := b.isTimeFrozen()
	b.downtime.phase, b.downtime.isShutdownReported = phase, isShutdownReported
	if !wasFrozen {
		b.downtime.frozenAt = b.clock.Now
	} else if !b.isTimeFrozen() {
		for _, archived := range slices.Concat(b.archives...) {
			archived.expiresAt += b.clock.Now - b.downtime.frozenAt
		}
	}
	b.groups.SetTimeFrozen(b.isTimeFrozen())
}

func (b *Broker) setServicePhase(phase servicePhase) {
	b.setDowntime(phase, b.downtime.isShutdownReported)
}

// SetShutdownReported freezes the time of a broker that has started during a shutdown, or resumes it.
func (b *Broker) SetShutdownReported(isReported bool) { b.setDowntime(b.downtime.phase, isReported) }

func (b *Broker) isDraining() bool { return b.downtime.phase == phaseDraining }

func (b *Broker) isTimeFrozen() bool {
	return b.downtime.phase != phaseServing || b.downtime.isShutdownReported
}

// FreezeTime precedes the drain of a shutdown.
func (b *Broker) FreezeTime() { b.setServicePhase(phaseDraining) }

// awaitGateway follows the load of the states.
func (b *Broker) awaitGateway() {
	isStopped := func(pending *archive) bool { return pending.state.IsStopped() }
	if slices.ContainsFunc(slices.Concat(b.loading.pending...), isStopped) {
		b.setServicePhase(phaseAwaitingGateway)
	}
}

// announceGateway reaches a broker without a link to any gateway, which serves clients through its followers.
func (b *Broker) announceGateway(brokers ...link.Session) {
	for _, peer := range brokers {
		if len(b.gateways) > 0 && !b.isDraining() && peer.GetVersion() >= wire.Version7 {
			peer.Send(&wire.GatewayRunning{})
		}
	}
}

func (b *Broker) handleGatewayRunning(_ link.Session, body []byte) error {
	b.endGatewayWait()
	return new(wire.GatewayRunning).Decode(body)
}

func (b *Broker) endGatewayWait() {
	if b.downtime.phase == phaseAwaitingGateway {
		b.setServicePhase(phaseServing)
	}
}
