package catalog

import (
	"fmt"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// refuseRollbackWitness returns an error if the registration proves a rollback of the catalog, which it records. The
// broker must get none of this catalog's tables, since those reuse versions and member IDs. It keeps its replicas.
func (l *leader) refuseRollbackWitness(registration *control.Registration) error {
	if !l.node.fsm.getState().IsRollbackProvedBy(registration) {
		return nil
	}
	// A deposed leader also lacks changes, but cannot commit.
	isNew, err := l.commit(func(_ time.Duration, state *control.State) (*control.Change, error) {
		return state.RecordRollback(registration.Info.Name), nil
	})
	if err != nil {
		return err
	}
	if isNew {
		l.agent.logger.Error("the catalog was rolled back", "witness", registration.Info.Name,
			"witness_version", registration.Revision.Version)
	}
	return control.NewRollbackError(registration.Info.Name)
}

// hasAbandonedTimeline reports whether a running broker has changes that the chosen state lacks. The versions of bans
// and rules then do not tell which are the newest.
func (s *clusterInspection) hasAbandonedTimeline() bool {
	for _, state := range s.latestStates {
		if control.GetEpoch(state.Version) == control.GetEpoch(s.state.Version) && !s.state.Includes(state.GetRevision()) {
			return true
		}
	}
	return false
}

// checkSingleTimeline returns an error if a running broker has replicas by changes that the chosen state lacks. Both
// sides of a rollback can then hold acknowledged messages, and only the operator can give up one.
func (s *clusterInspection) checkSingleTimeline() error {
	var includedNames, otherNames []string
	for _, answer := range s.replies {
		switch revision := answer.body.Revision; {
		case revision.Version == 0 || control.GetEpoch(revision.Version) != control.GetEpoch(s.state.Version):
		case s.state.Includes(revision):
			includedNames = append(includedNames, answer.sender.Node.Name)
		default:
			otherNames = append(otherNames, answer.sender.Node.Name)
		}
	}
	if len(otherNames) == 0 {
		return nil
	}
	return fmt.Errorf("%s and %s have replicas from different sides of the catalog's rollback; restart the brokers "+
		"whose messages you give up, and run the command again",
		strings.Join(removeDuplicates(includedNames), ", "), strings.Join(removeDuplicates(otherNames), ", "))
}
