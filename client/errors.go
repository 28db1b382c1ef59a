package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// The outcomes of a publish that was not acknowledged. Its error matches exactly one of them.
var (
	// ErrRefused means that the message will never be delivered, so publishing it again is safe.
	ErrRefused = clientcore.ErrRefused
	// ErrUnknown means that the message may be delivered, though never after a later message of this
	// Conn on the same topic. Publishing it again can duplicate it; RetryPublish cannot.
	ErrUnknown = clientcore.ErrUnknown
)

// The causes of a failure, for errors.Is.
var (
	// ErrClosed means that the application closed the Conn.
	ErrClosed = errors.New("the connection is closed")
	// ErrTimeout means that the publish timeout passed.
	ErrTimeout = producer.ErrTimeout
	// ErrInvalidTopic means that a name is empty, too long, reserved or has a forbidden character.
	ErrInvalidTopic = wire.ErrInvalidTopic
	// ErrUnavailable means that the topic's shard has no majority of its replicas.
	ErrUnavailable error = &clientcore.StatusError{Status: wire.StatusUnavailable}
	// ErrMemoryLimit means that a broker of the topic's shard is full until messages expire.
	ErrMemoryLimit error = &clientcore.StatusError{Status: wire.StatusMemoryLimit}
	// ErrTopicQuota means that the topic retains as many bytes as its quota allows.
	ErrTopicQuota error = &clientcore.StatusError{Status: wire.StatusTopicQuota}
	// ErrSubjectQuota means that the token's subject, or this connection without a token, has its share of a
	// limit, such as the brokers' memory. Other clients are still served. The error's text names the limit.
	ErrSubjectQuota error = &clientcore.StatusError{Status: wire.StatusSubjectQuota}
	// ErrForbidden means that the token is missing, invalid, expired or lacks the permission.
	ErrForbidden error = &clientcore.StatusError{Status: wire.StatusForbidden}
	// ErrRateLimit means that the connection is above a limit of its server.
	ErrRateLimit error = &clientcore.StatusError{Status: wire.StatusRateLimit}
)

// PublishError is the error of a publish. Its fields are Topic and Cause.
type PublishError = clientcore.PublishError

// GapReason says why messages cannot be delivered. Its String method returns "expired", "lost",
// "no_checkpoint" or "purged".
type GapReason = wire.GapReason

const (
	// GapExpired means that the messages left the retention window.
	GapExpired = wire.GapExpired
	// GapLost means that more replicas failed than the cluster tolerates.
	GapLost = wire.GapLost
	// GapNoCheckpoint means that the position of a checkpoint or a group is new, expired, evicted or lost. It continues
	// with the oldest stored messages. Only the application knows whether it has handled those, or needed earlier ones.
	GapNoCheckpoint = wire.GapNoCheckpoint
	// GapPurged means that an operator removed the messages.
	GapPurged = wire.GapPurged
)

// GapError reports that a subscription may have missed messages: the cluster cannot always tell whether those that
// are gone included one of its own. The subscription continues.
type GapError struct {
	// Topic is the subscription's topic or filter.
	Topic  string
	Reason GapReason
	// After is the cursor before the gap, and Next the cursor after it: the next message follows Next.
	// If their epochs differ, the number of missed messages is unknown. Both are zero for a filter.
	// Next is zero in the History of a topic that the cluster has forgotten.
	After, Next Position
	// Shard is the first of ListShards.
	Shard int
	// IsBeforeSubscribe means that WithRetained has missed only messages that were published before Subscribe and
	// without WithRetain, and have expired. The retained state is complete, and a new subscription gets the notice again.
	// With GapLost, it means instead that retained messages have Message.IsPossiblyStale, or may be missing.
	IsBeforeSubscribe bool
	// encodedShards has two bytes per shard. A slice would make the type incomparable.
	encodedShards string
}

// ListShards returns, in ascending order, the shards in which a filter or a group may have missed messages. One
// notice covers all the gaps that were found together. The result is empty for a topic and for ReadRetained.
func (e *GapError) ListShards() (shards []int) {
	for r := wire.NewReader([]byte(e.encodedShards)); r.HasMore(); {
		shards = append(shards, int(r.ReadUint16()))
	}
	return shards
}

// setShards takes ownership of shards, which may be in any order and have duplicates.
func (e *GapError) setShards(shards []int) {
	if len(shards) == 0 {
		return
	}
	slices.Sort(shards)
	var encoded []byte
	for _, shard := range slices.Compact(shards) {
		encoded = wire.AppendUint16(encoded, uint16(shard))
	}
	e.Shard, e.encodedShards = shards[0], string(encoded)
}

func (e *GapError) Error() string {
	if e.Reason == GapNoCheckpoint {
		return fmt.Sprintf("gap in filter %q: its checkpoint is new, expired or lost, so it may have missed messages; "+
			"continuing with the oldest stored ones, which may repeat", e.Topic)
	}
	if e.IsBeforeSubscribe && e.Reason == GapLost {
		return fmt.Sprintf("gap in filter %q: after a loss of their shards, retained messages may be missing, or may "+
			"have been replaced or removed; publish their current values again", e.Topic)
	}
	if e.IsBeforeSubscribe {
		return fmt.Sprintf("gap in filter %q: messages between a retained message of shard %d and the subscription have expired", e.Topic, e.Shard)
	}
	if shardCount := len(e.ListShards()); shardCount > 1 {
		return fmt.Sprintf("gap in filter %q: it may have missed messages of %d shards (%v); continuing with the oldest stored ones",
			e.Topic, shardCount, e.Reason)
	}
	if e.Next.IsZero() && !e.After.IsZero() {
		return fmt.Sprintf("gap in topic %q: it may have missed messages after position %v (%v)", e.Topic, e.After, e.Reason)
	}
	if e.Next.IsZero() {
		return fmt.Sprintf("gap in filter %q: it may have missed messages of shard %d (%v)", e.Topic, e.Shard, e.Reason)
	}
	if e.After.Epoch != e.Next.Epoch {
		return fmt.Sprintf("gap in topic %q: it may have missed messages after position %v (%v); continuing after position %v",
			e.Topic, e.After, e.Reason, e.Next)
	}
	return fmt.Sprintf("gap in topic %q: messages after position %v %v; continuing after position %v", e.Topic, e.After, e.Reason, e.Next)
}
