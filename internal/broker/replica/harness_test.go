package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// testLink is one direction of a session.
type testLink struct {
	version     int
	isSuspected bool
	queue       []byte
	// isStalled holds the frames without ending the session.
	isStalled bool
	// isSlow and hasBacklog are the sender's opinion of the receiver.
	isSlow, hasBacklog bool
	// wasSlow is a quarantine without a suspicion.
	wasSlow  bool
	hasQueue bool
	// isSenderSlower is the other machines' opinion of the two ends.
	isSenderSlower bool
	// isPacedWindowFull stops the catch-ups that another voter could make unnecessary.
	isPacedWindowFull bool
	roundTrip         time.Duration
}

func (l *testLink) GetVersion() int                        { return cmp.Or(l.version, wire.PeerProtocolVersion) }
func (l *testLink) Buffer(int) []byte                      { return l.queue }
func (l *testLink) Commit(buffer []byte, _ stream.Urgency) { l.queue = buffer }
func (l *testLink) CountQueuedBytes() int                  { return len(l.queue) }
func (l *testLink) HasCatchUpCredit() bool                 { return true }
func (l *testLink) RecordCatchUp(int)                      {}
func (l *testLink) HasBacklog() bool                       { return l.hasBacklog }
func (l *testLink) HasQueue() bool                         { return l.hasQueue }
func (l *testLink) IsSuspected() bool                      { return l.isSlow || l.isSuspected }
func (l *testLink) IsQuarantined() bool                    { return l.isSlow || l.wasSlow }
func (l *testLink) IsFasterThanThisHost() bool             { return l.isSenderSlower }
func (l *testLink) IsRecovering() bool                     { return l.isSlow }

func (l *testLink) EstimateRoundTrip() time.Duration { return l.roundTrip }

func (l *testLink) CountPacedBytes() int {
	if l.isPacedWindowFull {
		return 0
	}
	return math.MaxInt
}

func (l *testLink) CountSpareBytes() int {
	if l.hasBacklog {
		return 0
	}
	return math.MaxInt
}

// testNode is a broker with one replica, whose state is the list of applied commands.
type testNode struct {
	cluster      *testCluster
	member       wire.Member
	set          *Set
	group        *Group
	applied      []string
	acknowledged []string
	// appliedBeforeRestore is the state that the latest snapshot replaced.
	appliedBeforeRestore []string
	isCrashed            bool
	// lacksRoom makes a member with state discard its snapshots.
	lacksRoom bool
	// hasLongSnapshot is the result of IsSnapshotLong. While isEncodingHeld is set, no encoding makes progress.
	hasLongSnapshot, isEncodingHeld bool
}

func (n *testNode) Apply(entry *wire.Entry, acknowledge bool) {
	c, index := n.cluster, n.group.commitIndex
	if previous, found := c.committed[index]; found && (previous.term != entry.Term || previous.command != string(entry.Command)) {
		c.t.Fatalf("member %d applied %q of term %d at index %d, expected %+v", n.member.ID, entry.Command, entry.Term, index, previous)
	}
	c.committed[index] = committedEntry{term: entry.Term, command: string(entry.Command)}
	if wire.CommandKind(entry.Command[0]) == wire.CommandPublish {
		n.applied = append(n.applied, string(entry.Command[1:]))
		if acknowledge {
			n.acknowledged = append(n.acknowledged, string(entry.Command[1:]))
		}
	}
}

// testSnapshot is a writer or a reader.
type testSnapshot struct {
	node *testNode
	data []byte
	// index is the writer's commit index.
	index uint64
}

func (n *testNode) IsSnapshotLong() bool { return n.hasLongSnapshot }

func (n *testNode) NewSnapshotWriter() SnapshotWriter {
	return &testSnapshot{node: n, data: []byte(strings.Join(n.applied, " ")), index: n.group.commitIndex}
}

func (n *testNode) NewSnapshotReader() SnapshotReader { return &testSnapshot{node: n} }

func (s *testSnapshot) AppendPart(buffer []byte, limitBytes int) ([]byte, bool) {
	if actual := s.node.group.commitIndex; actual != s.index {
		s.node.cluster.t.Fatalf("commitIndex = %d during a snapshot, expected %d", actual, s.index)
	}
	if s.node.isEncodingHeld {
		return buffer, false
	}
	// Even a small state takes several parts, so that faults strike between them.
	part := s.data[:min(len(s.data), limitBytes, 8+len(s.data)/2)]
	s.data = s.data[len(part):]
	return append(buffer, part...), len(s.data) == 0
}

func (s *testSnapshot) ReadPart(part []byte) error {
	if s.node.lacksRoom && s.node.group.HasState() {
		return ErrNoRoom
	}
	s.data = append(s.data, part...)
	return nil
}

func (s *testSnapshot) Install() error {
	s.node.appliedBeforeRestore, s.node.applied = s.node.applied, strings.Fields(string(s.data))
	return nil
}

func (s *testSnapshot) Discard() {}

// BeginHint gives about half of the entries a hint, so that logs have both encodings.
func (n *testNode) BeginHint(command []byte) uint64 { return uint64(command[len(command)-1] % 2) }

func (n *testNode) FinishHint(uint64) uint64 { return 1<<wire.EntryHintBits - 1 }

func (n *testNode) HandleGroupChange() {}

func (n *testNode) CanLead(wire.NodeID) bool { return true }

type committedEntry struct {
	term    uint64
	command string
}

// testCluster runs one group. Member k is on node k, which is nodes[k-1].
type testCluster struct {
	t      testing.TB
	clock  stream.Clock
	random *rand.Rand
	nodes  []*testNode
	links  map[[2]int]*testLink
	// linkVersions has the versions of new sessions that are not the current one, by ascending node IDs.
	linkVersions map[[2]int]int
	record       *assignment.Shard
	committed    map[uint64]committedEntry
	leaders      map[uint64]wire.MemberID
	// trace receives a line for each delivered frame, unless it is nil.
	trace *strings.Builder
}

func makeMembers(ids ...int) (members []wire.Member) {
	for _, id := range ids {
		members = append(members, wire.Member{ID: wire.MemberID(id), Node: wire.NodeID(id)})
	}
	return members
}

func newTestCluster(t testing.TB, seed uint64, founderCount int) *testCluster {
	founders := makeMembers(1, 2, 3, 4, 5)[:founderCount]
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), links: make(map[[2]int]*testLink),
		record:    &assignment.Shard{Generation: 1, Founders: founders, Members: founders, Target: founders},
		committed: make(map[uint64]committedEntry), leaders: make(map[uint64]wire.MemberID),
	}
	for range founderCount {
		c.addNode()
	}
	c.run(linkWarmUp + time.Second)
	return c
}

func (c *testCluster) getNode(id int) *testNode { return c.nodes[id-1] }

func (c *testCluster) addNode() {
	id := len(c.nodes) + 1
	n := &testNode{cluster: c, member: makeMembers(id)[0], set: NewSet(1, &c.clock, c.random, slog.New(slog.DiscardHandler))}
	n.group = n.set.AddGroup(0, n.member, c.record, n)
	c.nodes = append(c.nodes, n)
	for other := 1; other < id; other++ {
		c.connect(id, other)
	}
}

// setTarget changes the catalog's record without telling any node.
func (c *testCluster) setTarget(ids ...int) {
	record := *c.record
	record.Target, record.TargetVersion = makeMembers(ids...), record.TargetVersion+1
	record.Members = mergeMembers(record.Members, record.Target)
	c.record = &record
}

func (c *testCluster) publishRecord() {
	for _, n := range c.nodes {
		n.group.Update(c.record)
	}
}

func (c *testCluster) connect(a, b int) {
	if a == b || c.links[[2]int{a, b}] != nil || c.getNode(a).isCrashed || c.getNode(b).isCrashed {
		return
	}
	for _, key := range [][2]int{{a, b}, {b, a}} {
		c.links[key] = &testLink{version: c.linkVersions[[2]int{min(a, b), max(a, b)}]}
		c.getNode(key[0]).set.HandlePeerUp(wire.NodeID(key[1]), c.links[key])
	}
}

func (c *testCluster) disconnect(a, b int) {
	for _, key := range [][2]int{{a, b}, {b, a}} {
		if c.links[key] != nil {
			delete(c.links, key)
			c.getNode(key[0]).set.HandlePeerDown(wire.NodeID(key[1]))
		}
	}
}

func (c *testCluster) isolate(id int) {
	for other := range c.nodes {
		c.disconnect(id, other+1)
	}
}

func (c *testCluster) crash(id int) {
	c.getNode(id).isCrashed = true
	c.isolate(id)
}

func (c *testCluster) heal() {
	for a := range c.nodes {
		for b := range a {
			c.connect(a+1, b+1)
		}
	}
	for _, link := range c.links {
		link.isStalled, link.hasBacklog = false, false
	}
}

// deliverFrame passes the link's next frame to its receiver, and reports whether there was one.
func (c *testCluster) deliverFrame(from, to int) bool {
	link := c.links[[2]int{from, to}]
	if link == nil || link.isStalled || len(link.queue) == 0 {
		return false
	}
	frameType, body, frameBytes, err := wire.SplitFrame(link.queue, wire.MaxPeerBodyBytes)
	link.queue = link.queue[frameBytes:]
	receiver := c.getNode(to)
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%d->%d %s\n", from, to, describeFrame(frameType, body))
	}
	if err == nil {
		err = receiver.set.HandleFrame(wire.NodeID(from), frameType, body)
	}
	if err != nil {
		c.t.Fatalf("frame of type %d from node %d to node %d: %v", frameType, from, to, err)
	}
	if g := receiver.group; g.IsLeader() {
		if leader := c.leaders[g.term]; leader != 0 && leader != g.self.ID {
			c.t.Fatalf("members %d and %d both lead term %d", leader, g.self.ID, g.term)
		}
		c.leaders[g.term] = g.self.ID
	}
	return true
}

// settle delivers frames without advancing the clock, and returns their count.
func (c *testCluster) settle() (frameCount int) {
	for previousCount := -1; frameCount > previousCount; {
		if previousCount = frameCount; frameCount > 100_000 {
			c.t.Fatalf("%d frames without an advance of the clock: the members are in a livelock", frameCount)
		}
		for from, n := range c.nodes {
			n.set.Poll()
			for to := range c.nodes {
				for c.deliverFrame(from+1, to+1) {
					frameCount++
				}
			}
		}
	}
	return frameCount
}

func (c *testCluster) run(duration time.Duration) (frameCount int) {
	for end := c.clock.Now + duration; c.clock.Now < end; c.clock.Now += 10 * time.Millisecond {
		frameCount += c.settle()
	}
	return frameCount
}

// findLeader returns the live leader with the highest term, or 0.
func (c *testCluster) findLeader() (id int) {
	for index, n := range c.nodes {
		if !n.isCrashed && n.group.IsLeader() && (id == 0 || n.group.term > c.getNode(id).group.term) {
			id = index + 1
		}
	}
	return id
}

func (c *testCluster) propose(id int, text string) wire.Status {
	n := c.getNode(id)
	status := n.group.Propose(1, 1, append([]byte{byte(wire.CommandPublish)}, text...), false)
	n.set.Poll()
	return status
}

func (c *testCluster) expectLeader(expected int) {
	c.t.Helper()
	if actual := c.findLeader(); actual != expected {
		c.t.Fatalf("leader = member %d, expected member %d", actual, expected)
	}
}

func (c *testCluster) expectApplied(expected string, ids ...int) {
	c.t.Helper()
	for _, id := range ids {
		if actual := c.getNode(id).applied; !slices.Equal(actual, strings.Fields(expected)) {
			c.t.Fatalf("member %d applied %q, expected %q", id, actual, expected)
		}
	}
}
