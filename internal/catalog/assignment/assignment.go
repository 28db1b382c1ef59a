// Package assignment defines what the catalog tells a broker and what a broker reports back. The
// values cross goroutines and are immutable once built.
package assignment

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The levels of a broker's memory use, in percent of its limit.
const (
	// RefusalPercent is the part that clients share. From there, every publish to the broker's shards is refused.
	RefusalPercent = 80
	// PlacementPercent is the most that new replicas may fill. It is just below the level from which the heaviest
	// clients are refused (fairshare.Pool.AdmitsAnyone), because messages expire in steps.
	PlacementPercent = RefusalPercent*7/8 - 2
	// RestartPercent is the most at which a restarted broker gets all of its own replicas back. It covers a
	// broker that was full, with the entries that were in flight then.
	RestartPercent = RefusalPercent + 3
)

// Table is the catalog's state as brokers need it. A broker ignores a Table whose Version is not
// higher than the last one, so it never re-creates a member that it has destroyed.
type Table struct {
	Version   uint64         `json:"version"`
	Directory wire.Directory `json:"directory"`
	// FinalizedVersion is the peer protocol version that every node speaks.
	FinalizedVersion int `json:"finalized_version,omitempty"`
	// DownBrokers are the brokers in Directory that are excluded from the placement as unreachable or partitioned.
	DownBrokers     []wire.NodeID        `json:"down_brokers,omitempty"`
	RetentionPolicy wire.RetentionPolicy `json:"retention_policy,omitzero"`
	// StoppingBrokers take part in a shutdown of the cluster.
	StoppingBrokers []wire.NodeID `json:"stopping_brokers,omitempty"`
	// LostBrokers are the brokers in Directory that `recover` has declared lost.
	LostBrokers []wire.NodeID `json:"lost_brokers,omitempty"`
	// Purges are those that some broker has yet to apply, the oldest first.
	Purges []Purge `json:"purges,omitempty"`
	// EndedPurges is sorted by shard.
	EndedPurges []EndedPurge `json:"ended_purges,omitempty"`
	// Shards is indexed by shard ID. It is empty until enough machines have joined.
	Shards []Shard `json:"shards"`
}

// Shard is the catalog's record of one group.
type Shard struct {
	Generation wire.Generation `json:"generation"`
	// Recreated is set unless Generation is the shard's first in this cluster.
	Recreated bool `json:"recreated,omitempty"`
	// StoppedGeneration is the previous generation if a file proves that a shutdown has ended it, and otherwise 0.
	StoppedGeneration wire.Generation `json:"stopped_generation,omitempty"`
	// Founders is the generation's first configuration, in order of leader preference.
	Founders []wire.Member `json:"founders"`
	// Members are the members on record. A broker holds a replica for each one that names its NodeID,
	// at most one per shard, and the leader replicates to all of them. A member outside Target may be
	// deleted once a leader reports Converged for the current TargetVersion and every Target member
	// reports no missing bytes (or the member itself is dead).
	Members []wire.Member `json:"members"`
	// Target is the intended configuration, a subset of Members in order of leader preference. The
	// leader adopts it by joint consensus once the new members have caught up, and then transfers
	// leadership to its first member that is in sync.
	Target []wire.Member `json:"target"`
	// TargetVersion increases whenever Target or its order changes. It is 0 while Target is Founders.
	// A leader never adopts a target older than its configuration.
	TargetVersion uint64 `json:"target_version"`
	// Fenced orders every member to refuse this generation permanently. Fenced replicas serve reads.
	Fenced bool `json:"fenced,omitempty"`
	// CommittedTerm and CommittedIndex name the last entry that the reports before the fence prove committed, which
	// no member may have known.
	CommittedTerm  uint64 `json:"committed_term,omitempty"`
	CommittedIndex uint64 `json:"committed_index,omitempty"`
	// Survivors are the brokers that were fenced in the previous generation, and that one's survivors if it was still
	// inheriting. They serve its messages until the retention window has passed. A later process of a member or of a
	// survivor takes its place, if it has files.
	Survivors []wire.NodeID `json:"survivors,omitempty"`
	// StateOnlySurvivors are the survivors whose files have no messages, or that were too late with theirs and have yet
	// to read them. No reader waits for them.
	StateOnlySurvivors []wire.NodeID `json:"state_only_survivors,omitempty"`
	// EarlierSurvivors may still serve messages of the generations before the previous one, or have copied a stopped
	// generation as members. Nothing is inherited from them.
	EarlierSurvivors []wire.NodeID `json:"earlier_survivors,omitempty"`
	// AbsentMembers had not returned from a shutdown when a later generation started. Their successors join
	// EarlierSurvivors, since their files are further copies of the messages.
	AbsentMembers []wire.NodeID `json:"absent_members,omitempty"`
	// Inherits means that the generation starts with the retained messages and the records of its most
	// advanced survivor. Only a finalized cluster sets it.
	Inherits bool `json:"inherits,omitempty"`
	// HasInherited records the end of that inheritance, which the members' reports show only while they live.
	HasInherited bool `json:"has_inherited,omitempty"`
	// LossUnixSeconds is the time of that end if it has lacked a survivor's state, and otherwise 0.
	LossUnixSeconds int64 `json:"loss_unix_seconds,omitempty"`
	// HasMovedArchives is set once a holder was dropped because the target had all archives. A broker that is neither a
	// holder nor a member then releases its own. It needs wire.Version7.
	HasMovedArchives bool `json:"moved_archives,omitempty"`
	// ArchiveDelaySeconds is the highest ReplicaReport.ArchiveDelaySeconds of the generation.
	ArchiveDelaySeconds int64 `json:"archive_delay_seconds,omitempty"`
}

// EpochShift places the catalog epoch in the high bits of versions and member IDs, so that a rebuilt
// catalog exceeds every value that its predecessor can have issued.
const EpochShift = 32

// ListArchiveHolders returns the brokers that may have messages of earlier generations, in a new slice.
func (s *Shard) ListArchiveHolders() []wire.NodeID {
	return slices.Concat(s.Survivors, s.EarlierSurvivors)
}

// Report is one broker's state.
type Report struct {
	Node wire.NodeID `json:"node"`
	// TableVersion is the Version of the Table that the broker has applied.
	TableVersion     uint64 `json:"table_version"`
	MemoryBytes      int64  `json:"memory_bytes"`
	MemoryLimitBytes int64  `json:"memory_limit_bytes"`
	// CompleteBytes is the memory that counts toward refusals once the broker's replicas are complete, and
	// ReplicaBytes the part of each element of Replicas.
	CompleteBytes int64   `json:"complete_bytes,omitempty"`
	ReplicaBytes  []int64 `json:"replica_bytes,omitempty"`
	// FinalizedVersion is the highest one that the broker knows of.
	FinalizedVersion int `json:"finalized_version,omitempty"`
	// PurgedVersion is the Table version through which all of the broker's replicas and archives have applied each Purge.
	PurgedVersion uint64 `json:"purged_version,omitempty"`
	// UnsavedPurgeVersion is the Version of the oldest Purge that one of the broker's files lacks, or 0.
	UnsavedPurgeVersion uint64 `json:"unsaved_purge_version,omitempty"`
	// SavedShards is sorted by shard.
	SavedShards []SavedShard `json:"saved_shards,omitempty"`
	// EarlierStates is sorted by shard.
	EarlierStates []EarlierState `json:"earlier_states,omitempty"`
	// LoadingBytes is the size of the archives' messages that the broker has yet to read from its files.
	LoadingBytes int64 `json:"loading_bytes,omitempty"`
	// UnlinkedBrokers are the brokers in the directory with which this one has no session.
	UnlinkedBrokers []wire.NodeID `json:"unlinked_brokers,omitempty"`
	// IsNetworkCongested is set while the round trips between most machines are long.
	IsNetworkCongested bool `json:"network_congested,omitempty"`
	// HasFastLinks is set while no queue explains the end of a session.
	HasFastLinks bool `json:"fast_links,omitempty"`
	// BusyPercent is the share of about the last second in which the event loop worked, and QueueingMargin the time that
	// queues can add to a round trip. Earlier releases leave both 0.
	BusyPercent    int           `json:"busy_percent,omitempty"`
	QueueingMargin time.Duration `json:"queueing_margin,omitempty"`
	// ThroughputPercent is the rate of live replication, relative to all that the broker could receive during a recent
	// backfill. It is 0 without one.
	ThroughputPercent int `json:"throughput_percent,omitempty"`
	// HasFullSources is set while the broker's backfill backs off from half of its sources or more.
	HasFullSources bool `json:"has_full_sources,omitempty"`
	// HeardBrokers are the sorted broker processes to which this one, or a gateway linked to it, has a session.
	HeardBrokers []wire.NodeID `json:"heard_brokers,omitempty"`
	// DiskError is the reason why the broker cannot use its data directory, and so cannot vote in the catalog.
	DiskError string `json:"disk_error,omitempty"`
	// HasSlowDisk is set while the data directory works, but would delay an election of the catalog.
	HasSlowDisk bool `json:"slow_disk,omitempty"`
	// IsStopping is set from before the admission of the broker's stop until its exit.
	IsStopping bool `json:"stopping,omitempty"`
	// IsRestored is set if the operator has declared the files of SavedShards a backup.
	IsRestored bool `json:"restored,omitempty"`
	// Replicas is sorted by shard and omits those of earlier generations.
	Replicas []ReplicaReport `json:"replicas"`
	// Archives is sorted by shard. Every broker sets ListsArchives, so its absence means that there is no report.
	Archives      []ArchiveReport `json:"archives,omitempty"`
	ListsArchives bool            `json:"lists_archives,omitempty"`
}

// SavedShard describes a state from a file of the broker's earlier process, which a later generation may inherit.
type SavedShard struct {
	Shard      wire.ShardID    `json:"shard"`
	Generation wire.Generation `json:"generation"`
	// IsStopped is set if the state has applied a wire.CommandStop.
	IsStopped   bool `json:"stopped,omitempty"`
	HasMessages bool `json:"messages,omitempty"`
}

// EarlierState has the sizes of an archive, or of a state from a file, for the placement.
type EarlierState struct {
	Shard wire.ShardID `json:"shard"`
	// PendingBytes is the memory of a state that is no archive yet, which Report.CompleteBytes omits. It is 0 for an
	// archive.
	PendingBytes int64 `json:"pending,omitempty"`
	// StateBytes is the part that moves to an heir, and CopiedBytes the part that each member keeps as an archive.
	StateBytes  int64 `json:"state,omitempty"`
	CopiedBytes int64 `json:"copied,omitempty"`
	// HeadBytes is what an heir stores besides StateBytes, and outside its broker's reserve.
	HeadBytes int64 `json:"heads,omitempty"`
}

// ArchiveReport describes a replica of an ended generation that still stores messages.
type ArchiveReport struct {
	Shard      wire.ShardID    `json:"shard"`
	Generation wire.Generation `json:"generation"`
	EndOffset  uint64          `json:"end_offset"`
	// IsIncomplete is set if unexpired messages before EndOffset are missing.
	IsIncomplete bool `json:"incomplete,omitempty"`
}

// ReplicaReport is one replica's state.
type ReplicaReport struct {
	Shard      wire.ShardID    `json:"shard"`
	Generation wire.Generation `json:"generation"`
	Member     wire.MemberID   `json:"member"`
	Term       uint64          `json:"term"`
	// Leader is the leader that this replica is in contact with, itself included, or 0.
	Leader wire.MemberID `json:"leader,omitempty"`
	// LastTerm and LastIndex name the last log entry. They are set only while Leader is 0.
	LastTerm  uint64 `json:"last_term,omitempty"`
	LastIndex uint64 `json:"last_index,omitempty"`
	// FloorTerm and FloorIndex are set likewise. The replica votes for no log that ends before that entry, its own included.
	FloorTerm  uint64 `json:"floor_term,omitempty"`
	FloorIndex uint64 `json:"floor_index,omitempty"`
	// LostLeader is set likewise, if this replica was in contact with the leader of Term.
	LostLeader wire.MemberID `json:"lost_leader,omitempty"`
	// Voters and OldVoters are the replica's latest configuration. Voters is empty on a learner that
	// has no state yet, and OldVoters is empty unless the configuration is joint.
	Voters    []wire.MemberID `json:"voters,omitempty"`
	OldVoters []wire.MemberID `json:"old_voters,omitempty"`
	// TargetVersion is the version of the target that the latest configuration came from.
	TargetVersion uint64 `json:"target_version,omitempty"`
	// Converged is set by a leader whose latest configuration is committed and not joint.
	Converged bool `json:"converged,omitempty"`
	// KeepsLeadership is set by a leader that makes no transfer because every preferred member was slow recently.
	KeepsLeadership bool `json:"keeps_leadership,omitempty"`
	// InSync is set by a leader: the members, itself included, that follow its log.
	InSync []wire.MemberID `json:"in_sync,omitempty"`
	Fenced bool            `json:"fenced,omitempty"`
	// IsDiverged is set if the replica's state differed from its leader's at their last comparison.
	IsDiverged bool `json:"diverged,omitempty"`
	// IsInheriting is set until the replica has all that its generation inherits.
	IsInheriting bool `json:"inheriting,omitempty"`
	// HasMissedStop is set if the inheritance has ended without the final state of Shard.StoppedGeneration.
	HasMissedStop bool `json:"missed_stop,omitempty"`
	// ArchiveDelaySeconds is the time, rounded down, for which the archives have not aged since the generation's start.
	ArchiveDelaySeconds int64 `json:"archive_delay_seconds,omitempty"`
	// HasLostMessages is set while the retention window has messages that the backfill found on no member.
	HasLostMessages bool `json:"lost_messages,omitempty"`
	// HasArchivedMessages is set if the broker has a stopped archive with unexpired messages. HasAllArchives means that
	// no other broker can have a message of an earlier generation that it lacks. Both need wire.Version7.
	HasArchivedMessages bool `json:"archived_messages,omitempty"`
	HasAllArchives      bool `json:"all_archives,omitempty"`
	// RetainedBytes is the size of the retention window. MissingBytes await backfill, there or in a stopped archive. It
	// is at least 1 until such a copy has started, and until it is saved.
	RetainedBytes int64 `json:"retained_bytes,omitempty"`
	MissingBytes  int64 `json:"missing_bytes,omitempty"`
}
