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
}

// saveHistory writes the latest history that a leader has sent.
func (a *Agent) saveHistory() error {
	history := a.history.Load()
	return a.dataDirectory.writeFile(historyFileName, savedHistory{Events: history.Events, SeenRoles: history.SeenRoles})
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
	l.inheritHistory(&control.History{Events: slices.Clone(saved.Events), SeenRoles: saved.SeenRoles})
}
