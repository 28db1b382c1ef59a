package replica

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// timerResolution is the shortest time between two scans of the groups' deadlines.
const timerResolution = 2 * time.Millisecond

// Link is a session with another broker. stream.Conn describes its send queue.
type Link interface {
	GetVersion() int
	Buffer(sizeHint int) []byte
	Commit(buffer []byte, urgency stream.Urgency)
	CountQueuedBytes() int
	// HasCatchUpCredit is false while too many of the bytes of RecordCatchUp are in flight.
	HasCatchUpCredit() bool
	RecordCatchUp(byteCount int)
	// HasBacklog and CountSpareBytes limit the frames that nothing waits for. RecordCatchUp lowers the latter, which
	// is math.MaxInt unless one end is short of capacity.
	HasBacklog() bool
	CountSpareBytes() int
	// CountPacedBytes is at least CountSpareBytes, and permits a short queue during a backlog too.
	CountPacedBytes() int
	// HasQueue reports whether frames wait longer on this link than on most others.
	HasQueue() bool
	// EstimateRoundTrip returns the current round trip, which includes the queues.
	EstimateRoundTrip() time.Duration
	// IsSuspected reports whether the broker has just been far slower than the others.
	IsSuspected() bool
	// IsQuarantined reports whether the broker has stayed slow, or did so too recently to be relied on.
	IsQuarantined() bool
	// IsOverdue reports that the peer is probably down, although its session has not ended.
	IsOverdue() bool
	// IsRecovering reports whether the broker was quarantined too recently to take leaderships back.
	IsRecovering() bool
	// IsFasterThanThisHost reports whether most of the broker's links are fast, while this host is a slow outlier.
	IsFasterThanThisHost() bool
}

// FrameTypes lists the frames that Set.HandleFrame takes.
var FrameTypes = []wire.Type{
	wire.TypeAppend, wire.TypeShortAppend, wire.TypeProgress, wire.TypeShortProgress, wire.TypeVoteRequest, wire.TypeVoteReply,
	wire.TypeStepDown, wire.TypeCampaignNow, wire.TypeSnapshotChunk, wire.TypeReceipt,
}

func isAppend(frameType wire.Type) bool {
	return frameType == wire.TypeAppend || frameType == wire.TypeShortAppend
}

// Statistics are a Set's counters.
type Statistics struct {
	CommittedEntryCount uint64
	ElectionCount       uint64
	SnapshotCount       uint64
	BypassCount         uint64
	LeaderCount         int
}

// Set holds one broker's groups and batches their work, so that everything bound for one peer in one
// loop iteration shares a write.
type Set struct {
	clock  *stream.Clock
	random *rand.Rand
	logger *slog.Logger
	links  map[wire.NodeID]*session
	// warmUntil is the end of each link's linkWarmUp.
	warmUntil map[wire.NodeID]time.Duration
	// groups and deadlines are indexed by shard.
	groups           []*Group
	deadlines        []time.Duration
	earliestDeadline time.Duration

	// unsent lists the leaders with something to broadcast.
	unsent []*Group
	hints  []unfinishedHint
	// unanswered lists the sessions that may have a receipt to send.
	unanswered []*session
	reports    reportQueue
	catchUps   catchUpQueue
	quarantine quarantineState
	// nextTransferAt paces leadership transfers, each of which moves a shard's feeds.
	nextTransferAt time.Duration
	// isLeaving is set by SetYielding, and isStopping by Leave.
	isLeaving, isStopping bool
	roundTripMargin       time.Duration
	// frozenTime is the result of GetRunningTime while isTimeFrozen is set, and skippedTime its lag otherwise.
	frozenTime, skippedTime time.Duration
	isTimeFrozen            bool
	// totalLogBytes sums the groups' log sizes as of their last TrimLog.
	totalLogBytes, logLimitBytes int

	// Scratch space, so that the message path does not allocate.
	receivedAppend wire.Append
	appliedEntry   wire.Entry
	memberIDs      []wire.MemberID
	prefetch       prefetchState

	statistics Statistics
}

// NewSet returns a Set without groups.
func NewSet(shardCount int, clock *stream.Clock, random *rand.Rand, logger *slog.Logger) *Set {
	s := &Set{
		clock: clock, random: random, logger: logger, logLimitBytes: maxTotalLogBytes,
		links: make(map[wire.NodeID]*session), warmUntil: make(map[wire.NodeID]time.Duration),
		groups: make([]*Group, shardCount), deadlines: make([]time.Duration, shardCount), earliestDeadline: stream.Never,
	}
	for shard := range s.deadlines {
		s.deadlines[shard] = stream.Never
	}
	return s
}

// GetStatistics returns the current counters.
func (s *Set) GetStatistics() Statistics { return s.statistics }

// SetRoundTripMargin extends the timeouts by margin for each round trip that they cover.
func (s *Set) SetRoundTripMargin(margin time.Duration) { s.roundTripMargin = margin }

// SetMemoryLimit takes that of the broker, of which the logs keep a part for followers that are behind.
func (s *Set) SetMemoryLimit(limitBytes int64) {
	s.logLimitBytes = int(min(limitBytes/logMemoryDivisor, maxTotalLogBytes))
}

// AddGroup creates self's replica: a founder if record lists it as one, and otherwise an empty learner.
func (s *Set) AddGroup(shard wire.ShardID, self wire.Member, record *assignment.Shard, machine StateMachine) *Group {
	if s.groups[shard] != nil {
		invariant.Panicf("shard %d already has member %d", shard, s.groups[shard].self.ID)
	}
	g := &Group{set: s, machine: machine, shard: shard, generation: record.Generation, self: self, record: record}
	var first configuration
	if containsMember(record.Founders, self.ID) {
		g.commitIndex, first.index, first.Voters = foundingIndex, foundingIndex, record.Founders
	}
	g.setConfigurations(configurationHistory{first})
	g.log.reset(g.commitIndex, 0)
	s.groups[shard] = g
	g.scheduleCampaign()
	return g
}

// RemoveGroup fences and forgets a replica.
func (s *Set) RemoveGroup(g *Group) {
	g.fence()
	s.groups[g.shard] = nil
	s.totalLogBytes -= g.countedLogBytes
}

// HandlePeerUp starts to use a new session with a broker.
func (s *Set) HandlePeerUp(node wire.NodeID, link Link) {
	opened := &session{Link: link}
	s.links[node], s.warmUntil[node] = opened, s.clock.Now+linkWarmUp
	s.notifyGroups(node, opened)
}

// HandlePeerDown reports the end of a session, and so the possible loss of frames.
func (s *Set) HandlePeerDown(node wire.NodeID) {
	delete(s.links, node)
	delete(s.warmUntil, node)
	s.notifyGroups(node, nil)
}

func (s *Set) notifyGroups(node wire.NodeID, link *session) {
	for _, g := range s.groups {
		if g != nil {
			g.handleLinkChange(node, link)
		}
	}
}

// Leave is SetYielding(true) for a broker that stops. It is final.
func (s *Set) Leave() {
	s.SetYielding(true)
	s.isStopping = true
}

// SetYielding transfers every leadership and asks the other leaders to route around this broker, or ends that.
func (s *Set) SetYielding(isYielding bool) {
	if s.isStopping || s.isLeaving == isYielding {
		return
	}
	s.isLeaving = isYielding
	for _, g := range s.groups {
		switch {
		case g == nil:
		case g.role == roleLeader:
			s.schedule(g, s.clock.Now)
		default:
			g.sendProgress(0, stream.Immediate)
		}
	}
}

// HandleFrame processes one of FrameTypes from a linked broker. It does not retain body.
func (s *Set) HandleFrame(sender wire.NodeID, frameType wire.Type, body []byte) error {
	if frameType == wire.TypeReceipt {
		return s.handleReceipt(sender, body)
	}
	r := wire.NewReader(body)
	var header wire.GroupHeader
	header.Read(&r, frameType)
	if err := r.Finish("group header"); err != nil {
		return err
	}
	var g *Group
	if int(header.Shard) < len(s.groups) {
		g = s.groups[header.Shard]
	}
	if g == nil || g.generation != header.Generation || g.self.ID != header.To || g.role == roleFenced {
		if isAppend(frameType) {
			return s.refuseAppend(sender, &header, &r)
		}
		return nil
	}
	if invariant.IsEnabled {
		defer g.checkInvariants()
	}
	from := wire.Member{ID: header.From, Node: sender}
	switch frameType {
	case wire.TypeAppend, wire.TypeShortAppend:
		return g.handleAppend(from, &header, &r)
	case wire.TypeProgress, wire.TypeShortProgress:
		return g.handleProgress(from, &header, &r)
	case wire.TypeVoteRequest:
		return g.handleVoteRequest(from, header.Term, &r)
	case wire.TypeVoteReply:
		return g.handleVoteReply(from, header.Term, &r)
	case wire.TypeSnapshotChunk:
		return g.handleSnapshotChunk(from, header.Term, &r)
	default:
		g.handleLeaderSignal(frameType, from, header.Term)
		return nil
	}
}

// refuseAppend answers an append for a member that does not exist.
func (s *Set) refuseAppend(sender wire.NodeID, header *wire.GroupHeader, r *wire.Reader) error {
	if err := s.receivedAppend.Read(r, header); err != nil {
		return err
	}
	s.skipReceipt(sender, s.receivedAppend.Flags)
	if link := s.links[sender]; link != nil {
		header.To, header.From = header.From, header.To
		link.sendProgress(&wire.Progress{Flags: wire.ProgressNoMember}, header, stream.Immediate)
	}
	return nil
}

// schedule makes sure that g.handleTimer runs by deadline.
func (s *Set) schedule(g *Group, deadline time.Duration) {
	s.deadlines[g.shard] = min(s.deadlines[g.shard], deadline)
	s.earliestDeadline = min(s.earliestDeadline, deadline)
}

// reschedule replaces the group's deadline, unless that is the one that fences a halted group.
func (s *Set) reschedule(g *Group, deadline time.Duration) {
	if !g.isHalted {
		s.deadlines[g.shard] = stream.Never
	}
	s.schedule(g, deadline)
}

// Poll runs the timers, sends what the groups have accumulated, and returns the next deadline.
func (s *Set) Poll() time.Duration {
	if s.clock.Now >= s.earliestDeadline {
		s.runTimers()
	}
	s.finishHints()
	// A broadcast can commit, and so append a configuration, which adds to the list.
	for index := 0; index < len(s.unsent); index++ { //nolint:intrange // The list can grow during the loop.
		s.unsent[index].broadcast()
	}
	s.unsent = s.unsent[:0]
	s.sendReceipts()
	return min(s.sendDueReports(), s.continueCatchUps(), s.earliestDeadline)
}

func (s *Set) runTimers() {
	s.earliestDeadline = stream.Never
	for shard, deadline := range s.deadlines {
		if deadline > s.clock.Now {
			s.earliestDeadline = min(s.earliestDeadline, deadline)
			continue
		}
		s.deadlines[shard] = stream.Never
		if g := s.groups[shard]; g != nil {
			g.handleTimer()
		}
	}
	s.earliestDeadline = max(s.earliestDeadline, s.clock.Now+timerResolution)
}

// SetTimeFrozen stops or continues the log time of the groups that this node leads.
func (s *Set) SetTimeFrozen(isFrozen bool) {
	s.frozenTime, s.isTimeFrozen = s.GetRunningTime(), isFrozen
	s.skippedTime = s.clock.Now - s.clock.FailoverPausedTime - s.frozenTime
}

// GetRunningTime returns the node's time without that for which it was frozen, or paused for as long as a failover.
// Shorter pauses count, since a throttled leader keeps its shards, whose lifetimes would otherwise last longer.
func (s *Set) GetRunningTime() time.Duration {
	if s.isTimeFrozen {
		return s.frozenTime
	}
	return s.clock.Now - s.clock.FailoverPausedTime - s.skippedTime
}
