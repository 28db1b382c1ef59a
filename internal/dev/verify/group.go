package verify

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	groupName = "verify"
	// maxWorkerLifetime bounds the time after which a worker is replaced, and rejoinDelay paces failed joins.
	maxWorkerLifetime = 10 * time.Second
	rejoinDelay       = 100 * time.Millisecond
	// A call takes up to maxCallDuration, so that most handovers find one running.
	maxCallDuration      = 100 * time.Millisecond
	groupBatchSize       = 10_000
	maxWorkerConcurrency = 3
	steadyWorkerCount    = 3
	// All calls fail for handlerOutageDuration at the end of each handlerOutagePeriod, as during an outage of a
	// database. That is long enough for the default number of attempts.
	handlerOutagePeriod   = 8 * time.Second
	handlerOutageDuration = 2500 * time.Millisecond
)

// consumerGroup records a group as one subscription per trip, which has the first successful call of each message.
// The checker thereby finds a message that is skipped or overtakes another. A repetition is permitted only
// under another fencing token; any other reaches the checker as a duplicate.
type consumerGroup struct {
	traffic *traffic
	// pattern matches the trips.
	pattern     string
	startTime   time.Time
	workerCount atomic.Uint64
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

// createGroup returns once the group of pattern exists. isSlow leaves it out of the pause limit.
func (t *traffic) createGroup(ctx context.Context, pattern string, isSlow bool) (*consumerGroup, *client.Conn, error) {
	g := &consumerGroup{traffic: t, pattern: pattern, startTime: time.Now(), trips: make(map[string]*groupTrip)}
	conn, member, err := g.joinGroup(ctx, 1)
	if err != nil {
		return nil, nil, err
	}
	member.Close()
	for _, topic := range t.trips {
		g.trips[topic] = &groupTrip{Subscription: t.run.recordSubscribe(history.Event{Topic: topic, Slow: isSlow})}
		g.trips[topic].confirm(client.Position{})
	}
	return g, conn, nil
}

// startSteadyGroup starts a group whose workers stay, and whose calls succeed at once. The pause limit applies to it.
func (t *traffic) startSteadyGroup(ctx context.Context) error {
	g, conn, err := t.createGroup(ctx, t.run.topicPrefix+"trip/#", false)
	if err != nil {
		return err
	}
	t.run.disconnect(conn)
	for range steadyWorkerCount {
		_, member, err := g.joinGroup(ctx, 1)
		if err != nil {
			return err
		}
		t.run.listeners.Go(func() {
			// The other workers take over from one that fails, and messages that none gets are a violation.
			_ = member.Consume(t.run.operations, func(message client.GroupMessage, gap *client.GapError) error {
				if gap != nil {
					g.recordGap(gap)
				} else {
					g.recordDelivery(message)
				}
				return nil
			})
		})
	}
	return nil
}

// startGroup starts the steady group, and another whose workers keep failing and being replaced until the Run closes.
func (t *traffic) startGroup(ctx context.Context) error {
	if err := t.startSteadyGroup(ctx); err != nil {
		return err
	}
	g, conn, err := t.createGroup(ctx, t.run.topicPrefix+"trip/+", true)
	if err != nil {
		return err
	}
	if err := g.subscribeToDeadLetters(ctx, conn); err != nil {
		return err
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

// subscribeToDeadLetters ignores a refusal for the token, since a dead letter also shows as a missing message.
func (g *consumerGroup) subscribeToDeadLetters(ctx context.Context, conn *client.Conn) error {
	r := g.traffic.run
	pattern := wire.FormatDeadLetterTopic(groupName) + "/" + r.topicPrefix + "#"
	_, err := conn.Subscribe(ctx, pattern, client.WithHandler(func(message client.Message, err error) {
		if err == nil {
			r.recorder.add(history.Event{Kind: history.DeadLetter, Topic: message.Topic})
		}
	}))
	if errors.Is(err, client.ErrForbidden) {
		return nil
	}
	return err
}

func (g *consumerGroup) joinGroup(ctx context.Context, concurrency int, options ...client.Option) (*client.Conn, *client.GroupMember, error) {
	r := g.traffic.run
	conn, err := r.Connect(ctx, r.config.SubscribeServers, options...)
	if err != nil {
		return nil, nil, err
	}
	member, err := conn.JoinGroup(ctx, g.pattern, groupName, client.WithConcurrency(concurrency))
	if err != nil {
		r.disconnect(conn)
	}
	return conn, member, err
}

// callbackWriter calls itself for each write.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

// runWorker consumes for a random time, and then leaves or closes its connection as a crash would. It ignores
// errors, since messages that no worker gets are a violation.
func (g *consumerGroup) runWorker(random *rand.Rand) {
	r := g.traffic.run
	var isInterrupted atomic.Bool
	// The SDK warns of each connection that it loses.
	warnings := callbackWriter(func() {
		// A gateway that stops gracefully must wait for the running calls.
		if !r.isRestarting.Load() {
			isInterrupted.Store(true)
		}
	})
	recordLoss := client.WithLogger(slog.New(slog.NewTextHandler(warnings, &slog.HandlerOptions{Level: slog.LevelWarn})))
	conn, member, err := g.joinGroup(r.operations, 1+random.IntN(maxWorkerConcurrency), recordLoss)
	if err != nil {
		return
	}
	defer r.disconnect(conn)
	isInterrupted.Store(false)
	ctx, stop := context.WithCancel(r.operations)
	defer stop()
	end := func() { stop() }
	if random.IntN(3) == 0 {
		isInterrupted.Store(true)
		end = func() { conn.Close() }
	}
	defer time.AfterFunc(time.Duration(random.Int64N(int64(maxWorkerLifetime))), end).Stop()
	worker := g.workerCount.Add(1)
	err = member.ConsumeBatches(ctx, groupBatchSize, func(messages []client.GroupMessage, gap *client.GapError) error {
		if gap != nil {
			g.recordGap(gap)
			return nil
		}
		return g.handleBatch(worker, messages)
	})
	if err == nil && !isInterrupted.Load() {
		r.recorder.add(history.Event{Kind: history.WorkerLeft, Worker: worker})
	}
}

func (g *consumerGroup) handleBatch(worker uint64, messages []client.GroupMessage) error {
	topics := slices.Clone(messages)
	slices.SortFunc(topics, func(a, b client.GroupMessage) int { return cmp.Compare(a.Topic, b.Topic) })
	topics = slices.CompactFunc(topics, func(a, b client.GroupMessage) bool { return a.Topic == b.Topic })
	recordCalls := func(kind history.Kind) {
		for _, message := range topics {
			g.traffic.run.recorder.add(history.Event{Kind: kind, Worker: worker, Topic: message.Topic, FencingToken: message.FencingToken})
		}
	}
	recordCalls(history.CallStarted)
	defer recordCalls(history.CallEnded)
	if time.Since(g.startTime)%handlerOutagePeriod >= handlerOutagePeriod-handlerOutageDuration {
		return client.RetryAfter(0)
	}
	for _, message := range messages {
		g.recordDelivery(message)
	}
	time.Sleep(rand.N(maxCallDuration))
	return nil
}

func (g *consumerGroup) recordDelivery(message client.GroupMessage) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// The checker reports a message of another topic as a violation of integrity.
	trip := cmp.Or(g.trips[message.Topic], g.trips[g.traffic.trips[0]])
	if trip.position.Before(message.Position) || trip.token == message.FencingToken {
		trip.position, trip.token = message.Position, message.FencingToken
		trip.handleMessage(message.Message, nil)
	}
}

func (g *consumerGroup) recordGap(gap *client.GapError) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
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
