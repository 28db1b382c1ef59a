package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// client is one SDK connection in a process of its own. Its methods take effect in that process's
// next loop iteration.
type client struct {
	sim     *Simulation
	process *simnet.Process
	core    *clientcore.Core
	sockets clientDriver
	message history.MessageID
	payload []byte
}

type pendingPublish struct {
	message history.MessageID
	// retryCount is the number of Unknown outcomes that the client still answers with a retry.
	retryCount int
	isRetried  bool
	done       func(wire.Position, error)
}

type subscribeRequest struct {
	topic string
	start wire.Start
	after wire.Position
	// onConfirmed may be nil.
	onConfirmed func()
}

type subscription struct {
	subscribeRequest
	id     uint64
	client *client
	// state is nil before the client's process has subscribed.
	state                 *clientcore.Subscription
	cursor                wire.Position
	gapCount              int
	gapReasons            []wire.GapReason
	messageCount          int
	isConfirmed, isClosed bool
}

// addClient adds a client that the workload may choose.
func (s *Simulation) addClient(servers ...*node) *client {
	s.clients = append(s.clients, s.newClient(servers...))
	return s.clients[len(s.clients)-1]
}

func (s *Simulation) newClient(servers ...*node) *client {
	s.workload.clientCount++
	id := s.workload.clientCount
	c := &client{sim: s, process: s.world.StartProcess(fmt.Sprintf("client-%d", id)), message: history.MessageID{Publisher: uint32(id)}}
	var addresses []string
	for _, server := range servers {
		addresses = append(addresses, server.info.Address)
	}
	c.sockets.process = c.process
	c.core = clientcore.New(clientcore.Config{
		Servers: addresses, Driver: &c.sockets, HandleEvent: c.handleEvent, PublishTimeout: s.config.PublishTimeout, Keepalive: s.config.Keepalive,
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Logger: s.newLogger(c.process.Address),
	})
	c.process.Machine = c
	return c
}

// Poll implements stream.Machine.
func (c *client) Poll() time.Duration {
	now := c.process.Clock.Now
	c.core.Poll(now)
	c.sockets.writeOutput(c.core)
	// Sending an attempt starts its timer.
	return c.core.Poll(now)
}

// publish starts a publish. done may be nil.
func (c *client) publish(topic string, payloadBytes int, done func(wire.Position, error)) {
	c.process.Call(func() {
		c.message.Counter++
		c.payload = history.AppendPayload(c.payload[:0], c.message, payloadBytes)
		c.sim.record(history.Event{Kind: history.Published, Topic: topic, Message: c.message})
		pending := &pendingPublish{message: c.message, retryCount: c.sim.random.IntN(3), done: done}
		if _, err := c.core.Publish(c.process.Clock.Now, &producer.Request{Topic: []byte(topic), Payload: c.payload, Context: pending}); err != nil {
			c.endPublish(pending, wire.Position{}, err)
		}
	})
}

func (c *client) publishAndWait(topic string, payloadBytes int) (position wire.Position, err error) {
	isDone := false
	c.publish(topic, payloadBytes, func(endPosition wire.Position, endErr error) { position, err, isDone = endPosition, endErr, true })
	// Each retry may take the longest publish timeout.
	if timeout := 3*wire.MaxRetryAge + time.Minute; !c.sim.runUntil(timeout, func() bool { return isDone }) {
		c.sim.abortf("liveness: a publish on topic %q has no outcome after %s", topic, timeout)
	}
	return position, err
}

func (c *client) handleOutcome(pending *pendingPublish, position wire.Position, err error) {
	// A shard that accepted a later publish first drops this one, which keeps the order but loses a message.
	if errors.Is(err, &clientcore.StatusError{Status: wire.StatusUnknown}) && !pending.isRetried && !c.sim.catalog.oracle.hasPermittedLoss() {
		c.sim.failf("invariant: the shard cannot decide message %v, which its producer never gave up", pending.message)
	}
	if !errors.Is(err, clientcore.ErrUnknown) || pending.retryCount == 0 {
		c.endPublish(pending, position, err)
		return
	}
	pending.retryCount--
	pending.isRetried = true
	retry := func() {
		request, retryErr := c.core.BuildRetry(c.process.Clock.Now, err)
		request.Context = pending
		if retryErr == nil {
			_, retryErr = c.core.Publish(c.process.Clock.Now, &request)
		}
		if retryErr != nil {
			c.endPublish(pending, position, err)
		}
	}
	c.sim.world.Schedule(c.sim.world.DrawDuration(time.Second), func() { c.process.Call(retry) })
}

func (c *client) endPublish(pending *pendingPublish, position wire.Position, err error) {
	c.sim.record(history.BuildOutcome(pending.message, position, err, errors.Is(err, clientcore.ErrUnknown)))
	if pending.done != nil {
		pending.done(position, err)
	}
}

func (c *client) subscribe(request subscribeRequest) *subscription {
	c.sim.workload.subscriptionCount++
	sub := &subscription{subscribeRequest: request, id: c.sim.workload.subscriptionCount, client: c}
	c.process.Call(func() {
		c.sim.record(history.Event{Kind: history.Subscribed, Subscription: sub.id, Topic: request.topic, Start: request.start, Position: request.after})
		var err error
		if sub.state, err = c.core.Subscribe(request.topic, request.start, request.after, sub); err != nil {
			c.sim.abortf("subscribe to topic %q: %v", request.topic, err)
		}
	})
	return sub
}

func (c *client) subscribeAndWait(request subscribeRequest) *subscription {
	sub := c.subscribe(request)
	if !c.sim.runUntil(livenessTimeout, func() bool { return sub.isConfirmed }) {
		c.sim.abortf("liveness: the subscription to topic %q is not confirmed after %s", request.topic, livenessTimeout)
	}
	return sub
}

func (sub *subscription) unsubscribe() {
	sub.client.process.Call(func() {
		if !sub.isClosed {
			sub.isClosed = true
			sub.client.core.Unsubscribe(sub.state)
			sub.client.sim.record(history.Event{Kind: history.Unsubscribed, Subscription: sub.id})
		}
	})
}

func (c *client) handleEvent(event clientcore.Event) {
	c.sim.checkServed(event.Err)
	switch context := event.Context.(type) {
	case *pendingPublish:
		c.handleOutcome(context, event.Position, event.Err)
	case *subscription:
		context.handleEvent(&event)
	case *registerClient:
		context.handleEvent(&event)
	case *topicObserver:
		context.handleEvent(&event)
	default:
		if event.Kind == clientcore.EventClosed {
			c.sim.failf("liveness: %s closed itself: %v", c.process.Address, event.Err)
		}
	}
}

func (sub *subscription) handleEvent(event *clientcore.Event) {
	s := sub.client.sim
	recorded := history.Event{Subscription: sub.id, Position: event.Position, Reason: event.Reason}
	switch event.Kind {
	case clientcore.EventSubscribed:
		recorded.Kind, sub.isConfirmed = history.Confirmed, true
	case clientcore.EventMessage:
		var content wire.Content
		recorded.Kind = history.Delivered
		sub.messageCount++
		if content.Decode(event.Content) == nil {
			recorded.Message = history.ParsePayload(content.Payload)
			s.workload.deliveredBytes += len(event.Content)
		}
	case clientcore.EventGap:
		recorded.Kind = history.Gap
		sub.gapCount++
		sub.gapReasons = append(sub.gapReasons, event.Reason)
	default:
		recorded.Kind, recorded.Detail, sub.isClosed = history.Failed, event.Err.Error(), true
		if !sub.isConfirmed && isOutage(event.Err) && s.config.MaxPause == 0 {
			recorded.Kind = history.Unsubscribed
		}
	}
	s.record(recorded)
	if !sub.isClosed {
		sub.cursor = event.Position
	}
	if event.Kind == clientcore.EventSubscribed && sub.onConfirmed != nil {
		sub.onConfirmed()
	}
}

// isOutage reports whether err is one with which a cluster may refuse a new subscription.
func isOutage(err error) bool {
	refusal, isRefusal := errors.AsType[*clientcore.StatusError](err)
	return isRefusal && refusal.Status == wire.StatusUnavailable || isMemoryRefusal(err)
}

// isMemoryRefusal reports whether err says that the brokers are full, or that the client holds its share of them.
func isMemoryRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*clientcore.StatusError](err)
	return isRefusal && (refusal.Status == wire.StatusMemoryLimit || refusal.Status == wire.StatusSubjectQuota)
}
