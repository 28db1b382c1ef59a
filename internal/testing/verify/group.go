package verify

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/testing/history"
)

const (
	groupName = "verify"
	// maxWorkerLifetime bounds the time after which a worker is replaced, and rejoinDelay paces failed joins.
	maxWorkerLifetime = 10 * time.Second
	rejoinDelay       = 100 * time.Millisecond
)

// consumerGroup records a group as one subscription per trip, which has the first delivery of each message.
// The checker thereby finds a message that is skipped or overtakes another. A repetition is permitted only
// under another fencing token; any other reaches the checker as a duplicate.
type consumerGroup struct {
	traffic *traffic
	// mutex guards the values of trips, and hasCreationNotice.
	mutex             sync.Mutex
	trips             map[string]*groupTrip
	hasCreationNotice bool
}

type groupTrip struct {
	*Subscription
	// position is the highest that was delivered, first under token.
	position, token client.Position
}

// startGroup returns once the group exists. Its workers keep being replaced until the Run closes.
func (t *traffic) startGroup(ctx context.Context) error {
	g := &consumerGroup{traffic: t, trips: make(map[string]*groupTrip, len(t.trips))}
	conn, member, err := g.joinGroup(ctx)
	if err != nil {
		return err
	}
	member.Close()
	t.run.disconnect(conn)
	for _, topic := range t.trips {
		// A handover after a gateway's death may take longer than P5 allows a subscription.
		g.trips[topic] = &groupTrip{Subscription: t.run.recordSubscribe(history.Event{Topic: topic, Slow: true})}
		g.trips[topic].confirm(client.Position{})
	}
	for index := range t.GroupWorkerCount {
		random := rand.New(rand.NewPCG(t.Seed, ^uint64(index)))
		t.run.listeners.Go(func() {
			for Sleep(t.run.operations, rejoinDelay) == nil {
				g.runWorker(random)
			}
		})
	}
	return nil
}

func (g *consumerGroup) joinGroup(ctx context.Context) (*client.Conn, *client.GroupMember, error) {
	r := g.traffic.run
	conn, err := r.Connect(ctx, r.config.SubscribeServers)
	if err != nil {
		return nil, nil, err
	}
	member, err := conn.JoinGroup(ctx, r.topicPrefix+"trip/+", groupName)
	if err != nil {
		r.disconnect(conn)
	}
	return conn, member, err
}

// runWorker consumes for a random time, and then leaves or closes its connection as a crash would. It ignores
// errors, since messages that no worker gets are a violation.
func (g *consumerGroup) runWorker(random *rand.Rand) {
	r := g.traffic.run
	conn, member, err := g.joinGroup(r.operations)
	if err != nil {
		return
	}
	defer r.disconnect(conn)
	ctx, stop := context.WithCancel(r.operations)
	defer stop()
	end := func() { stop() }
	if random.IntN(3) == 0 {
		end = func() { conn.Close() }
	}
	defer time.AfterFunc(time.Duration(random.Int64N(int64(maxWorkerLifetime))), end).Stop()
	_ = member.Consume(ctx, g.recordDelivery)
}

func (g *consumerGroup) recordDelivery(message client.GroupMessage, gap *client.GapError) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if gap != nil {
		g.recordGap(gap)
		return nil
	}
	// The checker reports a message of another topic as a violation of integrity.
	trip := cmp.Or(g.trips[message.Topic], g.trips[g.traffic.trips[0]])
	if trip.position.Before(message.Position) || trip.token == message.FencingToken {
		trip.position, trip.token = message.Position, message.FencingToken
		trip.handleMessage(message.Message, nil)
	}
	return nil
}

func (g *consumerGroup) recordGap(gap *client.GapError) {
	if gap.Reason == client.GapNoCheckpoint {
		// A new group gets one such notice from a cluster with older traffic. Later ones are losses.
		if !g.hasCreationNotice && !g.traffic.run.isLossPermitted.Load() {
			g.hasCreationNotice = true
			return
		}
		gap.Reason = client.GapLost
	}
	for _, trip := range g.trips {
		trip.handleMessage(client.Message{}, gap)
	}
}
