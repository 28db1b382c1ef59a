package catalog

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// UpgradeStatus says how far a rolling upgrade has come.
type UpgradeStatus struct {
	// Finalized means that FinalizedVersion, the peer protocol version whose formats the cluster uses,
	// has reached TargetVersion, which is that of the answering node.
	Finalized        bool `json:"finalized"`
	FinalizedVersion int  `json:"finalized_version"`
	TargetVersion    int  `json:"target_version"`
	// Blockers are the reasons why the cluster cannot be finalized now.
	Blockers []string `json:"blockers"`
	// PendingReplicaCount counts the replicas on upgraded brokers that still use the previous formats.
	PendingReplicaCount int           `json:"pending_replica_count"`
	Nodes               []NodeVersion `json:"nodes"`
}

// NodeVersion is one node's part of an UpgradeStatus.
type NodeVersion struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	State string   `json:"state"`
	// Version is the node's peer protocol version, or 0 if the node could not be asked.
	Version int `json:"version"`
}

// AttachUpgradeReporter connects a broker's upgrade report to the catalog.
func (a *Agent) AttachUpgradeReporter(buildReport func(context.Context) (assignment.UpgradeReport, error)) {
	a.buildUpgradeReport.Store(&buildReport)
}

// addUpgradeReport completes the answer to a kindDescribe that asks for the report.
func (a *Agent) addUpgradeReport(answer *description) (err error) {
	buildReport := a.buildUpgradeReport.Load()
	if buildReport == nil {
		return fmt.Errorf("broker %q is starting: %w", a.config.Self.Name, control.ErrRetry)
	}
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	answer.Upgrade, err = (*buildReport)(ctx)
	return err
}

// GetUpgradeStatus asks every broker directly, because the catalog's leader may run the previous release.
func (a *Agent) GetUpgradeStatus(ctx context.Context) (*UpgradeStatus, error) {
	status, err := a.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return a.collectUpgradeStatus(ctx, status), nil
}

func (a *Agent) collectUpgradeStatus(ctx context.Context, status *control.Status) *UpgradeStatus {
	var addresses []string
	for _, node := range status.Nodes {
		if hasBrokerRole(node.Roles) {
			addresses = append(addresses, node.Address)
		}
	}
	message := request{Kind: kindDescribe, DirectoryVersion: math.MaxUint64, NeedsUpgradeReport: true}
	return buildUpgradeStatus(status, a.config.Self, callAll[description](ctx, a, removeDuplicates(addresses), message, nil))
}

func hasBrokerRole(roles []string) bool {
	return slices.Contains(roles, wire.RoleBroker.ListNames()[0])
}

// buildUpgradeStatus joins the catalog's list of nodes with the brokers' replies. A broker's version is
// in its own reply. A gateway answers no request, so its version is that of its links, which also
// reveal a gateway that has no session with the catalog.
func buildUpgradeStatus(status *control.Status, self wire.NodeInfo, replies []reply[description]) *UpgradeStatus {
	result := &UpgradeStatus{
		Finalized: status.FinalizedVersion >= wire.PeerProtocolVersion, FinalizedVersion: status.FinalizedVersion,
		TargetVersion: wire.PeerProtocolVersion, Blockers: []string{},
	}
	nodes := make(map[string]NodeVersion, len(status.Nodes))
	for _, node := range status.Nodes {
		// A dead gateway blocks nothing, since the finalized cluster refuses it if it returns with the previous release.
		if node.Reachable || hasBrokerRole(node.Roles) {
			nodes[node.Name] = NodeVersion{Name: node.Name, Roles: node.Roles, State: node.State}
		}
	}
	recordVersion := func(info wire.NodeInfo, version int) {
		node, isListed := nodes[info.Name]
		if !isListed {
			node = NodeVersion{Name: info.Name, Roles: info.Roles.ListNames(), State: control.NodeUp}
		}
		// Two processes can have one name while one replaces the other.
		if node.Version == 0 || version < node.Version {
			node.Version = version
		}
		nodes[info.Name] = node
	}
	recordVersion(self, wire.PeerProtocolVersion)
	for _, answer := range replies {
		if answer.err != nil {
			continue
		}
		recordVersion(answer.sender.Node, answer.sender.MaxVersion)
		if answer.sender.MaxVersion < result.TargetVersion {
			// All its links have its own version, whatever the gateways run.
			continue
		}
		result.PendingReplicaCount += answer.body.Upgrade.PendingReplicaCount
		for _, gateway := range answer.body.Upgrade.Gateways {
			recordVersion(gateway.Info, gateway.Version)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		result.Nodes = append(result.Nodes, nodes[name])
	}
	if !result.Finalized {
		result.addBlockers(status.Catalog.Available)
	}
	return result
}

func (s *UpgradeStatus) addBlockers(hasCatalog bool) {
	var outdatedNodes, unknownBrokers, unknownGateways []string
	for _, node := range s.Nodes {
		switch {
		case node.Version >= s.TargetVersion:
		case node.Version != 0:
			outdatedNodes = append(outdatedNodes, node.Name)
		case !hasBrokerRole(node.Roles):
			unknownGateways = append(unknownGateways, node.Name)
		case node.State != control.NodeLost:
			unknownBrokers = append(unknownBrokers, node.Name)
		}
	}
	addBlocker := func(format string, names []string) {
		if len(names) > 0 {
			s.Blockers = append(s.Blockers, fmt.Sprintf(format, strings.Join(names, ", ")))
		}
	}
	addBlocker("the previous release still runs on %s", outdatedNodes)
	addBlocker("no answer from %s, which could return with the previous release; start each with the new one, or use `hivelane remove`", unknownBrokers)
	addBlocker("no upgraded broker has a link to %s, so the version there is unknown", unknownGateways)
	if !hasCatalog {
		s.Blockers = append(s.Blockers, errNoLeader.Error())
	}
}

// checkFinalization returns a final refusal that names the blockers, if there are any.
func (s *UpgradeStatus) checkFinalization() error {
	if len(s.Blockers) > 0 {
		return fmt.Errorf("%w: the cluster cannot be finalized: %s", errRefused, strings.Join(s.Blockers, "; "))
	}
	return nil
}

// Finalize enables this release's formats permanently. It does nothing in a finalized cluster.
func (a *Agent) Finalize(ctx context.Context) error {
	// A leader of the previous release would report success, since the cluster is finalized at its version.
	status, err := a.GetUpgradeStatus(ctx)
	if err != nil {
		return err
	}
	if err := status.checkFinalization(); err != nil {
		return err
	}
	return a.queryLeaderWithRetry(ctx, query{Operation: operationFinalize}, nil)
}

// finalize commits the finalization if every node runs this release.
func (l *leader) finalize() error {
	checkedState := l.node.fsm.getState()
	if err := l.agent.collectUpgradeStatus(l.ctx, l.buildStatus(l.buildView(nil))).checkFinalization(); err != nil {
		return err
	}
	_, err := l.commit(func(_ time.Duration, state *control.State) (*control.Change, error) {
		if state.DirectoryVersion != checkedState.DirectoryVersion {
			return nil, fmt.Errorf("a broker has started since the versions were checked: %w", control.ErrRetry)
		}
		return state.Finalize(wire.PeerProtocolVersion), nil
	})
	return err
}
