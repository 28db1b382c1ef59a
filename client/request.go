package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	defaultReplyPrefix = "reply"
	// MQTT 5 clients see these headers as the properties Response Topic and Correlation Data.
	responseTopicHeader   = "$response_topic"
	correlationDataHeader = "$correlation_data"
)

// ErrNoReply means that a request was published, and that its context ended before a reply arrived. The request may
// have been handled all the same.
var ErrNoReply = errors.New("no reply has arrived")

// WithReplyPrefix makes Request receive the replies on the topic PREFIX/RANDOM. The default is "reply". A prefix with
// the token's subject lets the token permit only the client's own replies.
func WithReplyPrefix(prefix string) Option { return func(s *connSettings) { s.replyPrefix = prefix } }

func makeReplyTopic(prefix string) string { return prefix + "/" + rand.Text() }

// Request publishes payload and returns the first reply, which a subscriber sends with Reply. It needs the permission
// to subscribe to the topic of WithReplyPrefix.
//
// The cluster does not know whether anyone will answer, so ctx should have a deadline. Without WithExpiry, the request
// expires then. The error matches ErrNoReply and the cause of ctx if the request was acknowledged and ctx has ended,
// and ErrRefused if the request will never be delivered.
func (c *Conn) Request(ctx context.Context, topic string, payload []byte, options ...PublishOption) (Message, error) {
	correlation, replies := rand.Text(), make(chan reply, 1)
	defer c.inbox.removeWaiter(correlation)
	if err := c.addReplyWaiter(ctx, correlation, replies); err != nil {
		return Message{}, &PublishError{Topic: topic, Cause: err}
	}
	// Of several headers with one name, receivers take the first.
	options = slices.Concat([]PublishOption{
		WithHeader(responseTopicHeader, c.inbox.topic), WithHeader(correlationDataHeader, correlation),
	}, options)
	hasExpiry := slices.ContainsFunc(options, func(o PublishOption) bool { return o.name == wire.MessageExpiryHeader })
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !hasExpiry {
		options = append(options, WithExpiry(min(max(time.Until(deadline), time.Second), wire.MaxMessageExpiry)))
	}
	if _, err := c.Publish(ctx, topic, payload, options...); err != nil && len(replies) == 0 {
		return Message{}, err
	}
	var received reply
	select {
	case received = <-replies:
	case <-ctx.Done():
		if received.err = fmt.Errorf("%w: %w", ErrNoReply, context.Cause(ctx)); len(replies) > 0 {
			received = <-replies
		}
	}
	if received.err != nil {
		return Message{}, fmt.Errorf("request to topic %.200q: %w", topic, received.err)
	}
	return received.message, nil
}

// Reply publishes payload as the answer to request, which came from Request or from an MQTT 5 client with a Response
// Topic. The requester chooses the topic, and only the replier's token limits it.
//
// It waits as Publish does. A handler of WithHandler cannot wait, so for its message, Reply is PublishAsync without a
// callback.
func (c *Conn) Reply(ctx context.Context, request Message, payload []byte, options ...PublishOption) error {
	topic, found := request.Headers.Get(responseTopicHeader)
	if !found {
		cause := fmt.Errorf("message %v is no request: it has no header %s", request.Position, responseTopicHeader)
		return &PublishError{Topic: request.Topic, Cause: cause}
	}
	if correlation, found := request.Headers.Get(correlationDataHeader); found {
		options = slices.Concat([]PublishOption{WithHeader(correlationDataHeader, correlation)}, options)
	}
	if request.Headers.isInHandler {
		return c.PublishAsync(ctx, topic, payload, nil, options...)
	}
	_, err := c.Publish(ctx, topic, payload, options...)
	return err
}

type reply struct {
	message Message
	err     error
}

// replyInbox is the one subscription on which a Conn receives all replies. The first Request opens it.
type replyInbox struct {
	topic string
	// subscribing has an element while a Request subscribes.
	subscribing chan struct{}

	// mutex guards the remaining fields. No other mutex is locked while it is held.
	mutex sync.Mutex
	// isSubscribed is set from the start of a Subscribe to its failure, or to the end of the subscription.
	isSubscribed bool
	// waiters is indexed by correlation data, which is random so that a replier can answer only its own request.
	waiters map[string]chan<- reply
}

func newReplyInbox(prefix string) *replyInbox {
	return &replyInbox{
		topic: makeReplyTopic(prefix), subscribing: make(chan struct{}, 1), waiters: make(map[string]chan<- reply),
	}
}

// addReplyWaiter returns once the inbox receives every later reply.
func (c *Conn) addReplyWaiter(ctx context.Context, correlation string, replies chan<- reply) error {
	inbox := c.inbox
	select {
	case inbox.subscribing <- struct{}{}:
		defer func() { <-inbox.subscribing }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	inbox.mutex.Lock()
	wasSubscribed := inbox.isSubscribed
	inbox.isSubscribed, inbox.waiters[correlation] = true, replies
	inbox.mutex.Unlock()
	if wasSubscribed {
		return nil
	}
	reportClose := func(s *subscribeSettings) { s.reportsClose = true }
	_, err := c.Subscribe(ctx, inbox.topic, WithHandler(inbox.handleMessage), reportClose)
	if err != nil {
		inbox.failWaiters(err)
	}
	return err
}

func (i *replyInbox) removeWaiter(correlation string) (replies chan<- reply) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	replies = i.waiters[correlation]
	delete(i.waiters, correlation)
	return replies
}

// handleMessage ignores a gap, which does not say whose replies are missing.
func (i *replyInbox) handleMessage(message Message, err error) {
	if _, isGap := errors.AsType[*GapError](err); err != nil && !isGap {
		i.failWaiters(err)
		return
	}
	correlation, _ := message.Headers.Get(correlationDataHeader)
	if replies := i.removeWaiter(correlation); replies != nil {
		replies <- reply{message: message.clone()}
	}
}

// failWaiters makes the next Request subscribe again.
func (i *replyInbox) failWaiters(cause error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, replies := range i.waiters {
		replies <- reply{err: cause}
	}
	clear(i.waiters)
	i.isSubscribed = false
}
