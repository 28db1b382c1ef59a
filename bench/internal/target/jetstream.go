package target

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	jetStreamReplicaCount   = 3
	jetStreamMaxPending     = 1 << 16
	jetStreamPublishTimeout = 10 * time.Second
	jetStreamRequestTimeout = time.Second
	// A publish is retried while its stream has no leader, for most of the publish timeout.
	jetStreamRetryWait  = 100 * time.Millisecond
	jetStreamRetryCount = 90

	storedPrefix      = "in."
	republishedPrefix = "out."
)

// jetStreamClient uses JetStream without consumers, which cost a Raft group or a goroutine and a filter
// each. A stream's leader republishes each committed message to a core subject, with the previous sequence
// of its topic. A subscriber that resumes or sees a jump reads the missing messages from the stream.
type jetStreamClient struct {
	streamCount int
}

func (jetStreamClient) GetGuarantees() Guarantees {
	return Guarantees{Numbering: Increasing, CanResume: true}
}

// GetStreamName returns the stream that stores a topic.
func GetStreamName(topic string, streamCount int) string {
	return strconv.FormatUint(xxhash.Sum64String(topic)%uint64(streamCount), 10)
}

// NewStreamConfig returns the configuration of the stream with the given index.
func NewStreamConfig(index int, retention time.Duration) jetstream.StreamConfig {
	name := strconv.Itoa(index)
	subjects := storedPrefix + name + ".*"
	return jetstream.StreamConfig{
		Name: name, Subjects: []string{subjects}, Storage: jetstream.MemoryStorage, Replicas: jetStreamReplicaCount, MaxAge: retention,
		RePublish: &jetstream.RePublish{Source: subjects, Destination: republishedPrefix + "{{wildcard(1)}}"},
	}
}

type jetStreamConnection struct {
	natsConnection
	streamCount int
	publisher   jetstream.JetStream

	mutex   sync.Mutex // Guards pending.
	pending map[*nats.Msg]Completion
}

func (client jetStreamClient) Connect(_ context.Context, options ConnectOptions) (Connection, error) {
	connection, err := connectNATS(options)
	if err != nil {
		return nil, err
	}
	c := &jetStreamConnection{natsConnection: natsConnection{connection, subjectEscaper}, streamCount: client.streamCount, pending: map[*nats.Msg]Completion{}}
	c.publisher, err = jetstream.New(connection,
		jetstream.WithPublishAsyncMaxPending(jetStreamMaxPending), jetstream.WithPublishAsyncTimeout(jetStreamPublishTimeout),
		jetstream.WithPublishAsyncAckHandler(func(_ jetstream.JetStream, message *nats.Msg, acknowledgment *jetstream.PubAck) {
			c.complete(message, Acknowledged, convertSequence(acknowledgment.Sequence))
		}),
		jetstream.WithPublishAsyncErrHandler(func(_ jetstream.JetStream, message *nats.Msg, _ error) {
			c.complete(message, Unknown, Position{})
		}))
	if err != nil {
		connection.Close()
		return nil, err
	}
	return c, nil
}

// convertSequence uses epoch 1, so that the start of an empty topic is not the zero position.
func convertSequence(sequence uint64) Position {
	return Position{Epoch: 1, Sequence: sequence}
}

func (c *jetStreamConnection) formatStoredSubject(topic string) string {
	return storedPrefix + GetStreamName(topic, c.streamCount) + "." + subjectEscaper.Replace(topic)
}

func (c *jetStreamConnection) Publish(_ context.Context, topic string, payload []byte, completion Completion) {
	message := &nats.Msg{Subject: c.formatStoredSubject(topic), Data: slices.Clone(payload)}
	c.mutex.Lock()
	c.pending[message] = completion
	c.mutex.Unlock()
	if _, err := c.publisher.PublishMsgAsync(message, jetstream.WithRetryWait(jetStreamRetryWait), jetstream.WithRetryAttempts(jetStreamRetryCount)); err != nil {
		c.complete(message, Unknown, Position{})
	}
}

func (c *jetStreamConnection) complete(message *nats.Msg, outcome Outcome, position Position) {
	c.mutex.Lock()
	completion := c.pending[message]
	delete(c.pending, message)
	c.mutex.Unlock()
	if completion != nil {
		completion.Complete(outcome, position)
	}
}

type jetStreamSubscription struct {
	connection *nats.Conn
	getSubject string // of the stream's API
	subject    string
	handler    Handler

	mutex  sync.Mutex // Guards cursor and serializes the handler.
	cursor uint64
}

func (c *jetStreamConnection) Subscribe(ctx context.Context, topic string, after *Position, handler Handler) (Subscription, error) {
	s := &jetStreamSubscription{
		connection: c.connection, handler: handler, subject: c.formatStoredSubject(topic),
		getSubject: jetstream.DefaultAPIPrefix + "STREAM.MSG.GET." + GetStreamName(topic, c.streamCount),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unsubscribe, err := subscribeNATS(ctx, c.connection, republishedPrefix+subjectEscaper.Replace(topic), s.handleMessage)
	if err != nil {
		return Subscription{}, err
	}
	last, err := s.getMessage(ctx, getRequest{LastFor: s.subject})
	start := last.Sequence
	s.cursor = start
	if err == nil && after != nil {
		s.cursor, start = after.Sequence, after.Sequence
		err = s.readThrough(ctx, last.Sequence)
	}
	if err != nil {
		unsubscribe()
		return Subscription{}, err
	}
	return Subscription{Start: convertSequence(start), Close: unsubscribe}, nil
}

func (s *jetStreamSubscription) handleMessage(message *nats.Msg) {
	sequence, sequenceErr := strconv.ParseUint(message.Header.Get(jetstream.SequenceHeader), 10, 64)
	previous, previousErr := strconv.ParseUint(message.Header.Get(jetstream.LastSequenceHeader), 10, 64)
	err := errors.Join(sequenceErr, previousErr)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && previous > s.cursor {
		ctx, cancel := context.WithTimeout(context.Background(), jetStreamPublishTimeout)
		err = s.readThrough(ctx, previous)
		cancel()
	}
	if err != nil {
		s.handler.HandleFailure(err)
	} else if sequence > s.cursor {
		s.cursor = sequence
		s.handler.HandleMessage(convertSequence(sequence), message.Data)
	}
}

// readThrough delivers the stored messages of the topic from the cursor to the given sequence.
func (s *jetStreamSubscription) readThrough(ctx context.Context, sequence uint64) error {
	for s.cursor < sequence {
		message, err := s.getMessage(ctx, getRequest{Sequence: s.cursor + 1, NextFor: s.subject})
		if err != nil || message.Sequence == 0 {
			return err
		}
		s.cursor = message.Sequence
		s.handler.HandleMessage(convertSequence(message.Sequence), message.Data)
	}
	return nil
}

type getRequest struct {
	Sequence uint64 `json:"seq,omitempty"`
	LastFor  string `json:"last_by_subj,omitempty"`
	NextFor  string `json:"next_by_subj,omitempty"`
}

type storedMessage struct {
	Sequence uint64 `json:"seq"`
	Data     []byte `json:"data"`
}

// getMessage asks the stream's leader until it answers, and returns the zero message if there is none.
// jetstream.Stream.GetMsg would add a request for the stream's information per connection.
func (s *jetStreamSubscription) getMessage(ctx context.Context, request getRequest) (storedMessage, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return storedMessage{}, err
	}
	for {
		var response struct {
			Message storedMessage       `json:"message"`
			Error   *jetstream.APIError `json:"error"`
		}
		reply, err := s.connection.Request(s.getSubject, body, jetStreamRequestTimeout)
		if err == nil {
			err = json.Unmarshal(reply.Data, &response)
		}
		if response.Error != nil && response.Error.ErrorCode != jetstream.JSErrCodeMessageNotFound {
			err = response.Error
		}
		if err == nil {
			return response.Message, nil
		}
		select {
		case <-time.After(jetStreamRetryWait):
		case <-ctx.Done():
			return storedMessage{}, fmt.Errorf("read subject %q: %w", s.subject, err)
		}
	}
}
