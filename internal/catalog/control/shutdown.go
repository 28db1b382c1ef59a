package control

import (
	"slices"
	"time"
)

// ShutdownPhase is a broker process's part in a shutdown of the cluster. Its successor starts with ShutdownNone.
type ShutdownPhase int

// The values of ShutdownPhase, in order.
const (
	ShutdownNone ShutdownPhase = iota
	// ShutdownSaving makes the broker stop the shards that it leads, and save all that it holds.
	ShutdownSaving
	// ShutdownExiting makes it exit.
	ShutdownExiting
)

// AdvanceShutdown returns the change that moves every broker to phase, or nil if all have reached it.
func (s *State) AdvanceShutdown(phase ShutdownPhase) (*Change, error) {
	change := s.newChange()
	for _, broker := range s.Brokers {
		if broker.Shutdown < phase {
			broker.Shutdown = phase
			change.Brokers = append(change.Brokers, broker)
		}
	}
	if len(change.Brokers) == 0 {
		return nil, nil
	}
	return change, nil
}

// isShuttingDown reports whether a process that takes part in a shutdown still runs. The controller then changes
// nothing: a repair would copy to brokers that are about to exit, and a re-creation would undo the stop.
func (c *Controller) isShuttingDown(now time.Duration, state *State) bool {
	return slices.ContainsFunc(state.Brokers, func(broker Broker) bool {
		return broker.Shutdown != ShutdownNone && c.isLive(now, broker.Info.ID)
	})
}
