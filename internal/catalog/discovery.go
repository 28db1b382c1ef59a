package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// probeCount is the number of seeds, and of other brokers, that one round of discovery asks. Sampling
// keeps a thousand nodes without a leader from all calling the same brokers.
const probeCount = 2

// description is a broker's answer to kindDescribe.
type description struct {
	// Cluster holds the settings for a new cluster while its ID is zero.
	Cluster wire.Cluster `json:"cluster"`
	// Founders is the sorted --bootstrap list of a broker that has no cluster yet.
	Founders []string `json:"founders,omitempty"`
	// IsRestored is set by such a broker if it has --restored.
	IsRestored    bool   `json:"is_restored,omitempty"`
	LeaderAddress string `json:"leader_address,omitempty"`
	// Directory is set if it is more recent than the requester's.
	Directory *wire.Directory `json:"directory,omitempty"`
	// PeerAddresses is set for a restarted broker while there is no leader.
	PeerAddresses map[uint64]string `json:"peer_addresses,omitempty"`
	// RecordedStartCount is the StartCount on record for another process in the requester's data directory.
	RecordedStartCount uint64 `json:"recorded_start_count,omitempty"`
	// FinalizedVersion is the highest one that the broker knows of.
	FinalizedVersion int `json:"finalized_version,omitempty"`
	// Bans is set if it is more recent than the requester's.
	Bans *control.BanList `json:"bans,omitempty"`
	// RetentionPolicy is set if it affects MQTT clients, which a gateway serves before it has reached a leader.
	RetentionPolicy *wire.RetentionPolicy `json:"retention_policy,omitempty"`
	// PolicyVersions is set while the broker knows no leader. It asks a gateway for newer policies.
	PolicyVersions *policyVersions `json:"policy_versions,omitempty"`
	// IsShuttingDown is set once a shutdown of the cluster has drained the broker.
	IsShuttingDown bool `json:"is_shutting_down,omitempty"`
	// Upgrade is set if the request has NeedsUpgradeReport.
	Upgrade assignment.UpgradeReport `json:"upgrade,omitzero"`
}

func (a *Agent) buildDescription(message *request) description {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.identity.Cluster.ID == 0 {
		answer := description{Cluster: a.config.Cluster, IsRestored: a.config.Restore.IsRequested}
		answer.Cluster.ID = 0
		if len(a.config.Bootstrap) > 0 {
			answer.Founders = a.seeds
		}
		return answer
	}
	answer := description{Cluster: a.identity.Cluster, FinalizedVersion: a.GetFinalizedVersion()}
	if answer.IsShuttingDown = a.shutdown.isAnnounced; message.IsStarting {
		a.shutdown.recordStart(message.Sender.Node)
	}
	switch {
	case a.leader != nil:
		answer.LeaderAddress = a.config.Self.Address
	case a.session != nil:
		answer.LeaderAddress = a.session.leaderAddress
	case message.Sender.DirectoryID != 0 && message.StateVersion == 0:
		answer.PeerAddresses = maps.Clone(a.peerAddresses)
	}
	if answer.LeaderAddress == "" {
		newest := a.getNewestPolicies()
		answer.PolicyVersions = &policyVersions{Bans: newest.Bans.Version, Retention: newest.Retention.Version}
	}
	if directory := a.directory; directory.Version > message.DirectoryVersion {
		answer.Directory = &directory
	}
	if message.BanVersion != nil {
		answer.Bans = selectNewerBans(a.bans, *message.BanVersion)
		answer.RetentionPolicy = selectMQTTPolicy(a.getNewestPolicies().Retention)
	}
	if state := cmp.Or(a.state, a.savedState); state != nil {
		if broker := state.FindBrokerByDirectory(message.Sender.DirectoryID); broker != nil && broker.Info.ID != message.Sender.Node.ID {
			answer.RecordedStartCount = broker.StartCount
		}
	}
	return answer
}

// reply is one broker's answer to a request that was sent to several.
type reply[T any] struct {
	address string
	sender  header
	body    T
	err     error
}

// callAll sends a request to all addresses in parallel and returns the replies in order of arrival.
// It abandons the rest once a successful reply satisfies isEnough, which may be nil.
func callAll[T any](ctx context.Context, a *Agent, addresses []string, message request, isEnough func(*reply[T]) bool) []reply[T] {
	return callAllWithTimeouts(ctx, a, addresses, message, isEnough, nil)
}

// callAllWithTimeouts uses requestTimeout for the addresses that timeouts lacks.
func callAllWithTimeouts[T any](
	ctx context.Context, a *Agent, addresses []string, message request, isEnough func(*reply[T]) bool, timeouts map[string]time.Duration,
) []reply[T] {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	arrivals := make(chan reply[T], len(addresses))
	for _, address := range addresses {
		calls.Go(func() {
			result := reply[T]{address: address}
			result.sender, result.err = a.call(ctx, max(requestTimeout, timeouts[address]), address, message, &result.body)
			arrivals <- result
		})
	}
	replies := make([]reply[T], 0, len(addresses))
	for range addresses {
		result := <-arrivals
		replies = append(replies, result)
		if result.err == nil && isEnough != nil && isEnough(&result) {
			break
		}
	}
	return replies
}

func (a *Agent) describePeers(ctx context.Context, addresses []string, isEnough func(*reply[description]) bool) []reply[description] {
	a.mutex.Lock()
	message := request{Kind: kindDescribe, DirectoryVersion: a.directory.Version, BanVersion: new(a.bans.Version)}
	// Any broker's answer serves a gateway, so a relay is of no more use than its own answer. While brokers are too
	// slow to answer, the searches would multiply every gateway's connections by five.
	message.skipsRouteSearch = !a.isBroker
	message.IsStarting = !a.isDiscovered() || a.shutdown.isReported
	if a.state != nil {
		message.StateVersion = a.state.Version
	}
	isNew := a.identity.Cluster.ID == 0
	a.mutex.Unlock()
	message.onRefusal = returnRefusal
	if a.isFounding() {
		message.onRefusal = bypassAdmission
	}
	replies := callAll(ctx, a, addresses, message, isEnough)
	for index := range replies {
		if result := &replies[index]; isNew && result.err == nil {
			result.err = result.body.checkFinalization(result.sender.Node.Name)
		}
	}
	return replies
}

// listPeerAddresses returns the addresses of the brokers that this node has heard of, without the seeds.
func (a *Agent) listPeerAddresses() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	addresses := slices.Collect(maps.Values(a.peerAddresses))
	for _, broker := range a.directory.Brokers {
		addresses = append(addresses, broker.Address)
	}
	return removeDuplicates(addresses)
}

func removeDuplicates(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func sampleValues[T any](values []T, count int) []T {
	values = slices.Clone(values)
	rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values[:min(count, len(values))]
}

// sampleAddresses picks the brokers for one round of discovery. In a large cluster, a node that has had
// a session rarely picks the seeds: every node has the same ones, and they are likely to be voters.
func (a *Agent) sampleAddresses() []string {
	peers := a.listPeerAddresses()
	sample := sampleValues(peers, probeCount)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.wasRegistered || rand.IntN(len(peers)+1) <= len(a.seeds) {
		sample = append(sample, sampleValues(a.seeds, probeCount)...)
	}
	return removeDuplicates(sample)
}

// isFounding reports whether the node is a founder that has no cluster yet.
func (a *Agent) isFounding() bool {
	return a.isBroker && len(a.config.Bootstrap) > 0 && a.getIdentity().Cluster.ID == 0
}

// fatalError is an error after which the agent must stop.
type fatalError struct{ error }

// discoverLeader runs one round of discovery and returns the address of a leader. On the way it joins
// or creates the cluster, if the node has none, and starts the Raft node.
func (a *Agent) discoverLeader() (string, error) {
	addresses := a.sampleAddresses()
	isNew := a.getIdentity().Cluster.ID == 0
	isFounder := isNew && a.isFounding()
	if isFounder {
		addresses = removeDuplicates(slices.Concat(addresses, a.seeds[:1], sampleValues(a.listCallers(), probeCount)))
	}
	hasListened := a.hasListened
	a.hasListened = false
	needsAnyMember := isNew || a.isBroker && !a.hasEnteredCluster.Load()
	replies := a.describePeers(a.ctx, addresses, func(result *reply[description]) bool {
		return result.body.LeaderAddress != "" || needsAnyMember && a.isOtherMember(result)
	})
	switch {
	case isNew || a.hasOtherMember(replies):
	case a.checkSeeds(replies) != nil:
		// The seeds may have founded a second cluster, while the first runs on brokers outside the sample.
		replies = append(replies, a.describePeers(a.ctx, a.listPeerAddresses(), a.isOtherMember)...)
	case !a.isBroker:
		replies = append(replies, a.describePeers(a.ctx, sampleValues(a.listPeerAddresses(), offerProbeCount), a.isOtherMember)...)
	}
	if isFounder && !a.hasOtherMember(replies) && slices.ContainsFunc(replies, func(result reply[description]) bool {
		return result.address == a.seeds[0] && result.sender.Node.ID == a.config.Self.ID
	}) {
		// The first founder creates the cluster, and needs an answer from every other one.
		replies = a.describePeers(a.ctx, a.seeds, a.isOtherMember)
		if !a.hasOtherMember(replies) {
			return a.config.Self.Address, a.createCluster(replies, hasListened)
		}
	}

	var members []description
	var failures []error
	for _, result := range replies {
		if a.isOtherMember(&result) {
			members = append(members, result.body)
		} else if result.err != nil {
			failures = append(failures, result.err)
		}
	}
	if len(members) == 0 {
		if err := a.checkSeeds(replies); err != nil {
			return "", fatalError{err}
		}
		if isNew {
			return "", errors.Join(append([]error{fmt.Errorf("no broker among %v belongs to a cluster yet", addresses)}, failures...)...)
		}
	}
	if !a.isDiscovered() {
		a.updateReportedShutdown(a.ctx, replies)
	}
	if err := a.enterCluster(members); err != nil {
		return "", fatalError{err}
	}
	if !a.isBroker && !a.isDiscovered() {
		// A gateway's session carries no directory, so discovery must go on until it has one.
		return "", errors.New("no broker has registered with the catalog yet")
	}
	for _, result := range replies {
		if result.body.LeaderAddress != "" {
			return result.body.LeaderAddress, nil
		}
	}
	if !a.isBroker {
		a.offerPolicies(replies)
	}
	return "", errors.Join(append([]error{errNoLeader}, failures...)...)
}

func (a *Agent) isDiscovered() bool {
	select {
	case <-a.discovered:
		return true
	default:
		return false
	}
}

func (a *Agent) isOtherMember(result *reply[description]) bool {
	return result.err == nil && result.body.Cluster.ID != 0 && result.sender.Node.ID != a.config.Self.ID
}

func (a *Agent) hasOtherMember(replies []reply[description]) bool {
	return slices.ContainsFunc(replies, func(result reply[description]) bool { return a.isOtherMember(&result) })
}

// checkSeeds returns an error if the node was pointed at another cluster or an incompatible version.
// A broker that has registered holds data, so it stays, whoever answers at the seeds' addresses.
func (a *Agent) checkSeeds(replies []reply[description]) error {
	a.mutex.Lock()
	wasRegistered := a.wasRegistered
	a.mutex.Unlock()
	var mismatch error
	for _, result := range replies {
		switch {
		case !slices.Contains(a.seeds, result.address):
		case errors.Is(result.err, errIncompatible):
			mismatch = result.err
		case wasRegistered:
			return nil
		}
	}
	if wasRegistered && a.isBroker {
		return nil
	}
	return mismatch
}

// createCluster creates a cluster if every founder has reported an empty data directory, and no member of another has called.
func (a *Agent) createCluster(replies []reply[description], hasListened bool) error {
	settings := a.config.Cluster
	settings.ID = 0
	founders := map[uint64]bool{}
	for _, result := range replies {
		switch {
		case errors.Is(result.err, errIncompatible):
			return fatalError{result.err}
		case result.err != nil:
			return fmt.Errorf("a new cluster needs every founder, and %s has not answered: %w", result.address, result.err)
		case result.body.IsRestored:
			return fatalError{fmt.Errorf("founder %q has --restored, but no founder's --data-dir holds a cluster; "+
				"check where the backup was put", result.sender.Node.Name)}
		case !slices.Equal(result.body.Founders, a.seeds):
			return fatalError{fmt.Errorf("founder %q has --bootstrap %v, but this node has %v", result.sender.Node.Name, result.body.Founders, a.seeds)}
		case result.body.Cluster != settings:
			return fatalError{fmt.Errorf("founder %q has %s, but this node has %s",
				result.sender.Node.Name, formatSettings(result.body.Cluster), formatSettings(settings))}
		}
		founders[result.sender.DirectoryID] = true
	}
	if err := a.checkNoClusterExists(hasListened); err != nil {
		return err
	}
	settings.ID = newID()
	a.raftMutex.Lock()
	defer a.raftMutex.Unlock()
	next := a.getIdentity()
	next.Cluster = settings
	state := control.NewState(settings, len(founders))
	for _, result := range replies {
		state.FinalizedVersion = min(state.FinalizedVersion, result.sender.MaxVersion)
	}
	next.FormatVersion = getDirectoryFormat(state.FinalizedVersion)
	if err := a.replaceIdentity(next, state); err != nil {
		return fatalError{err}
	}
	a.logger.Info("created the cluster", "cluster_id", fmt.Sprintf("%016x", settings.ID), "founder_count", len(founders))
	return nil
}

// enterCluster learns from the descriptions of other members, which may be none after a restart.
func (a *Agent) enterCluster(members []description) error {
	a.raftMutex.Lock()
	defer a.raftMutex.Unlock()
	current := a.getIdentity()
	next := current
	for _, member := range members {
		if next.Cluster.ID == 0 {
			// The settings come with their version, since the previous release would ignore the shard keys.
			next.Cluster, next.FormatVersion = member.Cluster, getDirectoryFormat(member.FinalizedVersion)
		}
		if a.isBroker && !a.hasEnteredCluster.Load() && member.RecordedStartCount >= current.StartCount {
			// The directory may have forgotten Raft votes and entries, so it becomes a new voter.
			a.logger.Warn("the data directory is an old copy; discarding its catalog data", "start_count", current.StartCount, "recorded_start_count", member.RecordedStartCount)
			next.DirectoryID, next.FormerDirectoryID = newID(), 0
			a.hasOldDirectory.Store(true)
		}
	}
	if next != current {
		if err := a.replaceIdentity(next, nil); err != nil {
			return err
		}
	} else if a.isBroker && !a.hasEnteredCluster.Load() {
		a.startVoter()
	}

	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, member := range members {
		if member.Cluster.ID == next.Cluster.ID {
			a.raiseFinalizedVersion(member.FinalizedVersion)
			a.adoptProvisionalPolicy(member.RetentionPolicy)
		}
		a.adoptBans(member.Bans)
		if member.Directory != nil && member.Directory.Version > a.directory.Version {
			a.directory = *member.Directory
		}
		for directoryID, address := range member.PeerAddresses {
			a.peerAddresses[directoryID] = cmp.Or(a.peerAddresses[directoryID], address)
		}
	}
	// A broker waits briefly for its registration, so that its first directory includes itself.
	if !a.isBroker && len(a.directory.Brokers) > 0 || a.isBroker && a.getNow() > control.SilenceTimeout {
		a.markDiscovered()
	}
	return nil
}
