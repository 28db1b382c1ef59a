package sim

import (
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

const (
	// A ramp adds rampStep per rampInterval, which is too little for any link to fall silent.
	rampStep     = 10 * time.Millisecond
	rampInterval = 50 * time.Millisecond
	// megabit is 1 Mbit/s in bytes per second.
	megabit = 125_000
)

// bottleneck describes a slow node.
type bottleneck struct {
	isInput, isRamp, isFair bool
	delay                   time.Duration
	bytesPerSecond          int
	includesClients         bool
	// peerAddress, if set, selects one link of the node.
	peerAddress string
}

func (s *Simulation) startRandomBottleneck(kind FaultKind, n *node) (undo func()) {
	b := bottleneck{isInput: s.random.IntN(2) == 0}
	if kind == FaultCap {
		b.bytesPerSecond = chooseOne(s.random, 1, 2, 4) * megabit
		b.isFair = s.random.IntN(2) == 0
	} else {
		b.isRamp = s.random.IntN(2) == 0
		b.delay = s.world.DrawDuration(chooseOne(s.random, 500*time.Millisecond, 3*time.Second))
	}
	return s.startOnHost(n, func(member *node) func() {
		undo := s.startBottleneck(member, b)
		return func() {
			if !member.isBroker() {
				s.faults.gatewayDelayEndTime = s.world.Now() + b.delay
			}
			undo()
		}
	})
}

func (s *Simulation) startBottleneck(n *node, b bottleneck) (undo func()) {
	s.logger.Info("bottleneck", "node", n.info.Name, "input", b.isInput, "ramp", b.isRamp, "fair", b.isFair, "delay", b.delay, "bytes_per_second", b.bytesPerSecond)
	state, isActive := &n.process.Output, true
	if b.isInput {
		state = &n.process.Input
	}
	*state = simnet.Bottleneck{BytesPerSecond: b.bytesPerSecond, IsFair: b.isFair, PeerAddress: b.peerAddress, IncludesClients: b.includesClients}
	if !b.isRamp {
		state.Delay = b.delay
	}
	var raiseDelay func()
	raiseDelay = func() {
		if isActive && state.Delay < b.delay {
			state.Delay += rampStep
			s.world.Schedule(rampInterval, raiseDelay)
		}
	}
	raiseDelay()
	return func() { *state, isActive = simnet.Bottleneck{}, false }
}
