package catalog

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// savedHistory is the part of a control.History that outlasts a restart of every observer. The rest describes
// processes that have ended by then.
type savedHistory struct {
	Events    []control.Event `json:"events"`
	SeenRoles wire.Roles      `json:"seen_roles,omitempty"`
	// Health is as the Events last reported it, so that its next change is an event too.
	Health string `json:"health,omitempty"`
}

// saveHistory writes the latest history that a leader has sent.
func (a *Agent) saveHistory() error {
	history := a.history.Load()
	saved := savedHistory{Events: history.Events, SeenRoles: history.SeenRoles, Health: history.Health}
	return a.dataDirectory.writeFile(historyFileName, saved)
}

func (a *Agent) loadHistory() (saved savedHistory) {
	if err := a.dataDirectory.readFile(historyFileName, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.logger.Warn("ignoring the saved events", "error", err)
		return savedHistory{}
	}
	return saved
}

// restoreHistory must wait until every running observer could send its copy, which is more recent than the saved one.
func (l *leader) restoreHistory() {
	saved := &l.agent.savedHistory
	events := slices.Clone(saved.Events)
	l.inheritHistory(&control.History{Events: events, SeenRoles: saved.SeenRoles, Health: saved.Health})
}
