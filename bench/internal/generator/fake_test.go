package generator

import (
	"context"
	"slices"
	"sync"

	"github.com/hivelane/hivelane/bench/internal/target"
)

// fakeBroker is a correct in-memory broker that calls back synchronously.
type fakeBroker struct {
	// alter, if set, may change a delivery, or drop it by returning nil.
	alter func(sequence int, payload []byte) []byte

	mutex                                     sync.Mutex
	messages                                  map[string][][]byte
	subscriptions                             map[string][]*fakeSubscription
	connectCount, subscribeCount, resumeCount int
}

type fakeSubscription struct {
	connection *fakeConnection
	handler    target.Handler
	isClosed   bool
}

type fakeConnection struct {
	*fakeBroker
	isClosed bool
}

func newFakeBroker() *fakeBroker {
	return &fakeBroker{messages: map[string][][]byte{}, subscriptions: map[string][]*fakeSubscription{}}
}

func (*fakeBroker) GetGuarantees() target.Guarantees {
	return target.Guarantees{Numbering: target.Consecutive, CanResume: true}
}

func (b *fakeBroker) Connect(context.Context, target.ConnectOptions) (target.Connection, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.connectCount++
	return &fakeConnection{fakeBroker: b}, nil
}

func newFakePosition(sequence int) target.Position {
	return target.Position{Epoch: 1, Sequence: uint64(sequence)}
}

func (b *fakeBroker) deliver(s *fakeSubscription, topic string, sequence int) {
	payload := b.messages[topic][sequence-1]
	if b.alter != nil {
		payload = b.alter(sequence, slices.Clone(payload))
	}
	if payload != nil && !s.isClosed && !s.connection.isClosed {
		s.handler.HandleMessage(newFakePosition(sequence), payload)
	}
}

func (c *fakeConnection) Publish(_ context.Context, topic string, payload []byte, completion target.Completion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.messages[topic] = append(c.messages[topic], slices.Clone(payload))
	sequence := len(c.messages[topic])
	for _, s := range c.subscriptions[topic] {
		c.deliver(s, topic, sequence)
	}
	completion.Complete(target.Acknowledged, newFakePosition(sequence))
}

func (c *fakeConnection) Subscribe(_ context.Context, topic string, after *target.Position, handler target.Handler) (target.Subscription, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, start := &fakeSubscription{connection: c, handler: handler}, len(c.messages[topic])
	c.subscriptions[topic] = append(c.subscriptions[topic], s)
	if after == nil {
		c.subscribeCount++
	} else {
		c.resumeCount++
		start = int(after.Sequence)
	}
	for sequence := start + 1; sequence <= len(c.messages[topic]); sequence++ {
		c.deliver(s, topic, sequence)
	}
	return target.Subscription{Start: newFakePosition(start), Close: func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		s.isClosed = true
	}}, nil
}

func (c *fakeConnection) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
}
