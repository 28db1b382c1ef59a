package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// The faults of hosts with several nodes.
const (
	// FaultKillInRingWrite and FaultPauseInRingWrite stop a node when it has published a part of a write.
	FaultKillInRingWrite  FaultKind = "kill-in-ring-write"
	FaultPauseInRingWrite FaultKind = "pause-in-ring-write"
	// FaultKillHost kills every node of a host, as the death of its supervisor does.
	FaultKillHost FaultKind = "kill-host"
)

// drawHosts turns c into a cluster with several nodes per host.
func drawHosts(c *Config) {
	random := rand.New(rand.NewPCG(c.Seed, 2))
	c.HostCount = c.ReplicaCount + random.IntN(2)
	c.BrokerCount = max(c.BrokerCount, c.HostCount+random.IntN(c.HostCount+1))
	c.TrunkCount = chooseOne(random, 0, 1, 1, 2)
	c.FaultKinds = append(c.FaultKinds, FaultKillInRingWrite, FaultPauseInRingWrite, FaultKillHost)
}

// assignHost labels the node that is about to be appended to s.nodes.
func (s *Simulation) assignHost(n *node) {
	hostIndex := len(s.nodes)
	if s.config.HostCount > 0 {
		hostIndex %= s.config.HostCount
		n.info.Machine = fmt.Sprintf("host-%d", hostIndex)
		s.world.SetHost(n.info.Address, n.info.Machine)
	}
	if s.config.ZoneCount > 0 {
		n.info.Zone = fmt.Sprintf("zone-%d", hostIndex%s.config.ZoneCount)
	}
}

// listHostNodes returns the nodes on n's host, n included.
func (n *node) listHostNodes() []*node {
	return slices.DeleteFunc(slices.Clone(n.sim.nodes), func(other *node) bool { return other.info.Machine != n.info.Machine })
}

// startOnHost starts a fault on each node of n's host. start and the result may return or be nil, as for startFault.
func (s *Simulation) startOnHost(n *node, start func(n *node) (undo func())) (undo func()) {
	var undos []func()
	for _, member := range n.listHostNodes() {
		if undo := start(member); undo != nil {
			undos = append(undos, undo)
		}
	}
	if len(undos) == 0 {
		return nil
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func (s *Simulation) crashHost(n *node, isSilent bool) (restart func()) {
	return s.startOnHost(n, func(member *node) func() {
		if !s.isCrashAllowed(member) {
			return nil
		}
		return s.crashNode(member, isSilent)
	})
}

// startInRingWrite starts a fault in n's next write to a ring, if there is one before undo.
func (s *Simulation) startInRingWrite(kind FaultKind, n *node, duration time.Duration) (undo func()) {
	var undoFault func()
	isActive := true
	n.process.InterruptRingWrite(func() {
		if isActive {
			s.logger.Info("ring write interrupted", "node", n.info.Name)
			undoFault = s.startFault(kind, n, duration)
		}
	})
	return func() {
		isActive = false
		if undoFault != nil {
			undoFault()
		}
	}
}

func countLiveHosts(nodes []*node) int {
	machines := map[string]bool{}
	for _, n := range nodes {
		if !n.isDead() {
			machines[n.info.Machine] = true
		}
	}
	return len(machines)
}
