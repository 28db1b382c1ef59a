package replica

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// StateMachine is a group's application. Its methods must not call Group.Propose.
type StateMachine interface {
	// Apply runs one committed entry, which is valid only during the call. If acknowledge is set,
	// this replica answers the proposal.
	Apply(entry *wire.Entry, acknowledge bool)
	// BeginHint returns the lookup of what the Apply of command will need. Unless that is 0, FinishHint turns it into
	// the wire.Entry.Hint before the entry is sent, so that the cache misses of many lookups overlap.
	BeginHint(command []byte) (lookup uint64)
	FinishHint(lookup uint64) (hint uint64)
	// IsSnapshotLong reports whether the encoding would delay the readers for longer than their move to another member.
	IsSnapshotLong() bool
	// NewSnapshotWriter starts to encode the state. No entry is applied while the writer is in use.
	NewSnapshotWriter() SnapshotWriter
	// NewSnapshotReader starts to decode a state. Entries may be applied while the reader is in use.
	NewSnapshotReader() SnapshotReader
	// HandleGroupChange is called when the leader, the members or the commit points may have changed.
	HandleGroupChange()
	// CanLead reports whether node would serve the group as well as this one. It only delays the
	// transfers that balance the leaderships.
	CanLead(node wire.NodeID) bool
}

// NoOpBuilder is a StateMachine that chooses a new leader's first command, which is otherwise a tick.
type NoOpBuilder interface {
	BuildNoOp() []byte
}

type role uint8

const (
	roleFollower role = iota
	rolePreCandidate
	roleCandidate
	roleLeader
	// roleFenced is final: the member takes no further part in its generation.
	roleFenced
)

// foundingIndex is the founders' first log index. A learner starts below it, so that it always
// receives a snapshot, and with it a configuration.
const foundingIndex = 1

// Group is this broker's replica of one shard. The fields that each entry uses come first, up to log.terms.
type Group struct {
	set        *Set
	machine    StateMachine
	shard      wire.ShardID
	role       role
	generation wire.Generation
	self       wire.Member
	term       uint64
	// leader is set while this member is the leader or is in contact with it.
	leader     wire.Member
	leadership *leadership
	following  following
	// hasReaders is set while a delivery may wait for this replica to learn of a commit.
	hasReaders bool
	// isHalted is set after a panic in Apply, which may have left the state inconsistent.
	isHalted bool
	// While isApplyPaused is set, the member only notes the commits in deferredCommitIndex.
	isApplyPaused bool
	voters        voterSummary

	// commitIndex is also the last applied index: entries are applied as they commit.
	commitIndex uint64
	// acknowledgeIndex is the index up to which this replica answers the proposals that it applies.
	acknowledgeIndex uint64
	// Log time is storedLogTime plus the node's running time since storedAt.
	storedLogTime, storedAt time.Duration
	log                     log

	// Only setConfigurations changes configurations.
	configurations      configurationHistory
	deferredCommitIndex uint64
	// missedIndex is the first entry that this member lacked when it last discarded a snapshot with ErrNoRoom.
	missedIndex uint64
	election    election
	voteFloor   logPosition
	record      *assignment.Shard
	// countedLogBytes is the group's part of Set.totalLogBytes.
	countedLogBytes int
	// reported is the last report, whose immutable lists the next one shares if they are unchanged.
	reported assignment.ReplicaReport
}

// GetLeader returns the leader that this member is in contact with, or the zero Member.
func (g *Group) GetLeader() wire.Member { return g.leader }

// IsLeader reports whether this member leads.
func (g *Group) IsLeader() bool { return g.role == roleLeader }

// HasState reports whether the member is a founder or has received a snapshot.
func (g *Group) HasState() bool { return g.commitIndex >= foundingIndex }

// GetCommitIndex returns the index of the last applied entry.
func (g *Group) GetCommitIndex() uint64 { return g.commitIndex }

// GetLastIndex returns the index of the last entry in the log.
func (g *Group) GetLastIndex() uint64 { return g.log.lastIndex }

// GetTerm returns the current term.
func (g *Group) GetTerm() uint64 { return g.term }

// GetLogTime returns the shard's clock. On a follower it lags the leader's by the replication delay.
// It stands still without a leader, because nothing could keep a subscribed topic from expiring then.
func (g *Group) GetLogTime() time.Duration {
	if g.leader.ID == 0 {
		return g.storedLogTime
	}
	return g.storedLogTime + g.set.GetRunningTime() - g.storedAt
}

// SetHasReaders says whether deliveries wait for this replica. It then gets the entries and
// the commit index at once rather than with later traffic.
func (g *Group) SetHasReaders(hasReaders bool) {
	hadReaders := g.hasReaders
	g.hasReaders = hasReaders
	if hasReaders != hadReaders {
		g.sendProgress(0, stream.Deferred)
	}
}

// TrimLog releases log capacity that was not used since the last call, and returns the capacity.
func (g *Group) TrimLog() int {
	g.log.trim()
	g.set.totalLogBytes += len(g.log.data) - g.countedLogBytes
	g.countedLogBytes = len(g.log.data)
	return cap(g.log.data)
}

// GetRecord returns the catalog's latest record of the group.
func (g *Group) GetRecord() *assignment.Shard { return g.record }

// Update adopts the catalog's latest record of the group's generation, and reports whether it differs.
func (g *Group) Update(record *assignment.Shard) (isChanged bool) {
	previous := g.record
	g.record = record
	isChanged = previous.TargetVersion != record.TargetVersion || previous.Fenced != record.Fenced ||
		!slices.Equal(previous.Members, record.Members) || !slices.Equal(previous.Survivors, record.Survivors)
	switch {
	case record.Fenced:
		g.fence()
		if record.CommittedIndex > g.commitIndex && g.log.contains(record.CommittedIndex, record.CommittedTerm) {
			g.commitThrough(record.CommittedIndex)
		}
	case isChanged && g.role == roleLeader:
		g.updateFollowers()
	}
	return isChanged
}

// fence ends the member's part in its generation.
func (g *Group) fence() {
	if g.role != roleFenced {
		g.becomeFollower(g.term)
		g.role = roleFenced
	}
}

// BuildReport returns the group's part of a broker's report.
func (g *Group) BuildReport() assignment.ReplicaReport {
	latest := g.configurations.getLatest()
	report := assignment.ReplicaReport{
		Shard: g.shard, Generation: g.generation, Member: g.self.ID, Term: g.term, Leader: g.leader.ID,
		Voters: shareList(g.reported.Voters, g.set.listIDs(latest.Voters)), OldVoters: shareList(g.reported.OldVoters, g.set.listIDs(latest.OldVoters)),
		TargetVersion: latest.TargetVersion,
		Fenced:        g.role == roleFenced,
	}
	if g.leader.ID == 0 {
		report.LastTerm, report.LastIndex = g.log.lastTerm, g.log.lastIndex
		report.FloorTerm, report.FloorIndex = g.voteFloor.term, g.voteFloor.index
		report.LostLeader = g.election.termLeader
	}
	if g.role == roleLeader {
		report.Converged = g.isConfigurationCommitted() && !latest.isJoint()
		report.KeepsLeadership = g.arePreferredMembersRecovering()
		report.InSync = shareList(g.reported.InSync, g.selectMembers(g.set.memberIDs[:0], (*follower).isCaughtUp))
	}
	g.reported = report
	return report
}

// shareList returns previous if it equals current, and otherwise a copy of current.
func shareList(previous, current []wire.MemberID) []wire.MemberID {
	if slices.Equal(previous, current) {
		return previous
	}
	return append([]wire.MemberID(nil), current...)
}

// listIDs returns scratch space.
func (s *Set) listIDs(members []wire.Member) []wire.MemberID {
	s.memberIDs = s.memberIDs[:0]
	for _, member := range members {
		s.memberIDs = append(s.memberIDs, member.ID)
	}
	return s.memberIDs
}

// makeHeader is inlined, so its result stays on the stack. A value would be copied there with wide loads,
// which wait for all earlier stores (journal/cost-per-publish.md).
func (g *Group) makeHeader(to wire.MemberID) *wire.GroupHeader {
	return &wire.GroupHeader{
		Shard: g.shard, Generation: g.generation, To: to, From: g.self.ID, Term: g.term, MayBeShort: true,
	}
}

// sendSignal sends a frame that has only a header.
func (g *Group) sendSignal(link *session, to wire.MemberID, frameType wire.Type) {
	header := g.makeHeader(to)
	link.Commit(wire.EndFrame(header.Begin(link.Buffer(0), frameType)), stream.Immediate)
}

// handleTimer runs when the deadline given to Set.schedule has passed.
func (g *Group) handleTimer() {
	switch {
	case g.isHalted:
		g.fence()
	case g.role == roleLeader:
		g.tickLeader()
	case g.role == roleFenced:
	case g.leader.ID == 0:
		g.startPreVote()
	default:
		g.challengeLeader()
	}
}

func (g *Group) handleLinkChange(node wire.NodeID, link *session) {
	switch {
	case g.role == roleLeader:
		g.setFollowerLink(node, link)
	case g.role == roleFenced:
	case link == nil && g.leader.Node == node:
		g.loseLeader()
	case g.leader.ID != 0:
	case link != nil, g.role == roleFollower && slices.ContainsFunc(g.record.Target, func(m wire.Member) bool { return m.Node == node }):
		// A quorum may have become reachable, or the member that was expected to campaign has failed too.
		g.scheduleCampaign()
	}
}
