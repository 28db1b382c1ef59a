package sim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

type topicPosition struct {
	topic    string
	position wire.Position
}

// filterService is a partitioned consumer that is redeployed with other instance counts. It resumes
// from checkpoint, or without one from cursor.
type filterService struct {
	sim *Simulation
	// servers defaults to all egress nodes.
	servers            []*node
	filter, checkpoint string
	cursor             *cursors.FilterCursor
	instances          []*filterInstance
	delivered          map[topicPosition]history.MessageID
	// gapCounts counts the gap notices by shard.
	gapCounts map[wire.ShardID]int
	// mayBeRefused is for a service that first subscribes during the faults.
	mayBeRefused bool
	// checkGap, if set, replaces the check that a gap follows a loss or an expiry.
	checkGap func(shard wire.ShardID, reason wire.GapReason)
}

type filterInstance struct {
	*client
	service     *filterService
	state       *clientcore.Subscription
	cursor      *cursors.FilterCursor
	isConfirmed bool
	// last and gapCounts hold each topic's last position, and its shard's gap count at that time.
	last      map[string]wire.Position
	gapCounts map[string]int
}

func (f *filterService) deploy(start wire.Start) {
	f.deployInstances(1+f.sim.random.IntN(min(f.sim.config.ShardCount, 3)), start)
}

func (f *filterService) deployInstances(instanceCount int, start wire.Start) {
	s := f.sim
	for _, instance := range f.instances {
		instance.service = nil
		instance.process.Call(func() { instance.core.Close(instance.process.Clock.Now, os.ErrClosed) })
	}
	f.instances = make([]*filterInstance, instanceCount)
	for index := range f.instances {
		instance := &filterInstance{
			client: &client{sim: s, process: s.world.StartProcess(fmt.Sprintf("filter-%d", s.random.Uint64()))}, service: f,
			cursor: cursors.NewFilterCursor(wire.Partition{Index: uint32(index), Count: uint32(len(f.instances))}),
			last:   make(map[string]wire.Position), gapCounts: make(map[string]int),
		}
		if f.instances[index] = instance; f.checkpoint == "" {
			instance.cursor.AdvanceAll(f.cursor.ListCursors(nil))
		}
		instance.connect(start)
	}
}

func (i *filterInstance) connect(start wire.Start) {
	s, f := i.sim, i.service
	config := clientcore.Config{Driver: &i.sockets, HandleEvent: i.handleFilterEvent, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0))}
	servers := f.servers
	if servers == nil {
		servers = s.selectNodes(wire.RoleEgress)
	}
	for _, server := range servers {
		config.Servers = append(config.Servers, server.info.Address)
	}
	i.core, i.sockets.process, i.process.Machine = clientcore.New(config), i.process, i.client
	var err error
	if i.state, err = i.core.SubscribeFilter(f.filter, start, f.checkpoint, i.cursor.Clone(), i); err != nil {
		s.abortf("subscribe to %q: %v", f.filter, err)
	}
	i.process.Call(func() {})
}

func (i *filterInstance) handleFilterEvent(event clientcore.Event) {
	f := i.service
	if f == nil || event.Context == nil {
		return
	}
	spans := wire.Spans(event.Content)
	switch event.Kind {
	case clientcore.EventMessage:
		i.checkMessage(&event)
		spans = wire.Spans(nil).Add(event.Span)
	case clientcore.EventSubscribed:
		i.isConfirmed = true
	case clientcore.EventGap:
		for span := range spans.All() {
			if f.gapCounts[span.Shard]++; f.checkGap != nil {
				f.checkGap(span.Shard, event.Reason)
			} else if !f.sim.mayHaveGap(event.Reason) {
				f.sim.failf("filter %q got the gap %v in shard %d, but no message was lost or expired", f.filter, event.Reason, span.Shard)
			}
		}
	case clientcore.EventSubscriptionEnded:
		// A full broker may refuse a new subscription, but no resume.
		isNew := !i.isConfirmed && len(i.cursor.ListCursors(nil)) == 0 && f.mayBeRefused
		if !isNew || !errors.Is(event.Err, &clientcore.StatusError{Status: wire.StatusMemoryLimit}) {
			f.sim.failf("the subscription to %q ended: %v", f.filter, event.Err)
		}
	}
	i.cursor.AdvanceAll(spans)
	f.cursor.AdvanceAll(spans)
}

func (i *filterInstance) checkMessage(event *clientcore.Event) {
	f, topic := i.service, string(event.Topic)
	shard := f.sim.findShard(event.Topic)
	if !filter.Match([]byte(f.filter), event.Topic) || !i.cursor.GetPartition().Contains(shard) {
		f.sim.failf("partition %v of filter %q got topic %q", i.cursor.GetPartition(), f.filter, topic)
	}
	last, next := i.last[topic], event.Position
	isNext := next.Epoch == last.Epoch && next.Sequence == last.Sequence+1 || next.Epoch > last.Epoch && next.Sequence == 1
	if !last.IsZero() && !isNext && (!last.Before(next) || i.gapCounts[topic] == f.gapCounts[shard]) {
		f.sim.failf("filter %q got %v after %v on topic %q", f.filter, next, last, topic)
	}
	key := topicPosition{topic, next}
	if _, isRepeated := f.delivered[key]; isRepeated && f.checkpoint == "" {
		f.sim.failf("filter %q got %v again after a resume from its cursor", f.filter, key)
	}
	var content wire.Content
	_ = content.Decode(event.Content)
	f.delivered[key], i.last[topic], i.gapCounts[topic] = history.ParsePayload(content.Payload), next, f.gapCounts[shard]
}

func (f *filterService) runAction() {
	s := f.sim
	instance := chooseOne(s.random, f.instances...)
	switch choice := s.random.IntN(20); {
	case choice == 0:
		f.deploy(wire.StartEarliest)
	case choice == 1:
		instance.sockets.addReadPause(1)
		s.world.Schedule(s.world.DrawDuration(2*time.Second), func() { instance.sockets.addReadPause(-1) })
	case choice < 8 && f.checkpoint != "":
		instance.process.Call(func() { _ = instance.core.SaveCheckpoint(instance.state, instance.cursor.ListCursors(nil), nil) })
	}
}

// findMissing returns an acknowledged message that was neither delivered nor excused by a gap notice.
func (f *filterService) findMissing(acknowledged []topicPosition) (missing topicPosition, found bool) {
	for _, message := range acknowledged {
		_, isDelivered := f.delivered[message]
		if !isDelivered && filter.Match([]byte(f.filter), []byte(message.topic)) &&
			f.gapCounts[f.sim.findShard([]byte(message.topic))] == 0 {
			return message, true
		}
	}
	return missing, false
}

func (s *Simulation) mayHaveGap(reason wire.GapReason) bool {
	return reason != wire.GapExpired && s.catalog.oracle.hasPermittedLoss() || reason != wire.GapLost && s.world.Now() > s.config.Retention
}

func runFilterScenario(s *Simulation) {
	s.waitUntilRepaired()
	s.publishUntilAcknowledged(s.clients[0], "city/0/0")
	services := []*filterService{{filter: "city/+/0"}, {filter: "city/1/#"}, {filter: "city/1/#", checkpoint: "dispatch"}}
	for _, f := range services {
		f.sim, f.cursor = s, cursors.NewFilterCursor(wire.AllShards)
		f.delivered, f.gapCounts = make(map[topicPosition]history.MessageID), make(map[wire.ShardID]int)
		if f.checkpoint == "" {
			f.deploy(wire.StartNext)
		} else {
			f.deploy(wire.StartEarliest)
		}
		for _, instance := range f.instances {
			if !s.runUntil(livenessTimeout, func() bool { return instance.isConfirmed }) {
				s.abortf("liveness: the subscription to %q is not confirmed", f.filter)
			}
		}
	}

	var acknowledged []topicPosition
	pendingCount, isRunning := 0, true
	var runAction func()
	runAction = func() {
		if !isRunning {
			return
		}
		s.world.Schedule(s.drawActionInterval(), runAction)
		chooseOne(s.random, services...).runAction()
		topic := fmt.Sprintf("city/%d/%d", s.random.IntN(2), s.random.IntN(4))
		for range 1 + s.random.IntN(4) {
			pendingCount++
			chooseOne(s.random, s.clients...).publish(topic, s.random.IntN(s.config.MaxPayloadBytes), func(position wire.Position, err error) {
				if pendingCount--; err == nil {
					acknowledged = append(acknowledged, topicPosition{topic, position})
				}
			})
		}
	}
	s.world.Schedule(0, runAction)
	s.runFaults()
	isRunning = false
	s.waitUntilRepaired()
	s.pollUntil(3*wire.MaxRetryAge, func() bool { return pendingCount == 0 })
	for _, f := range services {
		if !s.pollUntil(livenessTimeout, func() bool { _, found := f.findMissing(acknowledged); return !found }) {
			missing, _ := f.findMissing(acknowledged)
			s.abortf("filter %q with checkpoint %q missed %v without a gap notice", f.filter, f.checkpoint, missing)
		}
		for key, message := range f.delivered {
			if other, found := services[0].delivered[key]; message == (history.MessageID{}) || found && other != message {
				s.abortf("filters got different or damaged payloads at %v", key)
			}
		}
	}
}

var filterSeedCount = flag.Uint64("filter-seeds", scaleDown[uint64](20),
	"number of seeds of the tests of filters under faults; -run selects one to replay")

func TestFiltersUnderFaults(t *testing.T) {
	for seed := range *filterSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := DrawConfig(seed)
			config.FaultsDuringStart = false
			if _, err := runScenario(config, nil, runFilterScenario); err != nil {
				t.Error(err)
			}
		})
	}
}
