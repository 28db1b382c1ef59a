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
	// phaseAwaitingGateway lasts from the start after a shutdown until any broker has a session with a gateway. A broker
	// learns of the shutdown from its files, or from a peer in this phase. Only a broker that knows of no gateway follows
	// a peer, since a broker that starts late has such files too.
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
	// servingBrokers are the open sessions that have delivered a wire.GatewayRunning.
	servingBrokers []link.Session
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

// announceServicePhase sends wire.GatewayRunning for a broker without a link to any gateway, which serves clients
// through its followers, and wire.GatewayAwaited for a broker without the files of the shutdown.
func (b *Broker) announceServicePhase(brokers ...link.Session) {
	for _, peer := range brokers {
		switch {
		case peer.GetVersion() < wire.Version7 || b.isDraining():
		case len(b.gateways) > 0:
			peer.Send(&wire.GatewayRunning{})
		case b.downtime.phase == phaseAwaitingGateway:
			peer.Send(&wire.GatewayAwaited{})
		}
	}
}

func (b *Broker) handleGatewayRunning(peer link.Session, body []byte) error {
	if !slices.Contains(b.downtime.servingBrokers, peer) {
		b.downtime.servingBrokers = append(b.downtime.servingBrokers, peer)
	}
	b.endGatewayWait()
	return new(wire.GatewayRunning).Decode(body)
}

func (b *Broker) handleGatewayAwaited(_ link.Session, body []byte) error {
	if b.downtime.phase == phaseServing && len(b.gateways) == 0 && len(b.downtime.servingBrokers) == 0 {
		b.setServicePhase(phaseAwaitingGateway)
		b.announceServicePhase(b.brokers...)
	}
	return new(wire.GatewayAwaited).Decode(body)
}

func (b *Broker) endGatewayWait() {
	if b.downtime.phase == phaseAwaitingGateway {
		b.setServicePhase(phaseServing)
	}
}
