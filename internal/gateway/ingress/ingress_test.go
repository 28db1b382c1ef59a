package ingress

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

type proposal struct {
	leader  wire.NodeID
	cookie  uint64
	command []byte
}

type result struct {
	counter uint64
	status  wire.Status
	value   string
}

// fixture is one Ingress with two shards, and is also its proposer.
type fixture struct {
	*routetest.Cluster
	test      *testing.T
	node      *routetest.Node
	ingress   *Ingress
	proposals []proposal
	results   []result
	isWaiting bool
}

func newFixture(t *testing.T) *fixture { return newFixtureAtVersion(t, wire.PeerProtocolVersion) }

func newFixtureAtVersion(t *testing.T, finalizedVersion int) *fixture {
	f := &fixture{Cluster: routetest.NewClusterAtVersion(t, 3, 2, finalizedVersion), test: t}
	for _, broker := range f.Brokers {
		broker.Links.Handle(wire.TypePropose, func(_ link.Session, body []byte) error {
			var propose wire.Propose
			err := propose.Decode(body)
			f.proposals = append(f.proposals, proposal{broker.Info.ID, propose.Cookie, bytes.Clone(propose.Command)})
			return err
		})
	}
	f.node = f.AddGateway()
	f.ingress = New(Config{Clock: &f.node.Clock, Links: f.node.Links, Routes: f.node.Routes, Logger: f.Logger})
	f.node.Tiers = append(f.node.Tiers, f.ingress)
	f.AnnounceRoutes(1, 2, 3)
	f.RunFor(2 * wire.MaxTransitAge)
	return f
}

func (f *fixture) HandleResult(tag Tag, status wire.Status, _ wire.Position, value []byte) {
	f.results = append(f.results, result{tag.Counter, status, string(value)})
}

func (f *fixture) ResumeProposals() { f.isWaiting = false }

func newPublish(counter uint64) *Publish {
	return &Publish{PublishHeader: wire.PublishHeader{Counter: counter}, Topic: []byte("trip/1"), Payload: []byte("payload")}
}

func (f *fixture) publish(publishes ...*Publish) {
	f.RunOn(f.node.Process, func() {
		for _, publish := range publishes {
			f.isWaiting = !f.ingress.Publish(f, Tag{Counter: publish.Counter}, publish)
		}
	})
	f.RunFor(5 * time.Millisecond)
}

func (f *fixture) acknowledge(index int) {
	f.SendFrames(f.Brokers[1], &wire.Result{Cookie: f.proposals[index].cookie})
}

func (f *fixture) expectResults(expected ...result) {
	f.test.Helper()
	if !slices.Equal(f.results, expected) {
		f.test.Fatalf("results = %v, expected %v", f.results, expected)
	}
}

func (f *fixture) decodeProposal(index int) (command wire.PublishCommand) {
	f.test.Helper()
	if err := command.Decode(f.proposals[index].command); err != nil {
		f.test.Fatal(err)
	}
	return command
}

func TestEachProposalGetsOneResult(t *testing.T) {
	f := newFixture(t)
	f.publish(newPublish(1))
	f.acknowledge(0)
	f.publish(newPublish(2))
	f.acknowledge(0) // The duplicate names the entry that the second publish now uses.
	f.expectResults(result{counter: 1})
	f.acknowledge(1)
	f.expectResults(result{counter: 1}, result{counter: 2})
	if deadline := f.ingress.Poll(); deadline != stream.Never {
		t.Fatalf("idle deadline = %s, expected none", deadline)
	}
}

func TestProposeReturnsTheValue(t *testing.T) {
	f := newFixture(t)
	f.RunOn(f.node.Process, func() { f.ingress.Propose(f, Tag{Counter: 9}, 1, []byte{byte(wire.CommandRecord)}) })
	f.WaitUntil(time.Second, "the proposal", func() bool { return len(f.proposals) == 1 })
	f.SendFrames(f.Brokers[2], &wire.Result{Cookie: f.proposals[0].cookie, Status: wire.StatusConflict, Value: []byte("record")})
	f.expectResults(result{9, wire.StatusConflict, "record"})
}

func TestKeepalivesTakeNoSpaceInAWindow(t *testing.T) {
	f := newFixture(t)
	name := []byte("trip/1")
	window := f.ingress.GetWindow(f.ingress.FindShard(name))
	expected := f.ingress.GetFreeCost(window)
	f.RunOn(f.node.Process, func() {
		for range 100 {
			f.ingress.Propose(f, Tag{}, f.ingress.FindShard(name), []byte{byte(wire.CommandHolderKeepalive)})
		}
	})
	if freeCost := f.ingress.GetFreeCost(window); freeCost != expected || f.ingress.GetStatistics().PendingCount != 100 {
		t.Fatalf("free cost = %d with %d pending proposals, expected %d with 100",
			freeCost, f.ingress.GetStatistics().PendingCount, expected)
	}
}

func TestBadPublishIsNotForwarded(t *testing.T) {
	for _, test := range []struct {
		name           string
		corrupt        func(*Publish)
		expectedStatus wire.Status
		expectedDetail string
	}{
		{"wildcard", func(p *Publish) { p.Topic = []byte("a/#") }, wire.StatusInvalid, `"a/#"`},
		{"reserved topic", func(p *Publish) { p.Topic = []byte("$a") }, wire.StatusInvalid, "reserved"},
		{"payload", func(p *Publish) { p.Payload = make([]byte, wire.MaxPayloadBytes+1) }, wire.StatusInvalid, "1048577 bytes"},
		{"headers", func(p *Publish) { p.Headers = wire.Headers{9} }, wire.StatusInvalid, "headers"},
		{"counter", func(p *Publish) { p.PreviousCounter = 1 }, wire.StatusInvalid, "previous_counter 1"},
		{"flags", func(p *Publish) { p.Flags = 0x80 }, wire.StatusInvalid, "0x80"},
		{"age", func(p *Publish) { p.TransitAge = wire.MaxTransitAge + 1 }, wire.StatusTooOld, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, publish := newFixture(t), newPublish(1)
			test.corrupt(publish)
			f.publish(publish)
			if len(f.proposals) != 0 || len(f.results) != 1 || f.results[0].status != test.expectedStatus || !strings.Contains(f.results[0].value, test.expectedDetail) {
				t.Fatalf("%d proposals and results %v, expected only %q with %q", len(f.proposals), f.results, test.expectedStatus, test.expectedDetail)
			}
		})
	}
}

func TestInterruptionAsksForRetries(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"leader changes":    func(f *fixture) { f.AnnounceRoutes(2, 1, 3) },
		"leader dies":       func(f *fixture) { f.Brokers[0].Kill() },
		"commit point dies": func(f *fixture) { f.Brokers[2].Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.publish(newPublish(1), newPublish(2))
			interrupt(f)
			f.RunFor(20 * time.Millisecond)
			f.acknowledge(0)
			f.expectResults(result{counter: 1, status: wire.StatusRetry}, result{counter: 2, status: wire.StatusRetry})
		})
	}
}

func TestHeldProposalsReachTheNextLeaderInOrder(t *testing.T) {
	f := newFixture(t)
	f.Brokers[0].Kill()
	f.RunFor(20 * time.Millisecond)
	retried, nearlyTooOld := newPublish(1), newPublish(2)
	retried.RetryAgeMillis, retried.TransitAge = 100, 50*time.Millisecond
	nearlyTooOld.TransitAge = wire.MaxTransitAge - time.Millisecond
	f.publish(retried, nearlyTooOld, newPublish(3))
	f.RunFor(time.Second)
	f.AnnounceRoutes(2, 3)
	f.expectResults(result{counter: 2, status: wire.StatusTooOld})
	first, second := f.decodeProposal(0), f.decodeProposal(1)
	if first.Counter != 1 || first.RetryAgeMillis < 1150 || second.Counter != 3 || second.RetryAgeMillis != 0 || f.proposals[1].leader != 2 {
		t.Fatalf("proposals = %+v and %+v, expected counter 1 with its age and then counter 3 without one", first, second)
	}
	if heldBytes := f.ingress.GetStatistics().HeldBytes; heldBytes != 0 {
		t.Fatalf("HeldBytes = %d, expected 0", heldBytes)
	}
}

func TestCopyFromAnEarlierGenerationIsNotForwarded(t *testing.T) {
	f := newFixture(t)
	f.Brokers[0].Kill()
	f.RunFor(20 * time.Millisecond)
	f.publish(newPublish(1))
	f.SendFrames(f.Brokers[1], &wire.Route{Shard: f.ingress.FindShard([]byte("trip/1")), Generation: routetest.Generation + 1, Version: 1, Leader: 2})
	delayed := newPublish(2)
	delayed.TransitAge = time.Second
	f.publish(delayed, newPublish(3))
	f.expectResults(result{counter: 1, status: wire.StatusTooOld}, result{counter: 2, status: wire.StatusTooOld})
	if len(f.proposals) != 1 || f.decodeProposal(0).Counter != 3 {
		t.Fatalf("proposals = %v, expected only counter 3", f.proposals)
	}
}

func TestLeaderlessShardRefuses(t *testing.T) {
	f := newFixture(t)
	f.Brokers[0].Kill()
	f.RunFor(20 * time.Millisecond)
	f.publish(newPublish(1))
	f.RunFor(2 * time.Second)
	f.expectResults()
	f.RunFor(time.Second)
	f.publish(newPublish(2))
	f.expectResults(result{counter: 1, status: wire.StatusUnavailable}, result{counter: 2, status: wire.StatusUnavailable})
}

func TestTimeoutSparesASlowShard(t *testing.T) {
	f := newFixture(t)
	f.publish(newPublish(1), newPublish(2), newPublish(3), newPublish(4))
	for index := range 3 {
		f.RunFor(failover.ResultTimeout * 3 / 4)
		f.acknowledge(index)
	}
	f.expectResults(result{counter: 1}, result{counter: 2}, result{counter: 3})
	f.RunFor(failover.ResultTimeout + 2*timeoutCheckInterval)
	f.expectResults(result{counter: 1}, result{counter: 2}, result{counter: 3}, result{counter: 4, status: wire.StatusRetry})
}

func TestTimeoutOutgrowsASlowCommit(t *testing.T) {
	f, version := newFixture(t), uint32(1)
	f.publish(newPublish(1))
	f.WaitUntil(2*failover.ResultTimeout, "a timeout", func() bool { return len(f.results) == 1 })
	for counter := uint64(2); counter <= 3; counter++ {
		f.publish(newPublish(counter))
		for _, commitPoint := range []wire.NodeID{2, 3, 2} {
			f.RunFor(failover.ResultTimeout / 2)
			version++
			f.SendFrames(f.Brokers[0], &wire.Route{
				Shard: f.ingress.FindShard([]byte("trip/1")), Generation: routetest.Generation, Term: 1, Version: version, Leader: 1, CommitPoints: []wire.NodeID{commitPoint},
			})
		}
		f.acknowledge(len(f.proposals) - 1)
	}
	f.expectResults(result{counter: 1, status: wire.StatusRetry}, result{counter: 2}, result{counter: 3})
}

func TestEndOfACommitPointsSessionInterruptsAfterATimeout(t *testing.T) {
	f := newFixture(t)
	f.publish(newPublish(1))
	f.WaitUntil(2*failover.ResultTimeout, "a timeout", func() bool { return len(f.results) == 1 })
	f.publish(newPublish(2))
	f.Brokers[1].Kill()
	f.RunFor(timeoutCheckInterval)
	f.expectResults(result{counter: 1, status: wire.StatusRetry}, result{counter: 2, status: wire.StatusRetry})
}

func TestOvertakenProposalTimesOut(t *testing.T) {
	f := newFixture(t)
	f.publish(newPublish(1), newPublish(2), newPublish(3))
	f.RunFor(failover.ResultTimeout * 3 / 4)
	f.acknowledge(1)
	f.RunFor(failover.ResultTimeout / 2)
	f.expectResults(result{counter: 2}, result{counter: 1, status: wire.StatusRetry})
}

func TestStalledLinkDoesNotBlockOtherShards(t *testing.T) {
	f := newFixture(t)
	f.Conditions.WindowBytes = 64 << 10
	otherShard, otherPublish := 1-f.ingress.FindShard([]byte("trip/1")), newPublish(1000)
	for index := 0; f.ingress.FindShard(otherPublish.Topic) != otherShard; index++ {
		otherPublish.Topic = fmt.Appendf(nil, "other/%d", index)
	}
	f.SendFrames(f.Brokers[1], &wire.Route{Shard: otherShard, Generation: routetest.Generation, Term: 9, Version: 1, Leader: 2})
	f.Brokers[0].Pause()
	waitCount, acceptedCount := 0, 0
	for len(f.results) == 0 {
		publish := newPublish(uint64(acceptedCount + 1))
		publish.Payload = make([]byte, wire.MaxPayloadBytes)
		if f.publish(publish); f.isWaiting {
			waitCount++
			f.WaitUntil(2*stallTimeout, "the end of backpressure", func() bool { return !f.isWaiting })
		} else {
			acceptedCount++
		}
	}
	f.expectResults(result{counter: uint64(acceptedCount), status: wire.StatusBusy})
	f.publish(otherPublish)
	if waitCount != 1 || len(f.proposals) != 1 {
		t.Fatalf("%d waits and %d proposals, expected 1 wait and the other shard's proposal", waitCount, len(f.proposals))
	}
	f.Brokers[0].Resume()
	f.WaitUntil(time.Second, "the held proposals", func() bool { return len(f.proposals) == acceptedCount })
	for index := 1; index < acceptedCount; index++ {
		if counter := f.decodeProposal(index).Counter; counter != uint64(index) {
			t.Fatalf("proposal %d has counter %d", index, counter)
		}
	}
}

type countingSink struct{ resultCount int }

func (s *countingSink) HandleResult(Tag, wire.Status, wire.Position, []byte) { s.resultCount++ }
func (s *countingSink) ResumeProposals()                                     {}

// newRoundTrip returns a function that publishes batchSize messages and receives their results.
func newRoundTrip(batchSize int) (roundTrip func(), sink *countingSink) {
	node, publish := routetest.NewLocalNode(), newPublish(1)
	publish.Payload, sink = make([]byte, 200), new(countingSink)
	ingress := New(Config{Clock: &node.Clock, Links: node.Links, Routes: node.Routes})
	node.Links.Handle(wire.TypePropose, func(peer link.Session, body []byte) error {
		var propose wire.Propose
		err := propose.Decode(body)
		answer := wire.Result{Cookie: propose.Cookie}
		peer.Commit(answer.Append(peer.Buffer(0)), stream.Immediate)
		return err
	})
	node.Links.DeliverLocalFrames()
	return func() {
		for range batchSize {
			ingress.Publish(sink, Tag{}, publish)
		}
		node.Links.DeliverLocalFrames()
		node.Links.DeliverLocalFrames()
		ingress.Poll()
	}, sink
}

func TestPublishDoesNotAllocate(t *testing.T) {
	roundTrip, sink := newRoundTrip(100)
	if count := testing.AllocsPerRun(99, roundTrip); count != 0 || sink.resultCount != 10_000 {
		t.Fatalf("%v allocations per batch and %d results, expected 0 and 10000", count, sink.resultCount)
	}
}

func BenchmarkPublish(b *testing.B) {
	const batchSize = 100
	roundTrip, sink := newRoundTrip(batchSize)
	for b.Loop() {
		roundTrip()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(sink.resultCount), "ns/publish")
}

func TestShardStateFillsWholeCacheLines(t *testing.T) {
	if size := unsafe.Sizeof(shardState{}); size != 128 || shardPrefetchBytes != 64 {
		t.Fatalf("a shardState has %d bytes and shardPrefetchBytes=%d, expected 128 and 64", size, shardPrefetchBytes)
	}
}

func TestGroupHeartbeatPassesTheProposalsThatWaitForAFullLink(t *testing.T) {
	f := newFixture(t)
	f.Conditions.WindowBytes = 64 << 10
	f.Brokers[0].Pause()
	for counter := uint64(1); !f.isWaiting; counter++ {
		publish := newPublish(counter)
		publish.Payload = make([]byte, wire.MaxPayloadBytes)
		f.publish(publish)
	}
	f.RunFor(2 * stallTimeout)
	for _, operation := range []wire.GroupOperation{wire.GroupInspect, wire.GroupJoin, wire.GroupHeartbeat} {
		command, heldBytes := (&wire.GroupCommand{Operation: operation}).Append(nil), f.ingress.GetStatistics().HeldBytes
		f.RunOn(f.node.Process, func() { f.ingress.Propose(f, Tag{}, f.ingress.FindShard([]byte("trip/1")), command) })
		if isHeld := f.ingress.GetStatistics().HeldBytes > heldBytes; isHeld != (operation == wire.GroupInspect) {
			t.Errorf("isHeld = %t for operation %d, expected true only for an inspection", isHeld, operation)
		}
	}
}
