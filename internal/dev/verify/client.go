package verify

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// Publisher is one SDK connection whose publishes are recorded.
type Publisher struct {
	run  *Run
	conn *client.Conn
	// mutex guards the fields below, and makes the recorded order the order of the SDK calls.
	mutex   sync.Mutex
	message history.MessageID
	payload []byte
}

// Publish starts a publish. done, if not nil, receives the outcome and must not block.
func (p *Publisher) Publish(ctx context.Context, topic string, payloadBytes int, done func(client.Position, error)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.message.Counter++
	message := p.message
	recordOutcome := func(position client.Position, err error) {
		p.run.recorder.add(history.BuildOutcome(message, position, err, errors.Is(err, client.ErrUnknown)))
		if done != nil {
			done(position, err)
		}
	}
	p.payload = history.AppendPayload(p.payload[:0], message, payloadBytes)
	p.run.recorder.add(history.Event{Kind: history.Published, Topic: topic, Message: message})
	if err := p.conn.PublishAsync(ctx, topic, p.payload, recordOutcome); err != nil {
		recordOutcome(client.Position{}, err)
	}
}

// PublishAndWait is Publish that returns the outcome.
func (p *Publisher) PublishAndWait(ctx context.Context, topic string, payloadBytes int) (position client.Position, err error) {
	ended := make(chan struct{})
	p.Publish(ctx, topic, payloadBytes, func(endPosition client.Position, endErr error) {
		position, err = endPosition, endErr
		close(ended)
	})
	<-ended // The SDK ends every publish within its publish timeout.
	return position, err
}

// SubscribeRequest says where a Subscription starts.
type SubscribeRequest struct {
	Topic string
	// Filter, if set, matches only Topic, and replaces it in the request. It needs wire.StartNext.
	Filter string
	Start  wire.Start
	After  client.Position
	// IsSlow leaves the subscription out of the latency and pause figures.
	IsSlow bool
}

// Subscription records the events of one topic for one client.
type Subscription struct {
	run *Run
	id  uint64
	// inner is nil for a filter's topic and for MQTT.
	inner *client.Subscription
	// advanced has a token after each change of cursor.
	advanced chan struct{}

	// mutex guards the fields below.
	mutex sync.Mutex
	// early holds the events that the SDK reported before Subscribe returned.
	early                 []history.Event
	isConfirmed, isClosed bool
	cursor                client.Position
	gapCount              int
}

// Subscribe returns once the subscription is confirmed. If ctx ends first, the record shows a
// subscription that was never confirmed.
func (r *Run) Subscribe(ctx context.Context, conn *client.Conn, request SubscribeRequest) (*Subscription, error) {
	s := r.recordSubscribe(history.Event{Topic: request.Topic, Start: request.Start, Position: request.After, Slow: request.IsSlow})
	options := []client.SubscribeOption{client.WithHandler(s.handleMessage)}
	switch request.Start {
	case wire.StartAfter:
		options = append(options, client.WithResumeAfter(request.After))
	case wire.StartEarliest:
		options = append(options, client.WithEarliest())
	case wire.StartLatest:
		options = append(options, client.WithLatest())
	case wire.StartNext:
	}
	inner, err := conn.Subscribe(ctx, cmp.Or(request.Filter, request.Topic), options...)
	if err != nil {
		if ctx.Err() == nil {
			r.recorder.add(history.Event{Kind: history.Failed, Subscription: s.id, Detail: err.Error()})
		}
		return nil, err
	}
	s.inner = inner
	s.confirm(inner.StartPosition())
	return s, nil
}

// recordSubscribe starts the record of a subscription that the caller is about to request.
func (r *Run) recordSubscribe(event history.Event) *Subscription {
	s := &Subscription{run: r, id: r.subscriptionCount.Add(1), advanced: make(chan struct{}, 1)}
	event.Kind, event.Subscription = history.Subscribed, s.id
	r.recorder.add(event)
	return s
}

func (s *Subscription) confirm(cursor client.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isConfirmed = true
	s.recordEvent(history.Event{Kind: history.Confirmed, Position: cursor})
	for _, event := range s.early {
		s.recordEvent(event)
	}
	s.early = nil
}

func (s *Subscription) handleMessage(message client.Message, err error) {
	event := history.Event{Kind: history.Delivered, Position: message.Position, Message: history.ParsePayload(message.Payload)}
	if gap, isGap := errors.AsType[*client.GapError](err); isGap {
		event = history.Event{Kind: history.Gap, Reason: gap.Reason, Position: gap.Next}
	} else if err != nil {
		event = history.Event{Kind: history.Failed, Detail: err.Error()}
	}
	s.handleEvent(event)
}

func (s *Subscription) handleEvent(event history.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isConfirmed {
		s.recordEvent(event)
	} else {
		s.early = append(s.early, event)
	}
}

// recordEvent requires s.mutex.
func (s *Subscription) recordEvent(event history.Event) {
	if s.isClosed {
		return
	}
	event.Subscription = s.id
	s.run.recorder.add(event)
	s.isClosed = event.Kind == history.Failed || event.Kind == history.Unsubscribed
	if !event.Position.IsZero() {
		s.cursor = event.Position
	}
	if event.Kind == history.Gap {
		s.gapCount++
	}
	select {
	case s.advanced <- struct{}{}:
	default:
	}
}

// GetProgress returns the cursor and the number of gap notices.
func (s *Subscription) GetProgress() (cursor client.Position, gapCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cursor, s.gapCount
}

// WaitForPosition returns once the cursor has reached position. It admits one caller at a time.
func (s *Subscription) WaitForPosition(ctx context.Context, position client.Position) error {
	for {
		if cursor, _ := s.GetProgress(); !cursor.Before(position) {
			return nil
		}
		select {
		case <-s.advanced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Close unsubscribes and returns the position to resume after.
func (s *Subscription) Close() client.Position {
	defer s.inner.Close()
	return s.recordUnsubscribe()
}

func (s *Subscription) recordUnsubscribe() client.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordEvent(history.Event{Kind: history.Unsubscribed})
	return s.cursor
}
