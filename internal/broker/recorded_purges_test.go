package broker

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// newMissedPurgeFixture has one retained message on each of the topics "old" and "kept". All but broker 3, which is
// isolated, have purged the first. The record of that purge is in the next table.
func newMissedPurgeFixture(t *testing.T, options ...func(*fixture)) *fixture {
	f := newFixture(t, 1, Config{}, options...)
	f.retainMessage("old")
	f.retainMessage("kept")
	f.run(time.Second)
	f.setIsolated(3, true)
	f.run(2 * time.Second)
	f.purgeTopic("old")
	if f.isMessageServed(1, "old") {
		t.Fatal("the replica that has applied the purge serves its message")
	}
	return f
}

func (f *fixture) retainMessage(topic string) {
	proposal := f.makeProposal(topic, (&wire.Content{Payload: []byte("value")}).Append(nil))
	var command wire.PublishCommand
	if err := command.Decode(proposal.Command); err != nil {
		f.t.Fatal(err)
	}
	command.Flags = wire.PublishRetain
	proposal.Command = command.Append(nil)
	f.send(f.gateway, f.routes[0].Leader, proposal)
}

// purgeTopic purges on broker 1, and adds the record to the next table.
func (f *fixture) purgeTopic(topic string) {
	leader, command := f.brokers[0], &wire.PurgeCommand{Filter: []byte(topic)}
	leader.Call(func() {
		leader.broker.ProposePurge(0, command, func(_ wire.Status, result wire.PurgeResult) {
			entries := []assignment.PurgeEntry{{Generation: result.Generation, Index: result.Index}}
			f.table.Purges = []assignment.Purge{{Version: f.table.Version + 1, Filter: topic, Entries: entries}}
		})
	})
	f.run(time.Second)
}

func TestConcurrentPurgesOfAShardAreAllAnswered(t *testing.T) {
	f, topics := newFixture(t, 1, Config{}), []string{"first", "second", "third"}
	for _, topic := range topics {
		f.publish(topic, 10)
	}
	var answered []string
	leader := f.brokers[0]
	leader.Call(func() {
		for _, topic := range topics {
			command := &wire.PurgeCommand{Filter: []byte(topic)}
			leader.broker.ProposePurge(0, command, func(status wire.Status, result wire.PurgeResult) {
				if status == wire.StatusAcknowledged && result.Index > 0 {
					answered = append(answered, topic)
				}
			})
		}
	})
	if f.run(time.Second); !slices.Equal(answered, topics) {
		t.Errorf("the purges of %q were answered, expected %q", answered, topics)
	}
}

// publishTableWithout is publishTable for a broker that is cut off from the catalog.
func (f *fixture) publishTableWithout(node int) {
	brokers := f.brokers
	f.brokers = slices.Delete(slices.Clone(brokers), node-1, node)
	f.publishTable()
	f.brokers = brokers
}

// setIsolated blocks or unblocks the traffic between a broker and the other brokers.
func (f *fixture) setIsolated(node int, isIsolated bool) {
	update, own := f.world.Unblock, f.brokers[node-1].links.GetSelf().Address
	if isIsolated {
		update = f.world.Block
	}
	for _, n := range f.brokers {
		if other := n.links.GetSelf().Address; other != own {
			update(own, other)
			update(other, own)
		}
	}
}

func (f *fixture) isMessageServed(node wire.NodeID, topic string) bool {
	f.events = nil
	after := wire.Position{Epoch: wire.MakeEpoch(1, 1)}
	f.send(f.gateway, node, &wire.Fetch{After: after, MaxBytes: 1000, Topic: []byte(topic)})
	return slices.ContainsFunc(f.events, func(event string) bool { return strings.HasSuffix(event, "count=1") })
}

func (f *fixture) checkPurgeOnBroker3() {
	f.t.Helper()
	request := &wire.Scan{Cursor: wire.ShardCursor{Generation: 1}, Filter: []byte("old/#")}
	scan := f.brokers[2].broker.scanShard(&scanRequest{Scan: *request})
	if isFetched := f.isMessageServed(3, "old"); isFetched || len(scan.Messages) > 0 {
		f.t.Fatalf("the purged message is served: isFetched=%t, and a scan has %d bytes", isFetched, len(scan.Messages))
	}
	if !f.isMessageServed(3, "kept") {
		f.t.Fatal("the message that the purge does not match is not served")
	}
}

func (f *fixture) checkPurgeReported(node int, expected bool) {
	f.t.Helper()
	version := f.brokers[node-1].broker.BuildReport().PurgedVersion
	if isReported := version >= f.table.Purges[0].Version; isReported != expected {
		f.t.Fatalf("broker %d has PurgedVersion=%d for the purge %+v", node, version, f.table.Purges[0])
	}
}

func TestIsolatedReplicaServesNoPurgedMessage(t *testing.T) {
	f := newMissedPurgeFixture(t)
	f.publishTable()
	f.checkPurgeOnBroker3()
	f.checkPurgeReported(2, true)
	f.checkPurgeReported(3, false)
	f.setIsolated(3, false)
	f.run(3 * time.Second)
	f.checkPurgeOnBroker3()
	f.checkPurgeReported(3, true)
	if f.brokers[2].broker.shards[0].lacksAnyPurge() {
		t.Fatal("the replica refuses scans although it has caught up")
	}
}

func TestLoneSurvivorAppliesAPurgeBeforeTheInheritance(t *testing.T) {
	for name, getsEarlierTables := range map[string]bool{"table by table": true, "only the last table": false} {
		t.Run(name, func(t *testing.T) {
			f := newMissedPurgeFixture(t)
			if getsEarlierTables {
				f.publishTable()
				f.recreateShard([]wire.NodeID{3}, 1, 2, 3)
				f.checkPurgeReported(3, true)
			} else {
				f.table.Shards[0].Generation, f.table.Shards[0].Recreated = 2, true
				f.table.Shards[0].Inherits, f.table.Shards[0].Survivors = true, []wire.NodeID{3}
			}
			f.setIsolated(3, false)
			f.publishTable()
			f.checkPurgeOnBroker3()
			state := &f.brokers[0].broker.shards[0].state
			part, _ := state.BuildInheritance(0, math.MaxInt)
			if entries := string(part.Entries); strings.Contains(entries, "old") || !strings.Contains(entries, "kept") {
				t.Fatalf("the new generation has inherited %q, expected only the retained message of \"kept\"", entries)
			}
		})
	}
}

func TestRecordedPurgeReachesArchivesAndSparesLaterMessages(t *testing.T) {
	f := newArchiveFixture(t)
	f.purgeTopic("old")
	f.publish("old", 10)
	f.publishTable()
	f.checkArchives(map[string]bool{"new": true})
	for _, node := range []int{1, 3, 4} {
		s := f.brokers[node-1].broker.shards[0]
		result := s.state.Read([]byte("old"), wire.Position{}, 1, false, nil)
		if len(result.Contents) != 1 || s.lacksAnyPurge() {
			t.Errorf("broker %d serves %d messages from after the purge, expected 1", node, len(result.Contents))
		}
	}
}

func TestFormerMemberThatMissedItsRemovalKeepsNoArchive(t *testing.T) {
	f := newMissedPurgeFixture(t)
	f.table.Purges = nil
	f.table.Shards[0].Generation, f.table.Shards[0].Recreated = 2, true
	f.setIsolated(3, false)
	f.publishTable()
	if f.isMessageServed(3, "old") {
		t.Fatal("the former member serves the purged message")
	}
}

func TestRouteOmitsAMemberThatIsCutOffFromTheCatalogDuringAPurge(t *testing.T) {
	f := newMissedPurgeFixture(t)
	checkLeadersRoute := func(expected ...wire.NodeID) {
		t.Helper()
		if replicas := f.brokers[0].broker.shards[0].route.Replicas; !slices.Equal(replicas, expected) {
			t.Fatalf("the route has the replicas %v, expected %v", replicas, expected)
		}
	}
	checkLeadersRoute(1, 2, 3)
	f.publishTableWithout(3)
	checkLeadersRoute(1, 2)
	f.setIsolated(3, false)
	f.run(3 * time.Second)
	checkLeadersRoute(1, 2, 3)
}

func TestReplicaWithoutTheCatalogOrAPeerServesNoPurgedMessage(t *testing.T) {
	f := newMissedPurgeFixture(t)
	f.publishTableWithout(3)
	knownbug.Expect(t, "YCO-3c", f.isMessageServed(3, "old"), "the isolated replica serves the purged message")
}
