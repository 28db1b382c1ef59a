package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func checkError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error = %v, expected one with %q", err, expectedText)
	}
}

func TestRegisterRefusesConflicts(t *testing.T) {
	for _, test := range []struct {
		name         string
		modify       func(*Registration)
		expectedText string
	}{
		{"same name", func(r *Registration) { r.DirectoryID, r.Info.Address = 99, "elsewhere" }, `name "broker-0" is in use`},
		{"copy of the data directory", func(r *Registration) { r.StartCount, r.Info.Address = 2, "elsewhere" }, `name "broker-0" is in use`},
		{"same address", func(r *Registration) { r.DirectoryID, r.Info.Name = 99, "other" }, "address address-0 is in use"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			registration := c.brokers[0].Registration
			registration.Info.ID, registration.WasRegistered = 99, false
			test.modify(&registration)
			if _, err := c.controller.Register(c.now, c.state, registration); !errors.Is(err, ErrRetry) {
				t.Fatalf("first attempt returned %v, expected ErrRetry", err)
			}
			registration.RetryDuration = 5 * time.Second
			_, err := c.controller.Register(c.now, c.state, registration)
			checkError(t, err, test.expectedText)
		})
	}
}

func TestNameMovesToAnotherMachineOnlyAfterSilence(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	broker := c.brokers[0]
	displaced := broker.Registration
	c.setPaused(true, broker)
	c.replaceController()
	broker.Info.Address = "elsewhere"
	c.startEmpty(broker)
	c.run(DefaultRepairDelay - time.Second)
	checkEqual(t, "registered", broker.WasRegistered, false)
	c.settle()
	_, err := c.controller.Register(c.now, c.state, displaced)
	checkError(t, err, "no longer broker")
}

func TestLifecycleCommandsRefuseUnsafeRequests(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	names := []string{"broker-3"}
	_, err := c.state.SetDraining([]string{"broker-2", "broker-3"}, true)
	checkError(t, err, "2 machines would remain for shards of 3 replicas")
	if _, err = c.state.SetDraining([]string{"absent"}, true); !errors.Is(err, ErrUnknownNode) {
		t.Fatalf("error = %v, expected ErrUnknownNode", err)
	}
	_, err = c.controller.RemoveBrokers(c.now, c.state, names)
	checkError(t, err, "is running")
	_, err = c.controller.DeclareLost(c.now, c.state, names)
	checkError(t, err, "is running")
	c.replaceController()
	if _, err = c.controller.DeclareLost(c.now, c.state, names); !errors.Is(err, ErrRetry) {
		t.Fatalf("a new leader returned %v, expected ErrRetry", err)
	}

	c.step()
	c.kill(c.brokers[3])
	_, err = c.controller.RemoveBrokers(c.now, c.state, names)
	checkError(t, err, "still has replicas")
	_, err = c.controller.DeclareLost(c.now, c.state, names)
	checkError(t, err, "have links to it") // The followers' reports are from before the kill.
	c.step()
	c.commit(c.controller.DeclareLost(c.now, c.state, names))
	_, err = c.controller.Register(c.now, c.state, c.brokers[3].Registration)
	checkError(t, err, "declared lost")
	c.settle()
	c.commit(c.controller.RemoveBrokers(c.now, c.state, names))
	checkEqual(t, "brokers in the directory", len(c.state.BuildDirectory().Brokers), 3)
}

func TestApplyRefusesAChangeForAnotherVersion(t *testing.T) {
	_, err := NewState(wire.Cluster{}, 1).Apply(&Change{Version: 3})
	checkError(t, err, "does not follow")
}

func TestRebuildExceedsForgottenChanges(t *testing.T) {
	c := newTestCluster(t, 5, 3)
	remembered := c.state
	c.commit(c.state.SetDraining([]string{"broker-0"}, true))
	c.step()
	forgotten := c.state
	c.kill(c.brokers[0])
	var err error
	if c.state, err = remembered.Rebuild(1, []string{"broker-0"}); err != nil {
		t.Fatal(err)
	}
	if c.state.Version <= forgotten.Version || c.state.NextMemberID <= forgotten.NextMemberID || c.state.DirectoryVersion <= forgotten.Version {
		t.Fatalf("the rebuilt state has version %d and next member ID %d", c.state.Version, c.state.NextMemberID)
	}
	c.replaceController()
	c.settle()
	checkEqual(t, "re-created shards", c.countRecreatedShards(), 0)
}

func TestReadinessAndSafeToStopFollowTheBackfill(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	checkEqual(t, "ready", c.getView().CheckReady(c.brokers[0].Info.ID), nil)
	checkEqual(t, "safe to stop one", c.getView().CheckStop([]string{"broker-0"}).Safe, true)
	checkEqual(t, "safe to stop two", c.getView().CheckStop([]string{"broker-0", "broker-1"}).Safe, false)
	// The leaders' latest reports still list a broker that has not answered the poll as in sync.
	checkError(t, c.controller.NewView(c.now, c.state, c.brokers[1].Info.ID).CheckReady(c.brokers[0].Info.ID), "shards")

	c.world.SetBackfillPaused(true)
	for index, broker := range c.brokers[:2] {
		c.kill(broker)
		checkEqual(t, "safe to stop a second broker", c.getView().CheckStop([]string{"broker-2"}).Safe, false)
		c.start(broker)
		c.run(10 * time.Second)
		checkError(t, c.getView().CheckReady(broker.Info.ID), "fewer than 3 complete replicas; those on broker-0")
		checkEqual(t, "safe to stop while another complete copy remains", c.getView().CheckStop([]string{"broker-2"}).Safe, index == 0)
	}
	c.world.SetBackfillPaused(false)
	c.settle()
	checkEqual(t, "ready", c.getView().CheckReady(c.brokers[0].Info.ID), nil)
}

// The leader commits the final configuration on a majority, which need not include the restarted member.
func TestReadinessNeedsTheFinalConfigurationOnEveryMember(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	follower := c.state.Shards[0].Target[2].Node
	report := c.world.BuildReport(follower)
	report.Replicas[0].OldVoters = report.Replicas[0].Voters
	c.controller.HandleReport(c.now, report)
	checkError(t, c.getView().CheckReady(follower), "1 of this broker's shards are moving")
	c.step()
	checkEqual(t, "ready", c.getView().CheckReady(follower), nil)
}

func TestReadinessNeedsACatalogThatCanLoseAVoter(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	var voters []uint64
	for _, broker := range c.brokers {
		voters = append(voters, broker.DirectoryID)
		c.controller.SetVoters(voters[0], voters)
		c.controller.HandleVoterDigest(c.brokers[0].Info.ID, DigestVoters(voters))
		c.controller.HandleVoterDigest(broker.Info.ID, DigestVoters(voters))
		checkError(t, c.getView().CheckReady(broker.Info.ID), "cannot lose one")
	}
	// The second voter has yet to store the entry that added the third.
	checkEqual(t, "safe to stop", c.getView().CheckStop([]string{"broker-0"}).Safe, false)
	c.controller.HandleVoterDigest(c.brokers[1].Info.ID, DigestVoters(voters))
	checkEqual(t, "ready", c.getView().CheckReady(c.brokers[0].Info.ID), nil)
	c.kill(c.brokers[1:]...)
	checkEqual(t, "catalog available with only its leader", c.getStatus().Catalog.Available, false)
}

func TestFailedDiskPreventsAStopButNotReadiness(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		if broker == c.brokers[2] {
			report.DiskError = "no space left on device"
		}
	}
	c.step()
	voters := []uint64{c.brokers[0].DirectoryID, c.brokers[1].DirectoryID, c.brokers[2].DirectoryID}
	c.controller.SetVoters(voters[0], voters)
	for _, broker := range c.brokers[:2] {
		c.controller.HandleVoterDigest(broker.Info.ID, DigestVoters(voters))
	}
	for _, broker := range c.brokers {
		checkEqual(t, "ready", c.getView().CheckReady(broker.Info.ID), nil)
	}
	checkEqual(t, "safe to stop", c.getView().CheckRestart("broker-0").Safe, false)
}

func TestLeadershipTransferBetweenReportsIsNoOutage(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	before := c.getView()
	checkEqual(t, "inconclusive", before.IsInconclusive(), false)
	// The first broker reports after it has passed on its leaderships, the others before.
	report := c.world.BuildReport(c.brokers[0].Info.ID)
	for index := range report.Replicas {
		report.Replicas[index].Leader = 0
	}
	c.controller.HandleReport(c.now, report)
	checkEqual(t, "inconclusive", c.getView().IsInconclusive(), true)
	view := c.getView()
	view.Include(before)
	checkEqual(t, "healthy", view.BuildStatus().Healthy, true)
	checkEqual(t, "settled", view.BuildStatus().Settled, false)
	checkEqual(t, "safe to stop", view.CheckStop([]string{"broker-1"}).Safe, true)
	checkEqual(t, "ready", view.CheckReady(c.brokers[1].Info.ID), nil)

	c.kill(c.brokers[2])
	view = c.getView()
	view.Include(before)
	checkEqual(t, "healthy after a crash", view.BuildStatus().Healthy, false)
}

func TestTopicStatusNamesTheActualLeader(t *testing.T) {
	c := newTestCluster(t, 5, 3)
	before := c.getView().BuildTopicStatus("trip/42")
	checkEqual(t, "leader", before.Leader, before.Replicas[0])
	index, _ := c.state.findBrokerIndex(before.Leader)
	c.kill(c.brokers[index])
	c.step()
	after := c.getView().BuildTopicStatus("trip/42")
	checkEqual(t, "leader after the crash", after.Leader, before.Replicas[1])
	checkEqual(t, "in sync", fmt.Sprint(after.InSync), fmt.Sprint(before.Replicas[1:]))
}

func TestVotersConverge(t *testing.T) {
	// Each broker is machine, zone and an optional mark: d for down, p for partitioned, r for draining and
	// s for a slow disk. The last voter leads.
	for _, test := range []struct {
		name, brokers    string
		voters, expected []uint64
	}{
		{"two machines keep one voter", "a1 b1 a1", []uint64{1}, []uint64{1}},
		{"four machines have three voters", "a1 b1 c1 d1", []uint64{1}, []uint64{1, 2, 3}},
		{"at most five, on distinct machines", "a1 a1 b1 c1 d1 e1 f1", []uint64{1}, []uint64{1, 3, 4, 5, 6}},
		{"a dead voter is replaced", "a1d b1 c1 d1", []uint64{1, 2, 3}, []uint64{2, 3, 4}},
		{"a dead voter stays without a spare", "a1d b1 c1", []uint64{1, 2, 3}, []uint64{1, 2, 3}},
		{"an erased directory is replaced", "a1 b1 c1", []uint64{9, 2, 3}, []uint64{1, 2, 3}},
		{"a draining voter is replaced", "a1r b1 c1 d1", []uint64{1, 2, 3}, []uint64{2, 3, 4}},
		{"a partitioned leader is replaced", "a1 b1 c1p d1", []uint64{1, 2, 3}, []uint64{1, 2, 4}},
		{"a partitioned leader replaces a dead voter", "a1d b1 c1p d1 e1", []uint64{1, 2, 3}, []uint64{2, 4, 5}},
		{"a leader that has not registered waits", "a1d b1 c1d d1 e1", []uint64{1, 2, 3}, []uint64{1, 2, 3}},
		{"the only voter drains", "a1r b1 c1 d1", []uint64{1}, []uint64{2, 3, 4}},
		{"the only voter drains with one other machine", "a1r b1", []uint64{1}, []uint64{2}},
		{"the only voter keeps its vote without another", "a1r b1d", []uint64{1}, []uint64{1}},
		{"drained voters leave although two others remain", "a1 b1 c1d d1r e1r", []uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3}},
		{"drained voters leave a majority behind", "a1 b1d c1d d1r e1r", []uint64{1, 2, 3, 4, 5}, []uint64{1}},
		{"a drained voter's sibling replaces it beside a dead one", "a1d b1 c1 c1r", []uint64{1, 2, 4}, []uint64{2, 3}},
		{"slow voters are replaced, the leader last", "a1s b1 c1s d1", []uint64{1, 2, 3}, []uint64{2, 3, 4}},
		{"a slow leader is replaced", "a1 b1 c1s d1", []uint64{1, 2, 3}, []uint64{1, 2, 4}},
		{"a slow spare replaces no voter", "a1s b1 c1 d2s", []uint64{1, 2, 3}, []uint64{1, 2, 3}},
		{"a slow spare replaces a dead voter", "a1d b1 c1 d1s", []uint64{1, 2, 3}, []uint64{2, 3, 4}},
		{"voters spread over new zones", "a1 b1 c1 d1 e1 f2 g2 h3", []uint64{1, 2, 3, 4, 5}, []uint64{4, 5, 6, 7, 8}},
	} {
		t.Run(test.name, func(t *testing.T) {
			state, controller := &State{}, NewController(NewDefaultOptions(), 0, 0)
			for index, text := range strings.Fields(test.brokers) {
				broker := Broker{Info: wire.NodeInfo{ID: wire.NodeID(index + 1), Machine: text[:1], Zone: text[1:2]}, Draining: text[2:] == "r"}
				broker.DirectoryID, broker.Down = uint64(index+1), text[2:] == "d" || text[2:] == "p"
				state.Brokers = append(state.Brokers, broker)
				if text[2:] != "d" {
					controller.recordContact(0, broker.Info.ID).report.HasSlowDisk = text[2:] == "s"
				}
			}
			voters, leader := slices.Clone(test.voters), test.voters[len(test.voters)-1]
			for range 20 {
				if !slices.Contains(voters, leader) {
					if len(voters) == 0 {
						t.Fatal("the last voter was removed")
					}
					leader = voters[0]
				}
				controller.SetVoters(leader, voters)
				change, isNeeded := controller.PlanVoterChange(0, state, nil)
				if !isNeeded {
					checkEqual(t, "voters", fmt.Sprint(slices.Sorted(slices.Values(voters))), fmt.Sprint(test.expected))
					return
				}
				if voters = slices.DeleteFunc(voters, func(voter uint64) bool { return voter == change.DirectoryID }); !change.IsRemoval {
					voters = append(voters, change.DirectoryID)
				}
			}
			t.Fatalf("the voters keep changing: %v", voters)
		})
	}
}

func TestDrainingBrokerKeepsTheThirdVoteWhileItHasReplicas(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	c.kill(c.brokers[3])
	c.commit(c.state.SetDraining([]string{c.brokers[2].Info.Name}, true))
	c.run(10 * time.Second)
	c.controller.SetVoters(c.brokers[0].DirectoryID, []uint64{c.brokers[0].DirectoryID, c.brokers[1].DirectoryID, c.brokers[2].DirectoryID})
	if change, isNeeded := c.controller.PlanVoterChange(c.now, c.state, nil); isNeeded {
		t.Fatalf("PlanVoterChange() = %+v, expected no change", change)
	}
}

func TestRemovalIsRetriedUntilTheRebuiltReplicasAreDeleted(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	c.kill(c.brokers[0])
	_, err := c.controller.RemoveBrokers(c.now, c.state, []string{"broker-0"})
	checkEqual(t, "the refusal is transient", errors.Is(err, ErrRetry), true)
	c.settle()
	c.commit(c.controller.RemoveBrokers(c.now, c.state, []string{"broker-0"}))
}
