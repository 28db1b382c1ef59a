package broker

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

var (
	tripTopic  = []byte("trip")
	firstEpoch = wire.MakeEpoch(1, 1)
)

func makeFetch(sequence uint64, acceptLoss bool) *wire.Fetch {
	return &wire.Fetch{After: wire.Position{Epoch: firstEpoch, Sequence: sequence}, MaxBytes: 1 << 20, AcceptLoss: acceptLoss, Topic: tripTopic}
}

func TestFeedReplaysShortBacklogAndStopsWhenClosed(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	f.publish("trip", 10)
	f.send(f.gateway, 2, &wire.OpenFeed{After: wire.Position{Epoch: firstEpoch, Sequence: 1}, Topic: tripTopic})
	f.publish("trip", 10)
	f.send(f.gateway, 2, &wire.CloseFeed{Topic: tripTopic})
	f.publish("trip", 10)
	f.expectEvents("opened after 1", "message 2", "message 3")
}

func TestFeedKeepsIdleTopicAliveAndIsReleasedWithItsSession(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.send(f.gateway, 2, &wire.OpenFeed{Topic: tripTopic})
	f.run(5 * f.cluster.Retention)
	f.expectEvents("opened after 0")
	f.gateway.Kill()
	f.run(3 * f.cluster.Retention)
	if statistics := f.brokers[1].broker.GetStatistics(); statistics.FeedCount != 0 || statistics.TopicCount != 0 {
		t.Fatalf("FeedCount=%d and TopicCount=%d, expected 0 for both", statistics.FeedCount, statistics.TopicCount)
	}
}

func TestReplicaWithoutLeaderClosesFeedsAndServesReads(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.send(f.gateway, 2, &wire.OpenFeed{Topic: tripTopic})
	f.publish("trip", 10)
	f.brokers[0].Kill()
	f.brokers[2].Kill()
	f.run(2 * time.Second)
	f.send(f.gateway, 2, makeFetch(0, false))
	f.send(f.gateway, 2, makeFetch(2, false))
	f.expectEvents("opened after 0", "message 1", "closed relay=", "fetched status=0 gap=none after=0 count=1", "fetched status=2 gap=none after=0 count=0")
}

func TestCursorBeyondConfirmedHeadIsAnError(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	f.send(f.gateway, 2, makeFetch(2, false))
	f.expectEvents(fmt.Sprintf("fetched status=%d gap=none after=0 count=0", wire.FetchBeyondHead))
}

func TestFeedAboveFanOutIsRedirectedUnlessDirect(t *testing.T) {
	f := newFixture(t, 1, Config{RelayFanOut: 1})
	second := f.startGateway(101)
	f.run(time.Second)
	f.send(f.gateway, 2, &wire.OpenFeed{Topic: tripTopic})
	f.send(second, 2, &wire.OpenFeed{Topic: tripTopic})
	f.send(second, 2, &wire.OpenFeed{Topic: tripTopic, Direct: true})
	f.expectEvents("opened after 0", "closed relay=node-100", "opened after 0")
}

func TestLeaderRelaysResultsWhenCommitPointsLackTheGateway(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.world.Block("node-100", "node-2")
	f.world.Block("node-100", "node-3")
	f.run(3 * time.Second)
	if status := f.publish("trip", 10); status != wire.StatusAcknowledged {
		t.Fatalf("status = %q, expected an acknowledgment", status)
	}
}

func TestLeadershipWaitsUntilTheSuccessorHasItsGateways(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.world.Block("node-100", "node-2")
	f.run(3 * time.Second)
	f.table.Shards[0].Target, f.table.Shards[0].TargetVersion = makeMembers(2, 1, 3), 1
	f.publishTable()
	if f.brokers[0].broker.GetStatistics().LeaderCount != 1 {
		t.Fatal("broker 1 transferred leadership to a broker that the gateway cannot reach, expected it to lead")
	}
	f.world.Unblock("node-100", "node-2")
	f.run(10 * time.Second)
	if leader := f.routes[0].Leader; leader != 2 {
		t.Fatalf("leader = node %d, expected node 2", leader)
	}
}

func TestRunawayTopicIsRefusedBeforeOthers(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 8 << 20})
	fillTopic := func(topic string) (status wire.Status) {
		for status == wire.StatusAcknowledged {
			status = f.publish(topic, 100<<10)
		}
		return status
	}
	var statuses []wire.Status
	for _, topic := range []string{"a", "b", "c", "d"} {
		statuses = append(statuses, fillTopic(topic))
	}
	if statuses[0] != wire.StatusTopicQuota || statuses[1] != wire.StatusTopicQuota || statuses[3] != wire.StatusSubjectQuota {
		t.Fatalf("refusals = %q, expected the topic quota first and the connection's share last", statuses)
	}
	f.run(2 * f.cluster.Retention)
	if status := f.publish("a", 10); status != wire.StatusAcknowledged {
		t.Fatalf("publish after expiry: status = %q, expected an acknowledgment", status)
	}
}

func TestNewMemberBackfillsRetainedMessages(t *testing.T) {
	f := newFixture(t, 1, Config{})
	for range 3 {
		f.publish("trip", 200<<10)
	}
	f.brokers[0].Kill()
	added := f.addBroker()
	record := &f.table.Shards[0]
	record.Members, record.Target, record.TargetVersion = makeMembers(1, 2, 3, 4), makeMembers(2, 3, 4), 1
	f.publishTable()
	f.send(f.gateway, 4, makeFetch(0, false))
	f.expectEvents("fetched status=0 gap=none after=0 count=1")
	if statistics := added.broker.GetStatistics(); statistics.MissingBytes != 0 || statistics.BackfilledBytes < 600<<10 {
		t.Fatalf("MissingBytes=%d and BackfilledBytes=%d, expected 0 and at least 600 KiB", statistics.MissingBytes, statistics.BackfilledBytes)
	}
}

func TestMessageThatAwaitsBackfillIsNotReportedLost(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	f.addMemberWithoutBackfill()
	f.send(f.gateway, 4, makeFetch(0, true))
	f.expectEvents(fmt.Sprintf("fetched status=%d gap=none after=0 count=0", wire.FetchUnavailable))
}

func TestSurvivorServesTheEarlierGenerationBeforeTheGap(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	members := []wire.Member{{ID: 11, Node: 1}, {ID: 12, Node: 2}, {ID: 13, Node: 3}}
	f.table.Shards[0] = assignment.Shard{Generation: 2, Recreated: true, Founders: members, Members: members, Target: members}
	f.table.Shards[0].Survivors = []wire.NodeID{1, 2, 3}
	f.publishTable()
	f.publish("trip", 10)
	f.send(f.gateway, 2, makeFetch(0, false))
	f.send(f.gateway, 2, makeFetch(1, false))
	f.send(f.gateway, 2, makeFetch(1, true))
	f.expectEvents("fetched status=0 gap=none after=0 count=1", "fetched status=1 gap=none after=0 count=0", "fetched status=0 gap=lost after=0 count=1")
}

// BenchmarkPublish reports the time that three brokers together spend on a message with one feed.
func BenchmarkPublish(b *testing.B) {
	for _, size := range []struct{ shardCount, topicCount, batchCount int }{{1024, 200_000, 200}, {64, 200_000, 200}, {1024, 1, 200}, {1024, 200_000, 6}} {
		b.Run(fmt.Sprintf("shards=%d/topics=%d/batch=%d", size.shardCount, size.topicCount, size.batchCount), func(b *testing.B) {
			f := newFixture(b, size.shardCount, Config{MemoryLimitBytes: 1 << 40})
			f.results = nil
			for _, n := range f.brokers {
				// A broker relays the results for a gateway that has yet to report its slow links.
				f.send(f.gateway, n.links.GetSelf().ID, &wire.SlowBrokers{})
			}
			content, random := make([]byte, 200), rand.New(rand.NewPCG(1, 1))
			sendBatch := func(chooseTopic func() int, isSubscribe bool) {
				f.gateway.Call(func() {
					for range size.batchCount {
						index := chooseTopic()
						topic := fmt.Sprintf("driver_location/%d/0", index)
						proposal := f.makeProposal(topic, content)
						route := &f.routes[proposal.Shard]
						f.gateway.links.GetPeer(route.Leader).Send(proposal)
						if isSubscribe {
							// As on lanes, every replica has readers.
							source := [...]wire.NodeID{route.Leader, route.CommitPoints[0], route.CommitPoints[1]}[index%3]
							f.gateway.links.GetPeer(source).Send(&wire.OpenFeed{Topic: []byte(topic)})
						}
					}
				})
				f.run(time.Duration(size.batchCount) * time.Microsecond)
			}
			for next := 0; next < size.topicCount; {
				sendBatch(func() int { next++; return next % size.topicCount }, true)
			}
			f.run(time.Second)
			for _, n := range f.brokers {
				n.busyTime = 0
			}
			for b.Loop() {
				sendBatch(func() int { return random.IntN(size.topicCount) }, false)
			}
			busyTime := f.brokers[0].busyTime + f.brokers[1].busyTime + f.brokers[2].busyTime
			b.ReportMetric(float64(busyTime)/float64(b.N*size.batchCount), "ns/message")
		})
	}
}

// Retained messages may never expire, so only their removal can end the refusals.
func TestFullBrokerAcceptsTheRemovalOfARetainedMessage(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 8 << 20})
	retain := func(index, payloadBytes int) wire.Status {
		f.lastCounter++
		command := wire.PublishCommand{
			Producer: 1, PublishHeader: wire.PublishHeader{Counter: f.lastCounter, LowestCounter: f.lastCounter, Flags: wire.PublishRetain},
			Topic: fmt.Append(nil, "price/", index), Content: (&wire.Content{Payload: make([]byte, payloadBytes)}).Append(nil),
		}
		f.send(f.gateway, f.routes[0].Leader, &wire.Propose{Generation: 1, Cookie: f.lastCounter, Command: command.Append(nil)})
		f.run(2 * f.cluster.Retention)
		return f.results[f.lastCounter]
	}
	for index := 0; retain(index, 1<<20) != wire.StatusSubjectQuota; index++ {
	}
	for index := range 2 {
		if status := retain(index, 0); status != wire.StatusAcknowledged {
			t.Fatalf("removal of a retained message: status = %q, expected an acknowledgment", status)
		}
	}
	if status := f.publish("trip", 10); status != wire.StatusAcknowledged {
		t.Fatalf("publish after the removal: status = %q, expected an acknowledgment", status)
	}
}
