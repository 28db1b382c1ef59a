package catalog

import (
	"context"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// AdvanceShutdown moves every broker process on record to phase.
func (a *Agent) AdvanceShutdown(ctx context.Context, phase control.ShutdownPhase) error {
	return a.queryLeaderWithRetry(ctx, query{Operation: operationShutdown, ShutdownPhase: phase}, nil)
}

// GetShutdownPhase returns that of this process in its latest state.
func (a *Agent) GetShutdownPhase() control.ShutdownPhase {
	if state := a.getState(); state != nil {
		if broker, _ := state.FindBroker(a.config.Self.Name); broker.Info.ID == a.config.Self.ID {
			return broker.Shutdown
		}
	}
	return control.ShutdownNone
}

// HasOldDirectory reports whether this process has found its data directory rolled back to before the broker's last
// start.
func (a *Agent) HasOldDirectory() bool { return a.hasOldDirectory.Load() }

func (l *leader) advanceShutdown(phase control.ShutdownPhase) error {
	_, err := l.commit(func(_ time.Duration, state *control.State) (*control.Change, error) {
		return state.AdvanceShutdown(phase)
	})
	return err
}
