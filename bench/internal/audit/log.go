// Package audit checks a run against the delivery guarantees.
//
// The publishers and the subscribers of a topic are in different processes, so no process can check
// a topic while the run lasts. Each client appends to a private delta-encoded log of about 3 bytes per
// publish and 7 per delivery. After the drain, the logs of each topic are brought together and compared
// with each other and with the plan. No type of this package is safe for concurrent use.
package audit

import (
	"encoding/binary"
	"time"

	"github.com/hivelane/hivelane/bench/internal/target"
)

// timeUnit is the resolution of logged times, and therefore of the reported pause.
const timeUnit = 100 * time.Microsecond

// Sizes of typical records, for preallocation.
const (
	BytesPerPublish  = 3
	BytesPerDelivery = 7
)

// Kinds of records. A record starts with a varint that holds a delta above kindBits of kind.
const (
	kindBits = 3

	kindEpoch = 0 // changes the epoch of the records that follow

	kindAcknowledged     = 1
	kindAcknowledgedLate = 2
	kindRefused          = 3

	kindMessage = 1
	kindNotice  = 2
	kindOffline = 3
	kindOnline  = 4
)

// cursor is the state that deltas refer to. Writer and reader advance it identically.
type cursor struct {
	position target.Position
	key      int64 // the counter in a publisher log, and the time in a subscription log
}

func (c *cursor) appendKey(records []byte, kind, key int64) []byte {
	records = binary.AppendVarint(records, (key-c.key)<<kindBits|kind)
	c.key = key
	return records
}

func (c *cursor) appendPosition(records []byte, kind, key int64, position target.Position) []byte {
	if position.Epoch != c.position.Epoch {
		records = binary.AppendUvarint(c.appendKey(records, kindEpoch, key), position.Epoch)
	}
	records = binary.AppendVarint(c.appendKey(records, kind, key), int64(position.Sequence-c.position.Sequence))
	c.position = position
	return records
}

type logReader struct {
	cursor
	records []byte
}

func (r *logReader) readUnsigned() uint64 {
	value, length := binary.Uvarint(r.records)
	r.records = r.records[length:]
	return value
}

func (r *logReader) readSigned() int64 {
	value, length := binary.Varint(r.records)
	r.records = r.records[length:]
	return value
}

func (r *logReader) readKind() int64 {
	for {
		header := r.readSigned()
		r.key += header >> kindBits
		if kind := header & (1<<kindBits - 1); kind != kindEpoch || len(r.records) == 0 {
			return kind
		}
		r.position.Epoch = r.readUnsigned()
	}
}

func (r *logReader) readPosition() target.Position {
	r.position.Sequence += uint64(r.readSigned())
	return r.position
}

// PublisherLog holds the outcomes of one publisher. A publish without a record is unknown.
type PublisherLog struct {
	Class     int
	Publisher int
	Records   []byte
	cursor    cursor
}

// AppendAcknowledgment records the position of a publish. A late one is counted as unknown, but subscribers expect it.
func (l *PublisherLog) AppendAcknowledgment(counter uint32, position target.Position, isLate bool) {
	kind := int64(kindAcknowledged)
	if isLate {
		kind = kindAcknowledgedLate
	}
	l.Records = l.cursor.appendPosition(l.Records, kind, int64(counter), position)
}

// AppendRefusal records that a publish must never be delivered.
func (l *PublisherLog) AppendRefusal(counter uint32) {
	l.Records = l.cursor.appendKey(l.Records, kindRefused, int64(counter))
}

// SubscriptionLog holds the events of one confirmed subscription, across its resumes. For a consumer group, it holds
// what one member has received of one topic.
type SubscriptionLog struct {
	Group       int
	Topic       int
	Generation  int
	Start       target.Position
	ConfirmTime time.Duration
	EndTime     time.Duration
	// EndedEarly is true if the workload ended the subscription before the drain did.
	EndedEarly bool
	Records    []byte
	cursor     cursor
}

// AppendMessage records a delivery. publisher is the index among the publishers of the topic.
func (l *SubscriptionLog) AppendMessage(now time.Duration, position target.Position, publisher, counter uint32) {
	records := l.cursor.appendPosition(l.Records, kindMessage, int64(now/timeUnit), position)
	l.Records = binary.AppendUvarint(binary.AppendUvarint(records, uint64(publisher)), uint64(counter))
}

// AppendNotice records a notice that the messages strictly between after and next were missed.
func (l *SubscriptionLog) AppendNotice(now time.Duration, after, next target.Position) {
	records := l.cursor.appendPosition(l.Records, kindNotice, int64(now/timeUnit), next)
	l.Records = binary.AppendUvarint(binary.AppendUvarint(records, after.Epoch), after.Sequence)
}

// AppendOffline records the start of an offline time that the workload defines.
func (l *SubscriptionLog) AppendOffline(now time.Duration) {
	l.Records = l.cursor.appendKey(l.Records, kindOffline, int64(now/timeUnit))
}

// AppendOnline records the scheduled end of that offline time.
func (l *SubscriptionLog) AppendOnline(now time.Duration) {
	l.Records = l.cursor.appendKey(l.Records, kindOnline, int64(now/timeUnit))
}

// Batch is a set of logs. The batches that are checked together must hold all the logs of their topics.
type Batch struct {
	Publishers    []*PublisherLog
	Subscriptions []*SubscriptionLog
}

// Partition names every Count-th topic of each class, starting at topic Index.
type Partition struct {
	Index int
	Count int
	// ClockError bounds the error of a comparison between times in the logs of different processes.
	ClockError time.Duration
}
