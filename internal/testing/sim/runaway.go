package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// RunawayKind is what a runaway client fills the brokers with.
type RunawayKind string

// The runaway kinds.
const (
	RunawayMessages    RunawayKind = "messages"
	RunawayRetained    RunawayKind = "retained"
	RunawaySubscribes  RunawayKind = "subscribes"
	RunawayCheckpoints RunawayKind = "checkpoints"
	RunawayFilters     RunawayKind = "filters"
)

var allRunawayKinds = []RunawayKind{RunawayMessages, RunawayRetained, RunawaySubscribes, RunawayCheckpoints, RunawayFilters}

const (
	runawayFilter = "runaway/#"
	// A runaway client adds about runawayStepBytes per runawayInterval, with at most maxRunawayRequestCount unanswered.
	runawayStepBytes       = 40 << 10
	runawayInterval        = 10 * time.Millisecond
	maxRunawayRequestCount = 256
	runawayTopicCount      = 64
)

// runaway is the one client of a run that misbehaves. It bypasses the checker.
type runaway struct {
	client
	// activeCount is the number of FaultRunaway in effect.
	activeCount                int
	serialNumber, pendingCount int
	// shareRefusalCount counts the answers StatusSubjectQuota, and purgedGapCount the shards in notices of GapPurged.
	shareRefusalCount, purgedGapCount int
}

// runawayRead is the context of a subscription that reads the runaway's messages back.
type runawayRead struct{}

// runawaySubscribe is the context of a subscription that ends as soon as it is confirmed.
type runawaySubscribe struct{ state *clientcore.Subscription }

// runawaySave is the context of a new checkpoint's save, which the gateway applies only when it is repeated.
type runawaySave struct {
	name         string
	isRepetition bool
}

// runawayFilterUse is the context of a filter that stays open.
type runawayFilterUse struct{ isAnswered bool }

func (s *Simulation) getRunaway() *runaway {
	if s.runaway != nil {
		return s.runaway
	}
	r := &runaway{client: client{sim: s, process: s.world.StartProcess("runaway")}}
	r.sockets.process, r.process.Machine = r.process, &r.client
	config := clientcore.Config{Driver: &r.sockets, HandleEvent: r.handleRunawayEvent, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0))}
	for _, server := range s.selectNodes(wire.RoleIngress) {
		config.Servers = append(config.Servers, server.info.Address)
	}
	r.core, s.runaway = clientcore.New(config), r
	return r
}

// startRunaway returns the function that stops it. What it has stored stays.
func (s *Simulation) startRunaway() (stop func()) {
	r := s.getRunaway()
	r.activeCount++
	isRunning := true
	var runStep func()
	runStep = func() {
		if isRunning {
			r.process.Call(r.sendRequests)
			s.world.Schedule(runawayInterval*time.Duration(r.activeCount), runStep)
		}
	}
	runStep()
	return func() {
		isRunning = false
		r.activeCount--
	}
}

func (r *runaway) sendRequests() {
	for sentBytes := 0; sentBytes < runawayStepBytes && r.pendingCount < maxRunawayRequestCount; {
		r.serialNumber++
		storedBytes, err := r.sendRequest()
		if err != nil {
			return
		}
		r.pendingCount++
		sentBytes += storedBytes
	}
}

// sendRequest returns about what a broker stores for the request.
func (r *runaway) sendRequest() (storedBytes int, err error) {
	request := producer.Request{Topic: fmt.Append(nil, "runaway/", r.serialNumber%runawayTopicCount)}
	switch r.sim.config.RunawayKind {
	case RunawaySubscribes:
		context := new(runawaySubscribe)
		context.state, err = r.core.Subscribe(fmt.Sprintf("runaway/%01000d", r.serialNumber), wire.StartNext, wire.Position{}, context)
		return wire.MaxTopicBytes, err
	case RunawayFilters:
		pattern := fmt.Sprintf("runaway/%01000d/#", r.serialNumber)
		_, err = r.core.SubscribeFilter(pattern, wire.StartNext, "", cursors.NewFilterCursor(wire.Partition{Count: 1}), new(runawayFilterUse))
		return 2 * len(pattern), err
	case RunawayCheckpoints:
		return 300 * r.sim.config.ShardCount, r.sendSave(runawaySave{name: fmt.Sprint(r.serialNumber)})
	case RunawayRetained:
		request.Topic, request.Flags = fmt.Append(nil, "runaway/", r.serialNumber), wire.PublishRetain
	case RunawayMessages:
	}
	request.Payload = bytes.Repeat([]byte{'x'}, 1+r.sim.random.IntN(runawayStepBytes/2))
	_, err = r.core.Publish(r.process.Clock.Now, &request)
	return len(request.Payload), err
}

func (r *runaway) sendSave(save runawaySave) error {
	var spans wire.Spans
	for shard := range r.sim.config.ShardCount {
		spans = spans.Add(wire.Span{Shard: wire.ShardID(shard), Generation: 1})
	}
	return r.core.WriteCheckpoint(runawayFilter, save.name, spans, save)
}

func (r *runaway) handleRunawayEvent(event clientcore.Event) {
	if errors.Is(event.Err, &clientcore.StatusError{Status: wire.StatusSubjectQuota}) {
		r.shareRefusalCount++
	}
	switch context := event.Context.(type) {
	case runawayRead:
		r.checkRead(&event)
	case *runawaySubscribe:
		if event.Kind == clientcore.EventSubscribed {
			r.process.Call(func() { r.core.Unsubscribe(context.state) })
		}
		if event.Kind == clientcore.EventSubscribed || event.Err != nil {
			r.pendingCount--
		}
	case runawaySave:
		needsRepetition := !context.isRepetition && errors.Is(event.Err, &clientcore.StatusError{Status: wire.StatusRetry})
		r.process.Call(func() {
			if !needsRepetition || r.sendSave(runawaySave{name: context.name, isRepetition: true}) != nil {
				r.pendingCount--
			}
		})
	case *runawayFilterUse:
		if !context.isAnswered {
			context.isAnswered = true
			r.pendingCount--
		}
	default:
		r.pendingCount--
	}
}

// checkRead fails if a replica serves a message that it, or the source of its backfill, has erased.
func (r *runaway) checkRead(event *clientcore.Event) {
	var content wire.Content
	switch {
	case event.Kind == clientcore.EventGap && event.Reason == wire.GapPurged:
		for range wire.Spans(event.Content).All() {
			r.purgedGapCount++
		}
	case event.Kind != clientcore.EventMessage:
	case content.Decode(event.Content) != nil || len(content.Payload) == 0 || len(bytes.Trim(content.Payload, "x")) > 0:
		r.sim.failf("invariant: the runaway's message at %s was delivered with erased content", event.Position)
	}
}

// purgeRunaway purges the runaway's topics in the shards that have a leader, and reads them during the next second.
func (s *Simulation) purgeRunaway() {
	for shard := range wire.ShardID(s.config.ShardCount) {
		if leader := s.findLeader(shard); leader != nil {
			broker := leader.engine.Broker
			leader.process.Call(func() {
				broker.ProposePurge(shard, &wire.PurgeCommand{Filter: []byte(runawayFilter)}, func(wire.Status, wire.PurgeResult) {})
			})
		}
	}
	r := s.getRunaway()
	s.world.Schedule(s.world.DrawDuration(100*time.Millisecond), func() {
		r.process.Call(func() {
			state, err := r.core.SubscribeFilter(runawayFilter, wire.StartEarliest, "", cursors.NewFilterCursor(wire.Partition{Count: 1}), runawayRead{})
			if err == nil {
				s.world.Schedule(time.Second, func() { r.process.Call(func() { r.core.Unsubscribe(state) }) })
			}
		})
	})
}

// checkServed fails if a client other than the runaway is refused for memory in a run that has one.
func (s *Simulation) checkServed(err error) {
	if s.config.RunawayKind != "" && isMemoryRefusal(err) {
		s.failf("isolation: a runaway client has caused another's refusal: %v", err)
	}
}

// addMemoryForRepair acts as the operator of a cluster that a runaway client has filled: as long as the status says
// that a repair lacks room, it checks that other clients can publish, and adds a broker.
func (s *Simulation) addMemoryForRepair() {
	const reactionTime = 10 * time.Second
	lacksRoom := func() bool {
		return s.catalog.controller.BuildStatus(s.world.Now(), s.catalog.state).NoRoomShardCount > 0
	}
	// Twice the brokers have room for all that the first ones can have stored.
	for range s.config.BrokerCount {
		if s.pollUntil(livenessTimeout, func() bool { return lacksRoom() || s.catalog.isSettled() }); !lacksRoom() {
			return
		}
		s.runFor(reactionTime)
		for _, topic := range s.topics {
			if _, err := s.clients[0].publishAndWait(topic, history.MinPayloadBytes); err != nil {
				s.abortf("isolation: a publish has failed while a repair lacks room: %v", err)
			}
		}
		s.addNode("broker", wire.RoleBroker).start()
		s.runFor(reactionTime)
	}
}

func configureRunaway(c *Config, kind RunawayKind) {
	c.RunawayKind, c.Broker.MemoryLimitBytes, c.ShardCount, c.Retention = kind, 12<<20, 16, 10*time.Minute
	c.ReplicaCount, c.BrokerCount, c.CombinedCount, c.EgressCount, c.IsUpgrading, c.MaxPayloadBytes = 3, 3, 0, 0, false, 200
}

// drawRunawayConfig concentrates on a client that fills the brokers while they fail and an operator purges.
func drawRunawayConfig(random *rand.Rand, c *Config) {
	configureRunaway(c, chooseOne(random, allRunawayKinds...))
	c.FaultKinds = []FaultKind{FaultRunaway, FaultRunaway, FaultRunaway, FaultRunaway, FaultKill, chooseOne(random, FaultPause, FaultIsolate, FaultResetConnections)}
	if random.IntN(2) == 0 {
		c.FaultKinds = append(c.FaultKinds, FaultPurge)
	}
	c.FaultPhase, c.FaultInterval, c.MaxFaultDuration, c.ActionInterval = 5*time.Second, 300*time.Millisecond, 3*time.Second, 40*time.Millisecond
}
