package link

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// A cap that is shared fairly delays only a host's heaviest links, and one that ends sessions erases their
// measurements. So no single node need see enough to quarantine the host. Each heartbeat therefore names the host
// that its sender finds slowest, and all nodes quarantine a host on which two machines agree, if a broker has
// confirmed it. One slow link is one machine's opinion, and gateways alone can replace no leader.
//
// A node names only what it has measured itself, so an agreement cannot sustain itself.

// opinionDuration is how long a node names a host after a slow round trip. Each session sends a heartbeat in this time.
var opinionDuration = withManyGateways.heartbeatPeriod

// agreement sums the opinions that one host is slow, at one tick.
type agreement struct {
	// machineCount stops at 2. firstMachine is the one that it counted first.
	machineCount        int
	firstMachine        string
	isConfirmedByBroker bool
}

func (a *agreement) addOpinion(observer *wire.NodeInfo, isConfirmed bool) {
	if a.machineCount == 0 {
		a.machineCount, a.firstMachine = 1, observer.Machine
	} else if observer.Machine != a.firstMachine {
		a.machineCount = 2
	}
	a.isConfirmedByBroker = a.isConfirmedByBroker || isConfirmed && observer.Roles.Has(wire.RoleBroker)
}

func (a *agreement) isReached() bool { return a.machineCount == 2 && a.isConfirmedByBroker }

// hashMachine returns the value of wire.HealthReport.SlowMachineHash that names machine.
func hashMachine(machine string) uint32 { return max(uint32(xxhash.Sum64String(machine)), 1) }

// collectOpinion adds the peer's opinion to the agreement of the host that it names.
func (m *Manager) collectOpinion(peer *Peer) {
	// A slow host finds the others slow, and its reports are out of date.
	if report := &peer.liveness.report; report.SlowMachineHash != 0 && !peer.IsSuspected() && !peer.IsIdle() {
		if h := m.hostTable.byHash[report.SlowMachineHash]; h != nil {
			h.agreement.addOpinion(&peer.Info, report.IsSlowMachineConfirmed)
		}
	}
}

// addOwnOpinions completes each host's agreement, and selects the host that this node names.
func (m *Manager) addOwnOpinions() {
	now, table := m.clock.Now, &m.hostTable
	table.namedHost = nil
	var longest time.Duration
	for _, h := range table.hosts {
		if now >= h.slowUntil || m.IsOutlier() {
			continue
		}
		h.agreement.addOpinion(&m.config.Self, now < h.confirmedUntil)
		if h.roundTrip >= longest {
			table.namedHost, longest = h, h.roundTrip
		}
	}
}
