package control

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFirstPlacementWaitsForFoundersAndMachines(t *testing.T) {
	c := newEmptyCluster(t, 4, 3)
	for range 3 {
		c.addBroker().Info.Machine = "shared"
	}
	c.addBroker()
	c.run(time.Minute)
	status := c.getStatus()
	if status.UnavailableShardCount != testShardCount ||
		!strings.Contains(status.Problems[0], "too few machines: shards of 3 replicas") ||
		!strings.Contains(status.Problems[1], "waits for its 4 founders") {
		t.Fatalf("status = %+v, expected too few machines and the wait for the founders", status)
	}
	c.addBroker()
	c.settle()

	c = newEmptyCluster(t, 4, 3)
	for range 3 {
		c.addBroker()
	}
	c.run(5 * time.Second)
	checkEqual(t, "shard count without the last founder", len(c.state.Shards), 0)
}

func TestFirstPlacementWaitsForAnArrivingBrokerButNotForever(t *testing.T) {
	c := newEmptyCluster(t, 3, 3)
	c.controller.SetHasArrivingBroker(true)
	for range 3 {
		c.addBroker()
	}
	c.run(NewDefaultOptions().MaxRebalanceDelay - time.Second)
	checkEqual(t, "shard count during the wait", len(c.state.Shards), 0)
	c.settle()
}

func TestFirstGenerationFollowsTheSecondOfTheProcessStart(t *testing.T) {
	checkEqual(t, "generation", newTestCluster(t, 3, 3).state.Shards[0].Generation, testStartUnix+1)
}

func TestSettledClusterSurvivesLeaderChangeAndPauseWithoutChanges(t *testing.T) {
	c := newTestCluster(t, 7, 3)
	version := c.state.Version
	c.replaceController()
	c.commit(c.controller.Plan(c.now, c.getUnixSeconds(), c.state), nil)
	c.run(time.Minute)

	// The controller wakes from a pause and plans before it reads any report. Two brokers are read late.
	c.now += time.Hour
	c.commit(c.controller.Plan(c.now, c.getUnixSeconds(), c.state), nil)
	c.brokers[0].isPaused, c.brokers[1].isPaused = true, true
	c.run(time.Second)
	c.brokers[0].isPaused, c.brokers[1].isPaused = false, false
	c.run(time.Minute)
	checkEqual(t, "version", c.state.Version, version)
}

func TestStatusIsNotSettledBeforeNewTargetsHaveCommitted(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	c.commit(c.state.SetDraining([]string{"broker-0"}, true))
	c.replaceController()
	for _, broker := range c.brokers {
		c.controller.HandleReport(c.now, c.world.BuildReport(broker.Info.ID))
	}
	checkEqual(t, "settled before the plan", c.getStatus().Settled, false)
	checkEqual(t, "has a change", c.controller.Plan(c.now, c.getUnixSeconds(), c.state) != nil, true)
	checkEqual(t, "settled before the commit", c.getStatus().Settled, false)
}

func TestRestartedBrokerKeepsItsShardsUnderNewMemberIDs(t *testing.T) {
	for _, brokerCount := range []int{3, 5} {
		for _, isEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d brokers, empty directory %t", brokerCount, isEmpty), func(t *testing.T) {
				c := newTestCluster(t, brokerCount, 3)
				failedBroker, memberCount := c.brokers[1], len(c.admitted)
				shardCount := c.countShardsOn(1, failedBroker)
				c.kill(failedBroker)
				if isEmpty {
					c.startEmpty(failedBroker)
				} else {
					c.start(failedBroker)
				}
				if duration := c.settle(); duration > time.Second {
					t.Errorf("the repair took %s of virtual time, expected no delay", duration)
				}
				checkEqual(t, "new members", len(c.admitted)-memberCount, shardCount)
				checkEqual(t, "shards on the broker", c.countShardsOn(1, failedBroker), shardCount)
				checkEqual(t, "predecessors", len(c.state.Predecessors), 0)
				checkEqual(t, "re-created shards", c.countRecreatedShards(), 0)
			})
		}
	}
}

func TestUnreachableBrokerIsReplacedAndTakesItsShareAgain(t *testing.T) {
	c := newTestCluster(t, 6, 3)
	failedBroker, version := c.brokers[2], c.state.Version
	c.setPaused(true, failedBroker)
	c.run(DefaultRepairDelay - time.Second)
	checkEqual(t, "version before the repair delay", c.state.Version, version)
	checkEqual(t, "healthy", c.getStatus().Healthy, false)
	c.settle()
	checkEqual(t, "shards on the broker", c.countShardsOn(1, failedBroker), 0)
	checkEqual(t, "state", c.getNodeStatus(failedBroker).State, NodeDown)
	c.checkBalance()

	c.setPaused(false, failedBroker)
	c.settle()
	checkEqual(t, "state", c.getNodeStatus(failedBroker).State, NodeUp)
	c.checkBalance()
}

func TestTargetsOfManyShardsChangeInBatchesThatSurviveANewLeader(t *testing.T) {
	c := newEmptyCluster(t, 6, 3)
	c.state.Cluster.ShardCount = 1024
	for range 6 {
		c.addBroker()
	}
	c.settle()
	failedBroker := c.brokers[2]
	c.setPaused(true, failedBroker)
	for stepCount, batchCount := 0, 0; c.countShardsOn(1, failedBroker) > 0; stepCount++ {
		version := c.state.Version
		c.step()
		changedCount := countMatches(c.state.Shards, func(shard assignment.Shard) bool { return shard.TargetVersion > version })
		if changedCount > maxBatchShardCount || stepCount > 100 {
			t.Fatalf("step %d changed %d targets, expected at most %d in each of 100 steps", stepCount, changedCount, maxBatchShardCount)
		}
		if batchCount += countIf(changedCount > 0); changedCount > 0 && batchCount == 3 {
			c.replaceController()
		}
	}
	c.settle()
	c.checkBalance()
}

func TestDeadBrokerKeepsItsMembersWithoutASpare(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.kill(c.brokers[0])
	c.run(time.Minute)
	status := c.getStatus()
	checkEqual(t, "unavailable shards", status.UnavailableShardCount, 0)
	checkEqual(t, "under-replicated shards", status.UnderReplicatedShardCount, testShardCount)
	checkEqual(t, "members issued", len(c.admitted), 3*testShardCount)
	c.start(c.brokers[0])
	c.settle()
	c.checkBalance()
}

func TestDeadLearnerDoesNotBlockTheRepairOfAnotherMember(t *testing.T) {
	c := newTestCluster(t, 5, 5)
	c.kill(c.brokers[0])
	c.start(c.brokers[0])
	c.step()
	c.kill(c.brokers[:2]...)
	c.start(c.brokers[1])
	c.run(time.Minute)
	checkEqual(t, "safe to stop a second broker", c.getView().CheckStop([]string{"broker-2"}).Safe, true)
}

func TestMassUnreachabilityDelaysRepair(t *testing.T) {
	c := newTestCluster(t, 10, 3)
	version := c.state.Version
	c.setPaused(true, c.brokers[:5]...)
	c.run(NewDefaultOptions().MassFailureDelay - time.Second)
	checkEqual(t, "version", c.state.Version, version)
	c.run(2 * time.Second)
	checkEqual(t, "state", c.getNodeStatus(c.brokers[0]).State, NodeDown)
	c.setPaused(false, c.brokers[:5]...)
	c.settle()
	checkEqual(t, "re-created shards", c.countRecreatedShards(), 0)
}

func TestBatchOfNewBrokersCausesOneRebalance(t *testing.T) {
	c := newTestCluster(t, 6, 3)
	for range 2 {
		c.addBroker()
		c.run(time.Second)
	}
	checkEqual(t, "members issued during the batch", len(c.admitted), 3*testShardCount)
	if c.getView().CheckReady(c.brokers[6].Info.ID) == nil {
		t.Error("a new broker is ready before it has its share")
	}
	c.settle()
	checkEqual(t, "replicas moved", len(c.admitted)-3*testShardCount, 2*3*testShardCount/8)
	c.checkBalance()
}

func TestOutgoingMembersStayUntilTheBackfillEnds(t *testing.T) {
	c := newTestCluster(t, 5, 3)
	drained := c.brokers[4]
	shardCount := c.countShardsOn(1, drained)
	c.world.SetBackfillPaused(true)
	c.commit(c.state.SetDraining([]string{drained.Info.Name}, true))
	c.run(time.Minute)
	checkEqual(t, "shards on the draining broker", c.countShardsOn(1, drained), shardCount)
	checkEqual(t, "under-replicated shards", c.getStatus().UnderReplicatedShardCount, shardCount)
	c.world.SetBackfillPaused(false)
	c.settle()
	checkEqual(t, "state", c.getNodeStatus(drained).State, NodeDrained)

	c.kill(drained)
	c.start(drained)
	c.settle()
	checkEqual(t, "state after a restart", c.getNodeStatus(drained).State, NodeDrained)
	c.commit(c.state.SetDraining([]string{drained.Info.Name}, false))
	c.settle()
	c.checkBalance()
}

func TestUnreachableHolderOfTheOnlyCopyStaysOnRecord(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	holder := c.brokers[0]
	c.world.SetBackfillPaused(true)
	c.commit(c.state.SetDraining([]string{holder.Info.Name}, true))
	c.run(time.Second)
	c.setPaused(true, holder)
	c.run(time.Minute)
	checkEqual(t, "shards on the holder", c.countShardsOn(1, holder), testShardCount/2)
}

func TestCrashLoopDoesNotGrowTheRecord(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	for range 20 {
		c.kill(c.brokers[0])
		c.start(c.brokers[0])
		c.step()
	}
	if memberCount := len(c.state.Shards[0].Members); memberCount > 5 {
		t.Errorf("shard 0 has %d members on record, expected at most 5", memberCount)
	}
}

func TestRestartOfAMajorityRecreatesOnlyItsShards(t *testing.T) {
	c := newTestCluster(t, 6, 3)
	killed, before := c.brokers[:2], c.state
	lostCount, deadIDs := c.countShardsOn(2, killed...), []wire.NodeID{killed[0].Info.ID, killed[1].Info.ID}
	c.kill(killed...)
	c.run(time.Minute)
	checkEqual(t, "unavailable shards", c.getStatus().UnavailableShardCount, lostCount)
	checkEqual(t, "re-created shards without proof", c.countRecreatedShards(), 0)

	c.start(killed[0])
	c.run(time.Minute)
	checkEqual(t, "re-created shards with proof for one of two", c.countRecreatedShards(), 0)
	c.start(killed[1])
	c.step()
	c.step()
	c.step()
	for id, shard := range c.state.Shards {
		if !shard.Recreated {
			continue
		}
		survivor := slices.DeleteFunc(slices.Clone(before.Shards[id].Members), func(member wire.Member) bool { return slices.Contains(deadIDs, member.Node) })[0].Node
		isFounder := slices.ContainsFunc(shard.Founders, func(member wire.Member) bool { return member.Node == survivor })
		if shard.Generation <= before.Shards[id].Generation || !slices.Equal(shard.Survivors, []wire.NodeID{survivor}) || !isFounder {
			t.Errorf("shard %d = %+v, expected a later generation with survivor and founder %s", id, shard, survivor)
		}
	}
	c.settle()
	checkEqual(t, "re-created shards", c.countRecreatedShards(), lostCount)
	c.checkBalance()
}

func TestEmptyDirectoriesNeedADeclarationOfLoss(t *testing.T) {
	c := newTestCluster(t, 5, 3)
	lostCount := c.countShardsOn(2, c.brokers[:2]...)
	c.kill(c.brokers[:2]...)
	c.startEmpty(c.brokers[0])
	c.run(time.Minute)
	if status := c.getStatus(); c.countRecreatedShards() > 0 || !strings.Contains(status.Problems[0], "`hivelane recover broker-0 broker-1`") {
		t.Fatalf("%d shards were re-created, and the problems are %q", c.countRecreatedShards(), status.Problems)
	}
	c.commit(c.controller.DeclareLost(c.now, c.state, []string{"broker-0"}))
	impact := c.getView().EstimateLossImpact()
	checkEqual(t, "blocked shards", impact.BlockedShardCount, lostCount)
	checkEqual(t, "blocking nodes", fmt.Sprint(impact.BlockingNodes), "[broker-1]")
	c.commit(c.controller.DeclareLost(c.now, c.state, []string{"broker-1"}))
	checkEqual(t, "estimate of re-created shards", c.getView().EstimateLossImpact().RecreatedShardCount, lostCount)
	c.settle()
	checkEqual(t, "re-created shards", c.countRecreatedShards(), lostCount)
	checkEqual(t, "state of the restarted broker", c.getNodeStatus(c.brokers[0]).State, NodeUp)
	checkEqual(t, "state of the dead broker", c.getNodeStatus(c.brokers[1]).State, NodeLost)
}

func TestResetWaitsForEverySurvivor(t *testing.T) {
	c := newTestCluster(t, 5, 5)
	c.kill(c.brokers[:3]...)
	for _, broker := range c.brokers[:3] {
		c.start(broker)
	}
	c.step()
	checkEqual(t, "fenced", c.state.Shards[0].Fenced, true)
	c.setPaused(true, c.brokers[4])
	c.run(time.Minute)
	checkEqual(t, "re-created before the last survivor has confirmed the fence", c.state.Shards[0].Recreated, false)
	c.setPaused(false, c.brokers[4])
	c.settle()
	checkEqual(t, "survivors", len(c.state.Shards[0].Survivors), 2)
}

func TestWholeClusterRestartRecreatesEveryShard(t *testing.T) {
	c := newTestCluster(t, 5, 3)
	c.kill(c.brokers...)
	c.replaceController()
	for _, broker := range c.brokers {
		c.start(broker)
	}
	c.settle()
	checkEqual(t, "re-created shards", c.countRecreatedShards(), testShardCount)
	c.checkBalance()
}

func TestQuorumProofUsesConfigurationsAndLogs(t *testing.T) {
	// Members 1 and 2 survive; 3, 4 and 5 are gone.
	old := assignment.ReplicaReport{Voters: []wire.MemberID{1, 2, 3}, LastTerm: 2, LastIndex: 10}
	joint := assignment.ReplicaReport{OldVoters: old.Voters, Voters: []wire.MemberID{2, 4, 5}, LastTerm: 2, LastIndex: 11}
	laterTerm, led, halted := old, joint, old
	halted.Fenced = true
	laterTerm.LastTerm, led.Leader = 3, 3
	for _, test := range []struct {
		name              string
		first, second     assignment.ReplicaReport
		isStale, expected bool
		// areGoneDeleted leaves only the survivors on record.
		areGoneDeleted bool
	}{
		{name: "the old configuration has a quorum", first: old, second: old},
		{name: "a survivor has halted", first: old, second: halted, expected: true},
		{name: "the new half is lost", first: joint, second: joint, expected: true},
		{name: "the old configuration has the shorter log", first: old, second: joint, expected: true},
		{name: "the old configuration has the later term", first: laterTerm, second: joint},
		{name: "the lost voters were deleted as learners", first: joint, second: joint, areGoneDeleted: true, expected: true},
		{name: "a survivor still hears a leader", first: joint, second: led},
		{name: "the reports precede the loss", first: joint, second: joint, isStale: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			state := &State{LossVersion: 7, Shards: make([]assignment.Shard, 1)}
			view := &View{state: state, nodes: map[wire.NodeID]nodeView{}}
			for id := range wire.MemberID(5) {
				state.Shards[0].Members = append(state.Shards[0].Members, wire.Member{ID: id + 1, Node: wire.NodeID(id + 1)})
				view.nodes[wire.NodeID(id+1)] = nodeView{isGone: true}
			}
			for index, replica := range []assignment.ReplicaReport{test.first, test.second} {
				replica.Member = wire.MemberID(index + 1)
				report := assignment.Report{TableVersion: 7 - uint64(countIf(test.isStale)), Replicas: []assignment.ReplicaReport{replica}}
				view.nodes[wire.NodeID(index+1)] = nodeView{isLive: true, report: report}
			}
			if test.areGoneDeleted {
				state.Shards[0].Members = state.Shards[0].Members[:2]
			}
			checkEqual(t, "isQuorumImpossible", view.isQuorumImpossible(0), test.expected)
		})
	}
}

// Member 1 has handed its group to members 2, 3 and 4 and reported that. The others' reports can be older.
func TestOutgoingMemberIsDeletedOnlyOnCurrentEvidence(t *testing.T) {
	leader := assignment.ReplicaReport{Term: 2, Leader: 1, Voters: []wire.MemberID{2, 3, 4}, TargetVersion: 6, Converged: true}
	full := assignment.ReplicaReport{Term: 2, Leader: 1, Voters: leader.Voters, TargetVersion: 6}
	stale, backfilling := assignment.ReplicaReport{Term: 1, Voters: []wire.MemberID{1, 2, 3}, LastTerm: 1, LastIndex: 74}, full
	backfilling.MissingBytes = 1
	for _, test := range []struct {
		name                string
		second, fourth      assignment.ReplicaReport
		expectedMemberCount int
	}{
		{"a majority has all messages", full, full, 3},
		{"one crash could lose the only other copy", full, backfilling, 4},
		{"the reports precede the snapshots", stale, stale, 4},
	} {
		t.Run(test.name, func(t *testing.T) {
			// Member 1 counts as down, and member 3 is gone.
			var members []wire.Member
			state := &State{Version: 7, LossVersion: 7, Cluster: wire.Cluster{ShardCount: 1}}
			controller := NewController(NewDefaultOptions(), 0, 0)
			for index, replica := range []assignment.ReplicaReport{leader, test.second, {}, test.fourth} {
				member := wire.Member{ID: wire.MemberID(index + 1), Node: wire.NodeID(index + 1)}
				members, replica.Member = append(members, member), member.ID
				state.Brokers = append(state.Brokers, Broker{Info: wire.NodeInfo{ID: member.Node, Name: fmt.Sprint(member.ID)}, Down: index%2 == 0, Lost: index == 2})
				controller.HandleReport(0, assignment.Report{Node: member.Node, TableVersion: 7, Replicas: []assignment.ReplicaReport{replica}})
			}
			state.Shards = []assignment.Shard{{Members: members, Target: members[1:], TargetVersion: 6}}
			change := state.newChange()
			controller.planMembers(controller.NewView(0, state), testStartUnix, change)
			next, err := state.Apply(change)
			checkEqual(t, "Apply error", err, nil)
			checkEqual(t, "member count", len(next.Shards[0].Members), test.expectedMemberCount)
			checkEqual(t, "earlier reports cannot fence the group", next.LossVersion == next.Version, test.expectedMemberCount == 3)
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) *State {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	c := newTestCluster(t, 5+random.IntN(4), 3+2*random.IntN(2))
	for range 15 {
		switch broker := c.brokers[random.IntN(len(c.brokers))]; random.IntN(6) {
		case 0:
			c.kill(broker)
		case 1, 2:
			c.kill(broker)
			c.start(broker)
		case 3:
			c.setPaused(!broker.isPaused || !broker.isRunning, broker)
		case 4:
			c.replaceController()
		case 5:
			c.world.SetBackfillPaused(random.IntN(2) == 0)
		}
		c.run(time.Duration(random.ExpFloat64() * float64(2*time.Second)))
	}
	c.world.SetBackfillPaused(false)
	for _, broker := range c.brokers {
		if broker.isRunning {
			c.setPaused(false, broker)
		} else {
			c.start(broker)
		}
	}
	c.settle()
	c.checkBalance()
	return c.state
}

func TestRandomFaultsEndSettledAndDeterministically(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if state := runRandomFaults(t, seed); seed < 3 && !reflect.DeepEqual(state, runRandomFaults(t, seed)) {
				t.Error("two runs with one seed ended in different states")
			}
		})
	}
}
