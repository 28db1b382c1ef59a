package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// A restore is a rebuild of the catalog from the summary in a backup. A restored directory has no vote, so nothing
// happens before that rebuild, which first checks the backup and awaits the files of every broker that it has seen.

// Restore tells a broker's Agent about its saved files. The functions may be nil.
type Restore struct {
	// IsRequested is --restored.
	IsRequested bool
	// MarkFiles durably records that the files may be outdated. Start calls it in a backup or a copy of a data
	// directory, before it changes that, and fails with its error.
	MarkFiles func() error
	// HasMarkedFiles reports whether the broker still has such files, also from an earlier process.
	HasMarkedFiles func() bool
}

// directoryOrigin describes a data directory as its running process has found it.
type directoryOrigin struct {
	IsRestoreRequested bool `json:"restore_requested,omitempty"`
	HasMarkedFiles     bool `json:"marked_files,omitempty"`
	// ProcessID is the broker's own in its summary, or 0 without one. A shutdown ends every process, so it identifies
	// the run that the directory is from.
	ProcessID wire.NodeID `json:"process_id,omitempty"`
	SavedAt   time.Time   `json:"saved_at,omitzero"`
}

func (a *Agent) describeDirectory() directoryOrigin {
	restore := &a.config.Restore
	origin := directoryOrigin{
		IsRestoreRequested: restore.IsRequested, HasMarkedFiles: restore.HasMarkedFiles != nil && restore.HasMarkedFiles(),
		SavedAt: a.summarySavedAt,
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.savedState != nil {
		own, _ := a.savedState.FindBroker(a.config.Self.Name)
		origin.ProcessID = own.Info.ID
	}
	return origin
}

// isRestore disregards the brokers that have had a catalog since their start, whose restore is over.
func (s *clusterInspection) isRestore() bool {
	return slices.ContainsFunc(s.replies, func(answer reply[inspection]) bool {
		origin := &answer.body.Directory
		return (origin.IsRestoreRequested && !s.isOnRecord(answer.sender.Node)) || (origin.HasMarkedFiles && s.isSummary)
	})
}

func (s *clusterInspection) isOnRecord(node wire.NodeInfo) bool {
	record, _ := s.state.FindBroker(node.Name)
	return record.Info.ID == node.ID
}

// checkBackup returns an error unless all directories are from the run that the state describes, and have every shard.
func (s *clusterInspection) checkBackup(impact control.LossImpact) error {
	var currentNames, otherNames, readingNames []string
	for _, answer := range s.replies {
		node, savedID := answer.sender.Node, answer.body.Directory.ProcessID
		switch {
		case s.isOnRecord(node) || (savedID != 0 && s.isOnRecord(wire.NodeInfo{Name: node.Name, ID: savedID})):
			currentNames = append(currentNames, node.Name)
		case savedID != 0:
			otherNames = append(otherNames, node.Name)
		}
		var report assignment.Report
		if decodeGob(answer.body.Report, &report) == nil && !report.ListsArchives {
			readingNames = append(readingNames, node.Name)
		}
	}
	formatNames := func(names []string) string { return problem.FormatNames(removeDuplicates(names)) }
	switch {
	case len(otherNames) > 0:
		return fmt.Errorf("nothing was restored: the data directories of %s are from a later time than those of %s; "+
			"restore every host from one backup, and start a host that it lacks with an empty directory, or add --force",
			formatNames(currentNames), formatNames(otherNames))
	case impact.ErasedShardCount > 0 && len(readingNames) > 0:
		return fmt.Errorf("%s have not read their saved files yet: %w", formatNames(readingNames), control.ErrRetry)
	case impact.ErasedShardCount > 0:
		return fmt.Errorf("nothing was restored: no running broker has a file of %d shards; "+
			"start the other hosts of the backup, or add --force to start those shards empty", impact.ErasedShardCount)
	}
	return nil
}

func (s *clusterInspection) findBackupTime() (latest time.Time) {
	for _, answer := range s.replies {
		if savedAt := answer.body.Directory.SavedAt; savedAt.After(latest) {
			latest = savedAt
		}
	}
	return latest
}

// admitRunningBrokers puts the inspected processes on record in summary, where they replace their predecessors. So the
// new leader knows their addresses, and waits for their files. It returns the names that remain lost.
func (s *clusterInspection) admitRunningBrokers(summary *control.State, lostNames []string) []string {
	summary.Brokers = slices.Clone(summary.Brokers)
	for _, answer := range s.replies {
		info := answer.sender.Node
		index := slices.IndexFunc(summary.Brokers, func(broker control.Broker) bool { return broker.Info.Name == info.Name })
		if index < 0 {
			continue
		}
		// The registration corrects the count if the process has saved it. A lower one proves no process gone.
		incarnation := control.Incarnation{DirectoryID: answer.sender.DirectoryID, StartCount: answer.body.StartCount - 1}
		summary.Brokers[index] = control.Broker{
			Incarnation: incarnation, Info: info, Draining: summary.Brokers[index].Draining,
		}
		lostNames = slices.DeleteFunc(slices.Clone(lostNames), func(name string) bool { return name == info.Name })
	}
	return lostNames
}
