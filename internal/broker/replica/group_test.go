package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFollowerCommitsWithoutReturnTrip(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.expectLeader(1)
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	c.expectApplied("a", 2)
	c.expectApplied("", 1)
	c.run(time.Second)
	c.expectApplied("a", 1, 3)
	if acknowledged := slices.Concat(c.nodes[0].acknowledged, c.nodes[1].acknowledged, c.nodes[2].acknowledged); len(acknowledged) != 1 {
		t.Fatalf("acknowledgments = %q, expected one", acknowledged)
	}
}

func TestOnlyChainEndCommitsWithFiveReplicas(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	if actual, expected := c.getNode(1).group.AppendCommitPoints(nil), []wire.NodeID{3, 5}; !slices.Equal(actual, expected) {
		t.Fatalf("commit points = %v, expected %v", actual, expected)
	}
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	c.expectApplied("", 1, 2, 3)
	c.deliverFrame(2, 3)
	c.expectApplied("a", 3)
	c.run(time.Second)
	c.expectApplied("a", 1, 2, 3, 4, 5)
}

func TestSingleReplicaCommitsAlone(t *testing.T) {
	c := newTestCluster(t, 1, 1)
	c.propose(1, "a")
	c.expectApplied("a", 1)
}

func TestSettledGroupHasNoTimerOrFrame(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.propose(1, "a")
	c.run(time.Second)
	if frameCount := c.run(10 * time.Second); frameCount != 0 {
		t.Errorf("idle group sent %d frames, expected 0", frameCount)
	}
	for _, n := range c.nodes {
		if deadline := n.set.Poll(); deadline != stream.Never || len(n.group.log.data) != 0 {
			t.Errorf("member %d has deadline=%s and %d log bytes, expected neither", n.member.ID, deadline, len(n.group.log.data))
		}
	}
}

func TestLongestLogWinsWithoutWaitingForItsRank(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	// With a reader, the secondary follower is sent each entry at once.
	c.getNode(3).group.SetHasReaders(true)
	c.settle()
	c.propose(1, "a")
	c.deliverFrame(1, 3)
	c.crash(1)
	c.settle()
	c.expectLeader(3)
	c.expectApplied("a", 2, 3)
}

func TestPreVoteIsAnsweredOnceTheVoterLosesTheLeader(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.disconnect(1, 2)
	c.settle()
	c.expectLeader(1)
	c.disconnect(1, 3)
	c.settle()
	c.expectLeader(2)
}

func TestSimultaneousCampaignsDoNotSplitTheVote(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	term := c.getNode(2).group.term
	c.crash(1)
	c.getNode(2).group.startPreVote()
	c.getNode(3).group.startPreVote()
	for range 4 {
		c.deliverFrame(2, 3)
		c.deliverFrame(3, 2)
	}
	c.expectLeader(2)
	if actual := c.getNode(2).group.term; actual != term+1 {
		t.Fatalf("term = %d, expected %d", actual, term+1)
	}
}

func TestPreVotesThatCrossOnASlowNetworkElectALeader(t *testing.T) {
	const margin = 400 * time.Millisecond
	c := newTestCluster(t, 1, 3)
	c.crash(1)
	for _, id := range []int{2, 3} {
		c.getNode(id).set.SetRoundTripMargin(margin)
	}
	// Member 3 campaigns just before the request of member 2 arrives.
	c.getNode(2).group.startPreVote()
	c.clock.Now += margin / 2
	c.getNode(3).group.startPreVote()
	c.deliverFrame(2, 3)
	c.clock.Now += margin / 2
	for range 4 {
		c.deliverFrame(3, 2)
		c.deliverFrame(2, 3)
	}
	c.expectLeader(2)
}

func TestMemberCutOffFromLeaderCausesNoElection(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	term := c.getNode(1).group.term
	c.disconnect(1, 2)
	c.run(5 * time.Second)
	c.propose(1, "a")
	c.heal()
	c.run(time.Second)
	c.expectApplied("a", 1, 2, 3)
	if actual := c.getNode(1).group.term; actual != term {
		t.Fatalf("term = %d, expected %d", actual, term)
	}
}

func TestIsolatedLeaderRefusesAndLosesItsUncommittedEntry(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.propose(1, "lost")
	c.isolate(1)
	if status := c.propose(1, "refused"); status != wire.StatusNotLeader {
		t.Fatalf("proposal to an isolated leader: status = %v, expected StatusNotLeader", status)
	}
	c.run(time.Second)
	c.propose(2, "a")
	c.heal()
	c.run(5 * time.Second)
	c.expectApplied("a", 1, 2, 3)
	c.expectLeader(1)
}

func TestLogTimeStandsStillWithoutLeader(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	expected := c.getNode(1).group.GetLogTime()
	c.isolate(1)
	c.isolate(2)
	c.run(time.Minute)
	c.heal()
	c.run(time.Second)
	if actual := c.getNode(c.findLeader()).group.GetLogTime(); actual < expected || actual > expected+time.Second {
		t.Fatalf("log time = %s, expected %s plus at most 1s", actual, expected)
	}
}

func TestLogTimeSkipsAPauseOfTheProcess(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	limit := c.getNode(1).group.GetLogTime() + time.Second
	c.clock.Advance(c.clock.Now+time.Hour, 0, 0)
	if actual := c.getNode(1).group.GetLogTime(); actual > limit {
		t.Fatalf("log time = %s, expected at most %s", actual, limit)
	}
}

func TestLeaderRoutesAroundBrokenChain(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.disconnect(2, 3)
	c.disconnect(4, 5)
	c.propose(1, "a")
	c.run(50 * time.Millisecond)
	c.expectApplied("a", 1)
	c.run(2 * time.Second)
	c.expectApplied("a", 1, 2, 3, 4, 5)
}

func TestEntryLostOnAnEarlierChainIsRecovered(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.crash(4)
	c.crash(5)
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	c.disconnect(2, 3)
	c.getNode(2).set.Leave()
	c.run(2 * time.Second)
	c.expectApplied("a", 1, 2, 3)
}

func TestStalledFollowerStopsBeingCommitPoint(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.links[[2]int{1, 2}].isStalled = true
	c.propose(1, "a")
	c.run(time.Second)
	if actual := c.getNode(1).group.AppendCommitPoints(nil); !slices.Equal(actual, []wire.NodeID{3}) {
		t.Fatalf("commit points = %v, expected only node 3", actual)
	}
}

func TestSlowLinksCauseBackpressureAndNoElection(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.links[[2]int{1, 2}].isStalled, c.links[[2]int{1, 3}].isStalled = true, true
	c.propose(1, "a")
	c.run(10 * time.Second)
	if status := c.propose(1, "b"); status != wire.StatusBusy {
		t.Fatalf("proposal to a stalled group: status = %v, expected StatusBusy", status)
	}
	c.heal()
	c.run(50 * time.Millisecond)
	c.propose(1, "c")
	c.run(time.Second)
	c.expectApplied("a c", 1, 2, 3)
}

func TestLogIsNotKeptForBypassedFollowerAboveTheTotalLimit(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	leader := c.getNode(1)
	leader.set.totalLogBytes = maxTotalLogBytes + 1
	c.links[[2]int{1, 2}].isStalled = true
	c.propose(1, "a")
	c.run(time.Second)
	c.propose(1, "b")
	c.run(time.Second)
	if logBytes := len(leader.group.log.data); logBytes != 0 {
		t.Fatalf("the leader's log has %d bytes, expected 0", logBytes)
	}
	c.heal()
	c.run(time.Second)
	c.expectApplied("a b", 1, 2, 3)
}

func TestLeaderResignsWhenItsFollowersAreFenced(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.getNode(2).group.fence()
	c.getNode(3).group.fence()
	c.propose(1, "a")
	c.run(time.Second)
	c.expectLeader(0)
	c.expectApplied("", 1, 2, 3)
}

func TestLearnerReplacesDeadMemberAndTakesLeadership(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.propose(1, "a")
	c.run(time.Second)
	c.crash(1)
	c.setTarget(4, 2, 3)
	c.addNode()
	c.publishRecord()
	c.run(5 * time.Second)
	c.expectLeader(4)
	c.crash(2)
	c.propose(4, "b")
	c.run(time.Second)
	c.expectApplied("a b", 3, 4)
}

func TestEmptyLearnerCannotCompleteQuorum(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.crash(1)
	c.crash(2)
	c.setTarget(3, 4, 5)
	c.addNode()
	c.addNode()
	c.publishRecord()
	c.run(5 * time.Second)
	c.expectLeader(0)
}

func TestLeavingLeaderHandsOverForGood(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.propose(1, "a")
	c.getNode(1).set.Leave()
	c.run(50 * time.Millisecond)
	c.expectLeader(2)
	c.run(10 * time.Second)
	c.expectLeader(2)
	c.expectApplied("a", 1, 2, 3)
}

func TestReplicationDoesNotAllocate(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	for _, n := range c.nodes {
		n.group.machine = discardingMachine{n}
	}
	command, buffers := make([]byte, 200), make(map[*testLink][]byte)
	for _, link := range c.links {
		buffers[link] = make([]byte, 0, 4096)
	}
	allocationCount := testing.AllocsPerRun(1000, func() {
		for link, buffer := range buffers {
			link.queue = buffer
		}
		c.getNode(1).group.Propose(1, 1, command, false)
		c.run(10 * time.Millisecond)
	})
	if commitIndex := c.getNode(3).group.commitIndex; allocationCount != 0 || commitIndex < 1000 {
		t.Fatalf("allocations per entry = %v with commitIndex=%d, expected 0 with at least 1000", allocationCount, commitIndex)
	}
}

type discardingMachine struct{ StateMachine }

func (discardingMachine) Apply(*wire.Entry, bool) {}

func FuzzHandleFrame(f *testing.F) {
	seed := newTestCluster(f, 1, 3)
	seed.propose(1, "a")
	queue := seed.links[[2]int{1, 2}].queue
	for _, frameType := range FrameTypes {
		f.Add(byte(frameType), queue[wire.HeaderBytes:])
	}
	f.Fuzz(func(t *testing.T, frameType byte, body []byte) {
		defer func() {
			// A replica must stop if its leader contradicts a committed entry.
			if value := recover(); value != nil && !strings.Contains(fmt.Sprint(value), " conflicts with term=") {
				panic(value)
			}
		}()
		c := newTestCluster(t, 1, 3)
		for _, n := range c.nodes {
			n.group.machine = discardingMachine{n}
			commitIndex := n.group.commitIndex
			_ = n.set.HandleFrame(1, wire.Type(frameType), body)
			n.set.Poll()
			if n.group.commitIndex < commitIndex || n.group.commitIndex > n.group.log.lastIndex {
				t.Fatalf("commitIndex=%d, expected %d to %d", n.group.commitIndex, commitIndex, n.group.log.lastIndex)
			}
		}
	})
}
