package catalog

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
)

// A rebuild of the catalog may have only one broker's saved summary. So every broker saves each change of the summary,
// and the leader confirms an operator's change only after that.

const (
	// saveTimeout limits how long a slow or paused broker delays a confirmation.
	saveTimeout = 2 * time.Second
	// savePollInterval is below the duration of a durable write.
	savePollInterval = 2 * time.Millisecond
)

// hasSummaryChanged compares the parts of two states that a rebuild takes from a stateSummary.
func hasSummaryChanged(previous, next *control.State) bool {
	return previous.Bans.Version != next.Bans.Version || previous.RetentionPolicy.Version != next.RetentionPolicy.Version ||
		previous.FinalizedVersion != next.FinalizedVersion || !slices.Equal(previous.Brokers, next.Brokers) ||
		findHighestGeneration(previous) != findHighestGeneration(next)
}

func (a *Agent) saveState() error {
	state := a.getState()
	if state == nil {
		return nil
	}
	if err := a.dataDirectory.saveState(state); err != nil {
		return err
	}
	a.savedVersion.Store(state.Version)
	a.reportSignal.Notify()
	return nil
}

// FinishSaves writes the pending changes of the summary and the events, and ends those writes. Their temporary files
// would otherwise vanish under a copy of the directory. diskTimeout limits each write.
func (a *Agent) FinishSaves() {
	a.cancelSaves()
	a.savers.Wait()
}

// waitForSaves returns once the connected brokers with a working disk have saved every committed change of the
// summary, or after saveTimeout.
func (l *leader) waitForSaves() {
	// The query may repeat one whose change an earlier leader has committed.
	state := l.node.fsm.getState()
	version := max(l.summaryVersion.Load(), state.Bans.Version, state.RetentionPolicy.Version)
	isPending := func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, current := range l.sessions {
			if current.canSave && current.savedVersion < version {
				return true
			}
		}
		return false
	}
	for deadline := time.Now().Add(saveTimeout); isPending(); {
		if time.Now().After(deadline) || !wakeup.Wait(l.ctx, savePollInterval, nil) {
			return
		}
	}
}
