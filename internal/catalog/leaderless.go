package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// promiseTimeout covers the durable writes of promiseEpoch on a slow disk. A rebuild's first voter then repeats them twice.
	promiseTimeout = 3 * diskTimeout
	rebuildTimeout = 3*promiseTimeout + queryTimeout
)

// inspection is a broker's answer to kindInspect.
type inspection struct {
	StartCount uint64 `json:"start_count"`
	// FormerDirectoryID is that field of the broker's identity.
	FormerDirectoryID uint64 `json:"former_directory_id,omitempty"`
	HasLeader         bool   `json:"has_leader"`
	// IsRolledBack is set by a leader whose state has a RollbackWitness. It also sets HasLeader.
	IsRolledBack bool `json:"is_rolled_back,omitempty"`
	// Revision is that of the state by which the broker holds its replicas. It is zero if there is no replica.
	Revision control.Revision `json:"revision,omitzero"`
	// Report is a gob-encoded assignment.Report.
	Report []byte `json:"report"`
	// State is an encoded update, set if the broker's state is more recent than the requester's or of another timeline.
	// IsSummary marks one that an earlier process saved.
	State      []byte              `json:"state,omitempty"`
	IsSummary  bool                `json:"is_summary,omitempty"`
	NodeReport *control.NodeReport `json:"node_report,omitempty"`
	// Policies is set if the request has NeedsPolicies. IsStarting is set until the broker has run for offerDelay.
	Policies   policies `json:"policies,omitzero"`
	IsStarting bool     `json:"is_starting,omitempty"`
	// Directory is set if the request has NeedsPolicies.
	Directory directoryOrigin `json:"directory,omitzero"`
}

func (a *Agent) buildInspection(message *request) (*inspection, error) {
	if message.PromisedEpoch != 0 {
		if err := a.promiseEpoch(message.PromisedEpoch); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	report, err := a.syncBroker(ctx)
	if err != nil {
		return nil, err
	}
	a.mutex.Lock()
	state, currentLeader, answer := a.state, a.leader, &inspection{StartCount: a.identity.StartCount, FormerDirectoryID: a.identity.FormerDirectoryID}
	if state == nil && message.StateVersion == 0 {
		state, answer.IsSummary = a.savedState, true
	}
	if message.NeedsPolicies {
		answer.Policies = a.getNewestPolicies()
	}
	a.mutex.Unlock()
	if message.NeedsPolicies {
		answer.Directory = a.describeDirectory()
	}
	answer.IsStarting = a.getNow() < offerDelay
	answer.NodeReport = a.nodeReport.Load()
	if currentLeader != nil {
		view := currentLeader.buildView(nil)
		answer.HasLeader, answer.IsRolledBack = view.HasLeader(), view.IsRolledBack()
	}
	revision := state.GetRevision()
	if len(report.Replicas) > 0 {
		answer.Revision = revision
	}
	isNews := state != nil && (revision.Version > message.StateVersion || revision.TimelineID != message.StateTimelineID)
	if answer.Report, err = encodeGob(report); err == nil && isNews {
		answer.State, err = encodeGob(update{State: state})
	}
	return answer, err
}

// promiseEpoch grants an epoch to one rebuild only. Afterwards the broker accepts no earlier state.
func (a *Agent) promiseEpoch(epoch uint64) error {
	a.mutex.Lock()
	isTaken := epoch <= a.promisedEpoch || epoch < a.identity.Epoch || a.state != nil && epoch <= control.GetEpoch(a.state.Version)
	a.promisedEpoch = max(a.promisedEpoch, epoch)
	a.mutex.Unlock()
	if isTaken {
		return fmt.Errorf("broker %q has given catalog epoch %d to another recovery", a.config.Self.Name, epoch)
	}
	return a.advanceEpoch(epoch)
}

// clusterInspection is what the brokers know without a leader.
type clusterInspection struct {
	// state is the result of selectState. It is a summary only if no running process has had a state.
	state     *control.State
	isSummary bool
	// latestStates has the running processes' most recent state of each timeline, by ID. summary may be nil.
	latestStates map[uint64]*control.State
	summary      *control.State
	replies      []reply[inspection]
	// policies are the newest of any reply, and may be older than the state's.
	policies policies
}

// inspectBrokers inspects every broker that this node or the most recent state knows of. timeouts is that of callAllWithTimeouts.
func (a *Agent) inspectBrokers(ctx context.Context, promisedEpoch uint64, needsPolicies bool, timeouts map[string]time.Duration) (*clusterInspection, error) {
	result := &clusterInspection{latestStates: map[uint64]*control.State{}}
	if state := a.getState(); state != nil {
		result.addState(state, false)
	}
	result.selectState()
	var asked []string
	addresses := append(a.listPeerAddresses(), a.config.Self.Address)
	if promisedEpoch == 0 {
		addresses = append(addresses, a.seeds...)
	}
	for len(addresses) > 0 {
		message := request{Kind: kindInspect, PromisedEpoch: promisedEpoch, NeedsPolicies: needsPolicies}
		if result.state != nil && !result.isSummary {
			message.StateVersion, message.StateTimelineID = result.state.Version, result.state.GetRevision().TimelineID
		}
		replies := callAllWithTimeouts[inspection](ctx, a, removeDuplicates(addresses), message, nil, timeouts)
		if needsPolicies && promisedEpoch == 0 {
			a.repeatFailedInspections(ctx, replies, message)
		}
		for _, answer := range replies {
			if err := result.addReply(answer); err != nil {
				return nil, err
			}
		}
		if result.selectState(); result.state == nil {
			return nil, fmt.Errorf("%w, and no reachable broker has the cluster's state", errNoLeader)
		}
		asked, addresses = append(asked, addresses...), nil
		for _, broker := range result.state.Brokers {
			if !slices.Contains(asked, broker.Info.Address) {
				addresses = append(addresses, broker.Info.Address)
			}
		}
	}
	return result, nil
}

// repeatFailedInspections searches a route to each broker without an answer, and asks it again. A rebuild tells the
// operator to name such a broker as lost, so neither an outdated route nor one short pause may hide it. message must
// have no effect.
func (a *Agent) repeatFailedInspections(ctx context.Context, replies []reply[inspection], message request) {
	var calls sync.WaitGroup
	for index := range replies {
		if result := &replies[index]; result.err != nil {
			calls.Go(func() {
				if _, err := a.searchRoute(ctx, result.address, backgroundRelayCount, 0); err == nil {
					*result = callAll[inspection](ctx, a, []string{result.address}, message, nil)[0]
				}
			})
		}
	}
	calls.Wait()
}

func (s *clusterInspection) addReply(answer reply[inspection]) error {
	if answer.err != nil {
		return nil //nolint:nilerr // A broker without an answer counts as unreachable.
	}
	s.replies = append(s.replies, answer)
	s.policies.adoptNewer(answer.body.Policies)
	if answer.body.State == nil {
		return nil
	}
	state, err := applyUpdate(nil, answer.body.State)
	if err != nil {
		return err
	}
	s.addState(state, answer.body.IsSummary)
	return nil
}

func (s *clusterInspection) addState(state *control.State, isSummary bool) {
	timelineID := state.GetRevision().TimelineID
	switch {
	case isSummary && state.Version > s.summary.GetRevision().Version:
		s.summary = state
	case !isSummary && state.Version > s.latestStates[timelineID].GetRevision().Version:
		s.latestStates[timelineID] = state
	}
}

// selectState takes the most recent state that includes the latest one by which a broker holds replicas. The condition
// matters only after a rollback, when a higher version can be on another timeline.
func (s *clusterInspection) selectState() {
	var held control.Revision
	for _, answer := range s.replies {
		if answer.body.Revision.Version > held.Version {
			held = answer.body.Revision
		}
	}
	s.state, s.isSummary = s.summary, true
	for _, state := range s.latestStates {
		if state.Includes(held) && (s.isSummary || state.Version > s.state.Version) {
			s.state, s.isSummary = state, false
		}
	}
}

// buildView joins the inspections' reports with state. It also returns the saved states that those list, which include
// the ones of unregistered brokers.
func (s *clusterInspection) buildView(state *control.State) (*control.View, []assignment.SavedShard, error) {
	controller := control.NewController(control.NewDefaultOptions(), 0, time.Now().Unix())
	var files []assignment.SavedShard
	for _, answer := range s.replies {
		var report assignment.Report
		if err := decodeGob(answer.body.Report, &report); err != nil {
			return nil, nil, fmt.Errorf("decode the report of broker %q: %w", answer.sender.Node.Name, err)
		}
		controller.HandleReport(0, report)
		files = append(files, report.SavedShards...)
	}
	return controller.NewView(0, state), files, nil
}

// answerWithoutLeader runs a query of a node that has no session, from the brokers' inspections. That node may only
// have been paused, so a status comes from the leader if there is one.
func (a *Agent) answerWithoutLeader(ctx context.Context, q query) (any, error) {
	isStatusQuery := q.Operation == operationStatus || q.Operation == operationCachedStatus
	if current := a.getSession(); isStatusQuery && current != nil && !q.IsLeaderSuspected {
		if status := a.fetchLeaderStatus(ctx, current.leaderAddress, q); status != nil {
			return status, nil
		}
	}
	result, err := a.inspectBrokers(ctx, 0, q.Operation == operationRebuild, nil)
	if err != nil {
		return nil, err
	}
	if q.Operation == operationRebuild {
		return a.rebuildCatalog(ctx, q, result)
	}
	for _, answer := range result.replies {
		if isStatusQuery && answer.body.HasLeader {
			if status := a.fetchLeaderStatus(ctx, answer.sender.Node.Address, q); status != nil {
				return status, nil
			}
		}
	}
	state := *result.state
	if result.isSummary {
		// No process on record runs, and the reports of their successors say why there is no leader.
		result.admitRunningBrokers(&state, nil)
	}
	view, _, err := result.buildView(&state)
	if err != nil {
		return nil, err
	}
	view.IsSavedSummary = result.isSummary
	if q.Operation == operationTopic {
		return view.BuildTopicStatus(q.Topic), nil
	}
	status := view.BuildStatus()
	status.MarkCatalogUnavailable(a.hasVoterMajority(result))
	history := a.copyHistory()
	a.updateLinkedGateways(ctx, history)
	history.CompleteStatus(time.Now(), status, result.listNodeReports())
	// A saved summary can precede the finalization.
	status.FinalizedVersion = max(status.FinalizedVersion, a.GetFinalizedVersion())
	return status, nil
}

// fetchLeaderStatus returns nil unless the broker at address answers as the leader.
func (a *Agent) fetchLeaderStatus(ctx context.Context, address string, q query) *control.Status {
	status := new(control.Status)
	if _, err := a.call(ctx, control.SilenceTimeout, address, request{Kind: kindQuery, Query: q}, status); err != nil {
		return nil
	}
	return status
}

// hasVoterMajority reports whether most of the voters that this broker knows have answered, and so can elect a leader.
func (a *Agent) hasVoterMajority(result *clusterInspection) bool {
	node := a.getRaftNode()
	if node == nil {
		return false
	}
	voters := node.listVoters()
	absentVoters := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool {
		return slices.ContainsFunc(result.replies, func(answer reply[inspection]) bool { return answer.sender.DirectoryID == voter })
	})
	return 2*len(absentVoters) < len(voters)
}

// updateLinkedGateways takes this broker's links for the sessions that a leader would have.
func (a *Agent) updateLinkedGateways(ctx context.Context, history *control.History) {
	var own description
	if a.addUpgradeReport(&own) != nil {
		return
	}
	isLinked := map[wire.NodeID]bool{}
	for _, gateway := range own.Upgrade.Gateways {
		isLinked[gateway.Info.ID] = true
		history.SetGateway(control.GatewayRecord{Info: gateway.Info})
	}
	history.UpdateGateways(time.Now(), func(id wire.NodeID) bool { return isLinked[id] })
}

func (s *clusterInspection) listNodeReports() map[string]control.NodeReport {
	reports := map[string]control.NodeReport{}
	for _, answer := range s.replies {
		if answer.body.NodeReport != nil {
			reports[answer.sender.Node.Name] = *answer.body.NodeReport
		}
	}
	return reports
}

// rebuildCatalog starts a new catalog epoch, with this broker as its first voter, from the most recent
// state that any broker holds. Every broker that is not declared lost must first promise to ignore the
// old epoch, so no running broker has acted on a change that the new catalog does not know.
func (a *Agent) rebuildCatalog(ctx context.Context, q query, result *clusterInspection) (*RecoverResponse, error) {
	if err := a.GetDiskError(); err != nil {
		return nil, fmt.Errorf("broker %q cannot store a new catalog; repair its disk, or use the admin address of another broker: %w", a.config.Self.Name, err)
	}
	epoch := a.getIdentity().Epoch + 1
	state, err := result.planRebuild(epoch, q.Names)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(result.replies, func(answer reply[inspection]) bool { return !answer.body.IsStarting }) {
		return nil, fmt.Errorf("the brokers have just started, and gateways may still send them newer bans and retention rules: %w", control.ErrRetry)
	}
	impact, err := result.estimateRebuildImpact(epoch, q.Names)
	if err != nil {
		return nil, err
	}
	answer := &RecoverResponse{Nodes: q.Names, LossImpact: impact, Policies: countPolicies(state)}
	if result.isRestore() {
		if err := result.checkBackup(impact); err != nil && !q.IsForced {
			return nil, err
		}
		answer.BackupTime = result.findBackupTime()
	}
	if q.DryRun {
		return answer, nil
	}
	knownPolicies, timeouts := result.policies, map[string]time.Duration{}
	for _, answer := range result.replies {
		timeouts[answer.address] = promiseTimeout
	}
	if result, err = a.inspectBrokers(ctx, epoch, true, timeouts); err == nil {
		result.policies.adoptNewer(knownPolicies)
		state, err = result.planRebuild(epoch, q.Names)
	}
	if err != nil {
		return nil, fmt.Errorf("the recovery was interrupted; run it again: %w", err)
	}
	a.raftMutex.Lock()
	defer a.raftMutex.Unlock()
	own := a.getIdentity()
	if own.Epoch != epoch {
		return nil, fmt.Errorf("another recovery has started catalog epoch %d", own.Epoch)
	}
	if err := a.replaceIdentity(own, state); err != nil {
		return nil, err
	}
	a.logger.Warn("rebuilt the catalog", "epoch", epoch, "lost_brokers", q.Names)
	answer.Applied, answer.Policies = true, countPolicies(state)
	return answer, nil
}

// planRebuild checks that each broker on record has answered, is provably gone or is named as lost.
func (s *clusterInspection) planRebuild(epoch uint64, lostNames []string) (*control.State, error) {
	hasValidLeader := func(answer reply[inspection]) bool { return answer.body.HasLeader && !answer.body.IsRolledBack }
	if slices.ContainsFunc(s.replies, hasValidLeader) {
		return nil, errors.New("the catalog has a leader and needs no rebuild; run the command without --catalog")
	}
	if err := s.checkSingleTimeline(); err != nil {
		return nil, err
	}
	var missingNames []string
	for _, broker := range s.state.Brokers {
		isRunning, isGone := false, broker.Lost || s.hasSuccessor(broker)
		for _, answer := range s.replies {
			isRunning = isRunning || answer.sender.Node.ID == broker.Info.ID
		}
		isNamed := slices.Contains(lostNames, broker.Info.Name)
		if isRunning && isNamed {
			return nil, fmt.Errorf("broker %q is running at %s and has lost nothing", broker.Info.Name, broker.Info.Address)
		}
		if !isRunning && !isGone && !isNamed {
			missingNames = append(missingNames, broker.Info.Name)
		}
	}
	if len(missingNames) > 0 {
		return nil, fmt.Errorf("the brokers %s are unreachable or have new data directories or older snapshots; "+
			"restore them, or name them as lost too", strings.Join(missingNames, ", "))
	}
	view, _, err := s.buildView(s.state)
	if err != nil {
		return nil, err
	}
	if err := view.CheckUnlinked(lostNames...); err != nil {
		return nil, err
	}
	base, newest := *s.state, getStatePolicies(s.state)
	if !s.hasAbandonedTimeline() {
		newest.adoptNewer(s.policies)
	}
	base.Bans, base.RetentionPolicy = newest.Bans, newest.Retention
	if s.isSummary {
		lostNames = s.admitRunningBrokers(&base, lostNames)
	}
	return base.Rebuild(epoch, lostNames)
}

// hasSuccessor reports whether a later process than the one on record has answered from the broker's directory.
func (s *clusterInspection) hasSuccessor(broker control.Broker) bool {
	return slices.ContainsFunc(s.replies, func(answer reply[inspection]) bool {
		process := control.Registration{
			DirectoryID: answer.sender.DirectoryID, FormerDirectoryID: answer.body.FormerDirectoryID,
			StartCount: answer.body.StartCount,
		}
		return answer.sender.Node.ID != broker.Info.ID && process.IsSuccessorOf(broker.Incarnation)
	})
}

// estimateRebuildImpact also counts the replicas of restarted brokers as lost. The state still has their previous
// processes, since the new ones can register only with the rebuilt catalog.
func (s *clusterInspection) estimateRebuildImpact(epoch uint64, lostNames []string) (control.LossImpact, error) {
	goneNames := slices.Clone(lostNames)
	for _, broker := range s.state.Brokers {
		if s.hasSuccessor(broker) && !slices.Contains(goneNames, broker.Info.Name) {
			goneNames = append(goneNames, broker.Info.Name)
		}
	}
	state, err := s.state.Rebuild(epoch, goneNames)
	if err != nil {
		return control.LossImpact{}, err
	}
	view, files, err := s.buildView(state)
	if err != nil {
		return control.LossImpact{}, err
	}
	return view.EstimateLossImpact(files...), nil
}

func countPolicies(state *control.State) *PolicyCounts {
	return &PolicyCounts{BanCount: len(state.Bans.Subjects), RetentionRuleCount: len(state.RetentionPolicy.Rules)}
}
