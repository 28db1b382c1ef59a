package egress

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/scheduler"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

// localFixture drives an Egress without a network. Each of its sinks stands for one connection.
type localFixture struct {
	*routetest.LocalNode
	stream.Network
	egress  *Egress
	content []byte
	// feeds and heads are indexed by the order in which the topics were subscribed.
	feeds, heads []uint64
	scheduler    *scheduler.Scheduler
	// written has the sinks of the latest iteration's writes, each of which takes writeCost.
	written []*localSink
}

const writeCost = 25 * time.Microsecond

type localSink struct {
	Subscriber
	scheduler.Socket
	flow                       scheduler.Flow
	fixture                    *localFixture
	deliveredCount, writeCount int
}

func (*localSink) ConfirmSubscription(*Subscription)       {}
func (*localSink) ReportGap(*Subscription, wire.GapReason) {}
func (*localSink) AppendPrincipal(buffer []byte) []byte    { return buffer }

func (*localSink) FailSubscription(*Subscription, wire.Status, string) {}

func (s *localSink) DeliverMessage(*Subscription, uint64, []byte) bool {
	s.deliveredCount++
	s.fixture.scheduler.ScheduleWrite(&s.flow, stream.Normal)
	return true
}

func (s *localSink) WriteOnce() bool {
	s.writeCount++
	s.fixture.written = append(s.fixture.written, s)
	s.fixture.Clock.Now += writeCost
	return false
}

func newLocalFixture() *localFixture {
	f := &localFixture{LocalNode: routetest.NewLocalNode(), content: make([]byte, 200)}
	f.scheduler = scheduler.New(&f.Clock, func() time.Duration { return f.Clock.Now })
	f.egress = New(Config{Clock: &f.Clock, Links: f.Links, Routes: f.Routes, Network: f})
	f.Links.Handle(wire.TypeOpenFeed, func(peer link.Session, body []byte) error {
		var open wire.OpenFeed
		err := open.Decode(body)
		f.feeds, f.heads = append(f.feeds, open.Feed), append(f.heads, 0)
		peer.Send(&wire.FeedOpened{Feed: open.Feed, Cursor: makePosition(0)})
		return err
	})
	f.Links.DeliverLocalFrames()
	return f
}

func (f *localFixture) Schedule(job *stream.Job) { f.scheduler.Schedule(job) }

func (f *localFixture) newSinks(count int) []*localSink {
	sinks := make([]*localSink, count)
	for index := range sinks {
		sinks[index] = &localSink{fixture: f}
		sinks[index].Sink, sinks[index].flow.Socket = sinks[index], sinks[index]
	}
	return sinks
}

func (f *localFixture) subscribe(tb testing.TB, topic string, sinks ...*localSink) {
	tb.Helper()
	for _, sink := range sinks {
		if err := f.egress.Subscribe(&sink.Subscriber, &wire.Subscribe{ID: uint32(sink.CountSubscriptions()), Topic: []byte(topic)}); err != nil {
			tb.Fatal(err)
		}
	}
	f.Links.DeliverLocalFrames()
	f.runUntilIdle()
}

func (f *localFixture) publish(topicIndex int) {
	f.heads[topicIndex]++
	message := wire.FeedMessage{Feed: f.feeds[topicIndex], Sequence: f.heads[topicIndex], Content: f.content}
	f.Self.Commit(message.Append(f.Self.Buffer(len(f.content))), stream.Immediate)
}

func (f *localFixture) runIteration() (isIdle bool) {
	f.Links.DeliverLocalFrames()
	f.written = f.written[:0]
	deadline := min(f.egress.Poll(), f.scheduler.RunRound(scheduler.Load{}))
	return deadline > f.Clock.Now
}

func (f *localFixture) runUntilIdle() {
	for !f.runIteration() {
	}
}

func TestHotTopicYieldsToSmallTopicsAndCoalesces(t *testing.T) {
	f := newLocalFixture()
	hotSinks, smallSink := f.newSinks(5000), f.newSinks(1)[0]
	f.subscribe(t, "hot", hotSinks...)
	f.subscribe(t, "small", smallSink)
	const messageCount = 100
	for range messageCount {
		f.publish(0)
		f.publish(1)
		f.runIteration()
		if len(f.written) > 12 || f.written[0] != smallSink {
			t.Fatalf("%d writes in one iteration, expected the small topic's first among at most 12", len(f.written))
		}
	}
	f.runUntilIdle()
	for _, sink := range hotSinks {
		if sink.deliveredCount != messageCount || sink.writeCount > 3 {
			t.Fatalf("%d messages in %d writes, expected %d in at most 3", sink.deliveredCount, sink.writeCount, messageCount)
		}
	}
}

// The small topic alone asks for more writes than an iteration makes.
func TestHotTopicAndSaturatingSmallTopicBothProgress(t *testing.T) {
	f := newLocalFixture()
	hotSinks, smallSinks := f.newSinks(100), f.newSinks(stream.MaxInlineFanOut)
	f.subscribe(t, "hot", hotSinks...)
	f.subscribe(t, "small", smallSinks...)
	f.publish(0)
	for deadline := f.Clock.Now + 500*writeCost; f.Clock.Now < deadline; {
		f.publish(1)
		if f.runIteration() {
			t.Fatal("the driver is idle, expected a backlog of writes")
		}
	}
	for index, sink := range hotSinks {
		if sink.deliveredCount != 1 || sink.writeCount != 1 {
			t.Fatalf("hot sink %d has %d messages in %d writes, expected 1 in 1", index, sink.deliveredCount, sink.writeCount)
		}
	}
	for index, sink := range smallSinks {
		if sink.writeCount < 5 {
			t.Fatalf("small sink %d has %d writes, expected at least 5", index, sink.writeCount)
		}
	}
}

func TestDeliveryDoesNotAllocate(t *testing.T) {
	f := newLocalFixture()
	f.content = make([]byte, 16<<10) // Fills the cache quickly.
	f.subscribe(t, "small", f.newSinks(2)...)
	f.subscribe(t, "hot", f.newSinks(hotSubscriptionCount)...)
	deliverBatch := func() {
		for range 500 {
			f.publish(0)
			f.publish(1)
			f.runUntilIdle()
		}
	}
	for f.egress.liveCache.firstSerial == 0 {
		deliverBatch()
	}
	if count := testing.AllocsPerRun(5, deliverBatch); count != 0 {
		t.Fatalf("%v allocations per 1000 messages, expected 0", count)
	}
}

func BenchmarkDelivery(b *testing.B) {
	for _, size := range []struct{ topicCount, fanOut, sinkCount int }{{1000, 2, 100}, {400_000, 2, 100}, {1, 15_000, 15_000}} {
		b.Run(fmt.Sprintf("%d topics of %d subscribers", size.topicCount, size.fanOut), func(b *testing.B) {
			f, random := newLocalFixture(), rand.New(rand.NewPCG(1, 1))
			sinks := f.newSinks(size.sinkCount)
			for index := range size.topicCount {
				first := random.IntN(size.sinkCount - size.fanOut + 1)
				f.subscribe(b, fmt.Sprint("trip/", index), sinks[first:first+size.fanOut]...)
			}
			for b.Loop() {
				for range min(size.topicCount, 100) {
					f.publish(random.IntN(size.topicCount))
				}
				f.runUntilIdle()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(f.egress.GetStatistics().DeliveredCount), "ns/delivery")
		})
	}
}
