// Package control holds the catalog's replicated state and the controller that changes it.
//
// The package is sans-I/O and deterministic: the catalog's Raft leader and the simulator both feed a
// Controller with reports and time, and commit the Change values that it returns. A State is immutable
// and safe for concurrent use; a Controller is not.
//
// Invariants: a member ID is never reused; a member is on record from before its admission until
// after its removal has committed; a generation is replaced only when none of its members can commit
// another entry.
package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// The limits of a cluster's settings. ReplicaCount must also be odd.
const (
	MaxShardCount   = 16384
	MaxReplicaCount = 7
)

// State is the catalog's content.
type State struct {
	// Version increases by one with each Change.
	Version uint64
	Cluster wire.Cluster
	// FinalizedVersion is the peer protocol version that every node speaks. Read it with GetFinalizedVersion.
	FinalizedVersion int
	// FounderCount is the number of brokers that the first placement waits for.
	FounderCount int
	// Brokers is sorted by name.
	Brokers          []Broker
	DirectoryVersion uint64
	// Predecessors are the replaced incarnations that still have members on record.
	Predecessors []Predecessor
	// LossVersion is the Version at which an incarnation was last proved gone or declared lost, or a
	// member deleted. Only later reports can prove that a group has lost its quorum.
	LossVersion  uint64
	NextMemberID wire.MemberID
	// Shards is empty until the first placement.
	Shards          []assignment.Shard
	Bans            BanList
	RetentionPolicy wire.RetentionPolicy
	// UnsetRules is oldest first.
	UnsetRules []UnsetRule `json:",omitempty"`
	// Purges and Timelines are oldest first.
	Purges    []assignment.Purge `json:",omitempty"`
	Timelines []Timeline         `json:",omitempty"`
	// EndedPurges is sorted by shard.
	EndedPurges []assignment.EndedPurge `json:",omitempty"`
	// RollbackWitness is the first broker that has proved a rollback of the catalog. Only a rebuild clears it.
	RollbackWitness string `json:",omitempty"`
}

// Incarnation identifies one process start of a broker.
type Incarnation struct {
	// DirectoryID is random per data directory and is also the broker's Raft server ID.
	DirectoryID uint64
	// StartCount orders the processes that have held the data directory's lock.
	StartCount uint64
}

// IsSuccessorOf reports whether i holds the lock that other held earlier, which proves other gone.
func (i Incarnation) IsSuccessorOf(other Incarnation) bool {
	return i.DirectoryID == other.DirectoryID && i.StartCount > other.StartCount
}

// Broker is the record of one broker name and its latest incarnation.
type Broker struct {
	Incarnation
	Info wire.NodeInfo
	// Draining is the operator's request to move all replicas away. It outlives restarts.
	Draining bool
	// Down is set while the broker has been unreachable for longer than the repair delay, or
	// partitioned from its peers.
	Down bool
	// Lost is the operator's declaration that this incarnation will never return. It implies Down.
	Lost     bool
	Shutdown ShutdownPhase `json:",omitempty"`
}

// Predecessor is an incarnation whose name a later one has taken.
type Predecessor struct {
	Incarnation
	Node wire.NodeID
	Name string
	// Gone is set once the process is provably gone or declared lost. Until then it may still be running.
	Gone bool
}

// Change is the difference between two consecutive states. It is both the Raft log entry and the
// update that brokers receive.
type Change struct {
	// Version is the version of the resulting State.
	Version uint64
	// Brokers and Predecessors are inserted, or replace the record with the same name or node ID.
	Brokers        []Broker
	Predecessors   []Predecessor
	RemovedBrokers []string
	// FinalizedVersion raises State.FinalizedVersion unless it is 0.
	FinalizedVersion int
	// BannedSubject is added to State.Bans and UnbannedSubject removed, unless they are empty.
	BannedSubject, UnbannedSubject string
	// RetentionRule is set, or unset if its Retention is 0, unless its Filter is empty.
	RetentionRule wire.RetentionRule
	// RuleUnixSeconds is the time of the change of RetentionRule.
	RuleUnixSeconds int64
	// Purge, which may be nil, is added to State.Purges. EndedPurges has the versions of those to delete.
	Purge       *assignment.Purge
	EndedPurges []uint64
	// NewTimelineID starts a Timeline unless it is 0, and RollbackWitness is stored unless it is empty.
	NewTimelineID   uint64
	RollbackWitness string
	// HasLoss advances State.LossVersion.
	HasLoss      bool
	NextMemberID wire.MemberID
	Shards       []ShardChange
}

// ShardChange replaces one shard's record.
type ShardChange struct {
	ID    wire.ShardID
	Shard assignment.Shard
}

// NewState returns the state of a new cluster, which is finalized.
func NewState(cluster wire.Cluster, founderCount int) *State {
	return &State{Version: 1, Cluster: cluster, FinalizedVersion: wire.PeerProtocolVersion, FounderCount: founderCount, NextMemberID: 1}
}

// GetEpoch returns the number of the catalog lifetime that issued version. It starts at 0.
func GetEpoch(version uint64) uint64 { return version >> assignment.EpochShift }

func (s *State) newChange() *Change {
	return &Change{Version: s.Version + 1, NextMemberID: s.NextMemberID}
}

func (c *Change) addMember(node wire.NodeID) wire.Member {
	c.NextMemberID++
	return wire.Member{ID: c.NextMemberID - 1, Node: node}
}

// Apply returns the state after change. It fails if change was planned for another version.
func (s *State) Apply(change *Change) (*State, error) {
	if change.Version != s.Version+1 {
		return nil, fmt.Errorf("change to version %d does not follow state version %d", change.Version, s.Version)
	}
	next := *s
	next.Version, next.NextMemberID = change.Version, change.NextMemberID
	next.FinalizedVersion = max(s.FinalizedVersion, change.FinalizedVersion)
	if change.HasLoss {
		next.LossVersion = change.Version
	}
	next.applyBrokers(change)
	next.applyBans(change)
	next.applyRetention(change)
	next.applyPurges(change)
	next.applyTimeline(change)
	if len(change.Shards) > 0 {
		next.Shards = make([]assignment.Shard, s.Cluster.ShardCount)
		copy(next.Shards, s.Shards)
		for _, shardChange := range change.Shards {
			if int(shardChange.ID) >= len(next.Shards) {
				return nil, fmt.Errorf("change to version %d names shard %d of %d", change.Version, shardChange.ID, len(next.Shards))
			}
			next.Shards[shardChange.ID] = shardChange.Shard
		}
	}
	next.applyPredecessors(change)
	return &next, nil
}

func (s *State) applyBrokers(change *Change) {
	if len(change.Brokers)+len(change.RemovedBrokers) == 0 {
		return
	}
	s.Brokers = slices.DeleteFunc(slices.Clone(s.Brokers), func(broker Broker) bool {
		return slices.Contains(change.RemovedBrokers, broker.Info.Name)
	})
	hasDirectoryChanged := len(change.RemovedBrokers) > 0
	for _, broker := range change.Brokers {
		index, exists := s.findBrokerIndex(broker.Info.Name)
		if !exists {
			s.Brokers = slices.Insert(s.Brokers, index, Broker{})
		}
		hasDirectoryChanged = hasDirectoryChanged || s.Brokers[index].Info != broker.Info
		s.Brokers[index] = broker
	}
	if hasDirectoryChanged {
		s.DirectoryVersion = change.Version
	}
}

// applyPredecessors merges the changed predecessors and drops those without a member on record.
func (s *State) applyPredecessors(change *Change) {
	if len(s.Predecessors)+len(change.Predecessors) == 0 {
		return
	}
	unlisted := s.collectMemberNodes()
	var predecessors []Predecessor
	for _, predecessor := range slices.Concat(change.Predecessors, s.Predecessors) {
		if unlisted[predecessor.Node] {
			delete(unlisted, predecessor.Node)
			predecessors = append(predecessors, predecessor)
		}
	}
	s.Predecessors = predecessors
}

// collectMemberNodes returns the incarnations that have a member on record.
func (s *State) collectMemberNodes() map[wire.NodeID]bool {
	nodes := make(map[wire.NodeID]bool, len(s.Brokers))
	for index := range s.Shards {
		for _, member := range s.Shards[index].Members {
			nodes[member.Node] = true
		}
	}
	return nodes
}

func (s *State) findBrokerIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(s.Brokers, name, func(broker Broker, name string) int {
		return cmp.Compare(broker.Info.Name, name)
	})
}

// FindBroker returns the record of the named broker.
func (s *State) FindBroker(name string) (Broker, bool) {
	if index, exists := s.findBrokerIndex(name); exists {
		return s.Brokers[index], true
	}
	return Broker{}, false
}

// BuildDirectory lists the latest incarnation of every broker.
func (s *State) BuildDirectory() wire.Directory {
	directory := wire.Directory{Version: s.DirectoryVersion, Brokers: make([]wire.NodeInfo, len(s.Brokers))}
	for index, broker := range s.Brokers {
		directory.Brokers[index] = broker.Info
	}
	return directory
}

// BuildTable returns the state as brokers need it. The table shares the state's immutable shards.
func (s *State) BuildTable() *assignment.Table {
	table := &assignment.Table{Version: s.Version, Directory: s.BuildDirectory(), FinalizedVersion: s.GetFinalizedVersion(), Shards: s.Shards, RetentionPolicy: s.RetentionPolicy}
	table.Purges, table.EndedPurges = s.Purges, s.EndedPurges
	for _, broker := range s.Brokers {
		if broker.Down {
			table.DownBrokers = append(table.DownBrokers, broker.Info.ID)
		}
		if broker.Lost {
			table.LostBrokers = append(table.LostBrokers, broker.Info.ID)
		}
		if broker.Shutdown != ShutdownNone {
			table.StoppingBrokers = append(table.StoppingBrokers, broker.Info.ID)
		}
	}
	return table
}

// Rebuild returns the first state of a new catalog epoch, with the named brokers declared lost.
// Changes after s may have been committed and forgotten, so every counter moves past their range and
// every target is reissued, in case a group has adopted a forgotten one.
func (s *State) Rebuild(epoch uint64, lostNames []string) (*State, error) {
	if epoch <= GetEpoch(s.Version) {
		return nil, fmt.Errorf("catalog epoch %d does not exceed the state's epoch %d", epoch, GetEpoch(s.Version))
	}
	base := *s
	base.Version = epoch << assignment.EpochShift
	base.DirectoryVersion, base.Bans.Version, base.RetentionPolicy.Version = base.Version, base.Version, base.Version
	base.NextMemberID, base.RollbackWitness = wire.MemberID(base.Version), ""
	change := base.newChange()
	for _, name := range lostNames {
		broker, err := s.getBroker(name)
		if err != nil {
			return nil, err
		}
		s.declarePredecessorsLost(name, change)
		declareBrokerLost(broker, change)
	}
	for id, shard := range s.Shards {
		shard.TargetVersion = change.Version
		change.Shards = append(change.Shards, ShardChange{ID: wire.ShardID(id), Shard: shard})
	}
	return base.Apply(change)
}
