package target

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// phone is a Connection on the phoneLoop. It sends the same frames at the same times as a client.Conn.
type phone struct {
	loop *phoneLoop
	core *clientcore.Core
	// deadline is the time of its earliest entry in phoneLoop.deadlines.
	deadline time.Duration
	// latest is the newest subscription, for prefetchState.
	latest     *phoneSubscription
	dial       DialPolledFunc
	preference addressPreference
	// connected receives the result of connectPhone, and is nil afterwards.
	connected chan error
}

type phoneSubscription struct {
	handler Handler
	state   *clientcore.Subscription
	start   Position
	// confirmed receives the result of Subscribe, and is nil afterwards.
	confirmed chan error
}

func connectPhone(ctx context.Context, options ConnectOptions, token string) (Connection, error) {
	loop, err := getPhoneLoop()
	if err != nil {
		return nil, err
	}
	connected := make(chan error, 1)
	p := &phone{loop: loop, deadline: stream.Never, dial: options.DialPolled, preference: addressPreference{preferred: options.Addresses[0]}, connected: connected}
	p.core = clientcore.New(clientcore.Config{
		Servers: options.Addresses, Driver: (*phoneDriver)(p), HandleEvent: p.handleEvent, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Token: token, Keepalive: options.Keepalive, FailIfUnreachable: true,
	})
	p.callCore(func(time.Duration) {})
	if err := waitForResult(ctx, connected); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func waitForResult(ctx context.Context, result chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *phone) callCore(call func(now time.Duration)) {
	p.loop.mutex.Lock()
	defer p.loop.mutex.Unlock()
	now := host.ReadClock()
	call(now)
	p.loop.pollPhone(now, p)
}

func (p *phone) prefetchState() {
	prefetch.Value(p.core)
	if s := p.latest; s != nil {
		prefetch.Value(s.state)
		s.handler.Prefetch()
	}
}

// Publish never blocks: a phone whose 16 MiB of unresolved publishes are full refuses the next.
func (p *phone) Publish(_ context.Context, topic string, payload []byte, completion Completion) {
	p.callCore(func(now time.Duration) {
		p.prefetchState()
		request := producer.Request{Topic: unsafe.Slice(unsafe.StringData(topic), len(topic)), Payload: payload, Context: completion}
		if _, err := p.core.Publish(now, &request); err != nil {
			completion.Complete(Refused, Position{})
		}
	})
}

func (p *phone) Subscribe(ctx context.Context, topic string, after *Position, handler Handler) (Subscription, error) {
	start, cursor := wire.StartNext, wire.Position{}
	if after != nil {
		start, cursor = wire.StartAfter, wire.Position(*after)
	}
	confirmed := make(chan error, 1)
	s := &phoneSubscription{handler: handler, confirmed: confirmed}
	var err error
	p.callCore(func(time.Duration) {
		s.state, err = p.core.Subscribe(topic, start, cursor, s)
		p.latest = s
	})
	if err != nil {
		return Subscription{}, err
	}
	unsubscribe := func() { p.callCore(func(time.Duration) { p.core.Unsubscribe(s.state) }) }
	if err := waitForResult(ctx, confirmed); err != nil {
		unsubscribe()
		return Subscription{}, err
	}
	return Subscription{Start: s.start, Close: unsubscribe}, nil
}

func (p *phone) Close() {
	p.callCore(func(now time.Duration) { p.core.Close(now, client.ErrClosed) })
}

func (p *phone) handleEvent(event clientcore.Event) {
	switch receiver := event.Context.(type) {
	case *phoneSubscription:
		receiver.handleEvent(&event)
	case Completion:
		receiver.Complete(convertOutcome(event.Err), Position(event.Position))
	default:
		if p.connected != nil {
			p.connected <- event.Err
			p.connected = nil
		}
	}
}

func (s *phoneSubscription) handleEvent(event *clientcore.Event) {
	switch {
	case s.confirmed != nil:
		s.start = Position(event.Position)
		s.confirmed <- event.Err
		s.confirmed = nil
	case event.Kind == clientcore.EventMessage:
		var content wire.Content
		_ = content.Decode(event.Content) // The core has validated it.
		s.handler.HandleMessage(Position(event.Position), content.Payload)
	case event.Kind == clientcore.EventGap:
		reportGap(s.handler, event.Previous, event.Position)
	case !errors.Is(event.Err, client.ErrClosed):
		s.handler.HandleFailure(event.Err)
	}
}
