package catalog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
)

// MaxSyncDuration is the longest fsync with which a voter reliably commits. A transaction has up to three of them
// within diskTimeout.
const MaxSyncDuration = diskTimeout / 4

// IsDiskSlow measures whether one fsync in the data directory exceeds MaxSyncDuration. An idle voter writes nothing,
// so its disk would count as failed only at the next commit.
func (a *Agent) IsDiskSlow() bool {
	if a.dataDirectory == nil {
		return false
	}
	path := filepath.Join(a.dataDirectory.path, probeFileName)
	// The timeout of a separate Disk fails no write of the voter.
	err := raftstore.NewDisk(MaxSyncDuration).Run(func() error {
		defer os.Remove(path)
		return errors.Join(os.WriteFile(path, []byte{0}, 0o600), raftstore.SyncPath(path))
	})
	return errors.Is(err, raftstore.ErrTimeout)
}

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
