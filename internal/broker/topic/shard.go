// Package topic is the state machine of one shard. It applies committed commands: it assigns
// positions, removes duplicate publishes, enforces quotas, keeps keyed records and expires all of it.
//
// Results and snapshots depend only on the commands and their log times, so they are equal on all
// replicas. Four things are local to a replica and never affect the state: its next deadline, the tags of topics, how far
// removed messages are erased, and which ranges of the message stream are missing. The last can make a read answer "busy".
//
// A Shard belongs to the goroutine of its retention.Pool. It retains no argument. Returned byte slices
// are valid until the next call on any shard of the pool.
package topic

import (
	"encoding/binary"
	"math"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/coordinator"
	"github.com/hivelane/hivelane/internal/broker/deadletter"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Config holds a shard's settings. Those before Pool are equal on its replicas.
type Config struct {
	Generation wire.Generation
	// Recreated means that an earlier generation may have accepted publishes.
	Recreated bool
	// Inherits means that the generation starts with CommandInherit entries.
	Inherits bool
	// StoppedGeneration is the previous generation if a shutdown has ended it, and otherwise 0.
	StoppedGeneration wire.Generation
	Retention         time.Duration
	Pool              *retention.Pool
	// Ledger and Observer may be nil.
	Ledger   *Ledger
	Observer Observer
	// MessageStorage, unless nil, holds the argument of Observer.HandleMessage. Shards share it to keep it in the cache.
	MessageStorage *Message
}

// Observer receives the events of Apply. It may read the shard and set tags, but not call Apply.
type Observer interface {
	// HandleMessage receives each accepted publish. message is valid only during the call.
	HandleMessage(message *Message)
	// HandleTopicExpiry reports that the record of a topic with a tag other than 0 was removed.
	HandleTopicExpiry(tag uint32)
}

// Message is one accepted publish.
type Message struct {
	// Tag is the value given to SetTag, or 0.
	Tag      uint32
	Topic    []byte
	Position wire.Position
	// Offset and EndOffset delimit the message in the shard's stream.
	Offset, EndOffset uint64
	// Content is an encoded wire.Content. It is nil if the message is removed.
	Content []byte
	// Removal is wire.GapNone, unless Scan has found the message purged, or expired by a retention rule.
	Removal wire.GapReason
}

// IsErasedRange reports whether Scan has found any number of erased messages, of which it knows only the offsets.
func (m *Message) IsErasedRange() bool { return m.Topic == nil }

// Shard is one replica's state. The fields that each publish uses come first.
type Shard struct {
	// isInheriting is read by each proposal, which prefetches only the start of the Shard.
	isInheriting bool
	isStopped    bool
	version      uint16
	now          time.Duration
	// deadline is never later than the earliest deadline of the parts below. It is local, since a snapshot makes it
	// exact, so a call of expire before that earliest deadline must change nothing.
	deadline      time.Duration
	topicLifetime time.Duration
	history       historyDigest
	config        Config
	topics        topicTable
	producers     producerTable
	store         retention.Store

	// creationCount is the number of topic records created in this generation.
	creationCount uint32
	records       recordSet
	retained      retainedSet
	removals      removalSet
	walks         walkSet
	// streamCharges is in order of offset, and streamChargeBytes is their sum.
	streamCharges     []streamCharge
	streamChargeBytes int64
	// recordChargeBytes is the sum of the charges for topics and producers.
	recordChargeBytes int64
	expiryMarks       expiryMarks
	forgotten         forgottenTopics
	redeliveries      recentRedeliveries
	pins              pinTable
	overflowPin       overflowPin
	deletions         deletionMarks
	restarts          restartHistory
	earlierHeads      inheritedHeadTable
	deadLetters       deadletter.Store
	groups            coordinator.Store
	// unfinishedPart has the fragments of an inherited part that awaits its last one.
	unfinishedPart []byte
	// archiveAge is the last argument of AgeArchive.
	archiveAge time.Duration
	// archivesStartAt is the log time from which the archive clock runs, or stream.Never (archive_clock.go).
	archivesStartAt time.Duration
	// expiryStartAt is the earliest log time from which a stored message ages (expiry_delay.go).
	expiryStartAt time.Duration
	// startUnixMicro is the wall clock at a log time of 0 by the last wire.CommandSetWallClock, or 0.
	startUnixMicro int64
	// startClusterTime is the same for the cluster time.
	startClusterTime clustertime.Time
}

// New returns an empty shard of wire.InitialShardVersion.
func New(config Config) *Shard {
	if config.Ledger == nil {
		config.Ledger = new(Ledger)
	}
	if config.MessageStorage == nil {
		config.MessageStorage = new(Message)
	}
	account := usageAccount{ledger: config.Ledger}
	return &Shard{
		deadline:      stream.Never,
		topicLifetime: config.Retention + 2*GetRefreshInterval(config.Retention),
		config:        config,
		version:       wire.InitialShardVersion,
		isInheriting:  config.Inherits,
		topics:        topicTable{sweep: sweep{deadline: stream.Never}},
		producers:     producerTable{sweep: sweep{deadline: stream.Never}},
		pins:          pinTable{sweep: sweep{deadline: stream.Never}},
		earlierHeads:  inheritedHeadTable{sweep: sweep{deadline: stream.Never}},
		store:         retention.NewStore(config.Pool, config.Retention),
		retained:      retainedSet{deadline: stream.Never, usageAccount: account},
		records:       recordSet{usageAccount: account},
		deadLetters:   deadletter.NewStore(config.Generation, config.Ledger),
		groups:        coordinator.NewStore(config.Generation, config.Ledger),
	}
}

// GetRefreshInterval returns how often a topic with subscribers and no publishes needs a CommandTouch.
// Its floor exceeds the time for which an egress node may trust a feed whose source has failed.
func GetRefreshInterval(retention time.Duration) time.Duration {
	return max(retention/5, 5*time.Second)
}

// Release returns the shard's memory to the pool and leaves the shard as New does.
func (s *Shard) Release() {
	s.releaseCharges()
	s.clearInheritedHeads()
	s.topics.release(s.config.Pool)
	s.producers.release(s.config.Pool)
	s.store.Release()
	*s = *New(s.config)
}

// CountMemoryBytes returns the size of the shard's tables. Pool.UsedBytes counts its messages.
func (s *Shard) CountMemoryBytes() int64 {
	return s.topics.getMemoryBytes() + s.topics.longNameBytes + s.producers.getMemoryBytes() + s.producers.historyBytes +
		s.store.CountDirectoryBytes() + s.records.total.bytes + s.retained.total.bytes +
		s.retained.tombstones.byteCount + s.retained.tombstones.forgotten.countMemoryBytes() +
		int64(cap(s.streamCharges))*int64(unsafe.Sizeof(streamCharge{})) + int64(len(s.removals.rules))*removalRuleBytes + 8*int64(len(s.expiryMarks)) +
		deletionMarkBytes*int64(len(s.deletions.marks)) + s.deadLetters.CountBytes() + s.pins.getMemoryBytes() +
		s.restarts.countMemoryBytes() + s.groups.CountBytes() + int64(len(s.unfinishedPart)) +
		s.earlierHeads.getMemoryBytes() + s.retained.tombstones.heads.countMemoryBytes()
}

// CountStreamBytes returns the size of the unexpired message stream, including its missing ranges.
func (s *Shard) CountStreamBytes() int64 { return int64(s.GetEndOffset() - s.GetStartOffset()) }

// CountTopics returns the number of topic records.
func (s *Shard) CountTopics() int { return s.topics.used.Count() }

// GetQuotaBytes returns the limit on one topic's stored content, or 0 if there is none.
func (s *Shard) GetQuotaBytes() int64 { return int64(s.store.GetQuotaBytes()) }

// Apply executes a committed command. position is that of a publish, the head after a touch, or the
// version of a record.
func (s *Shard) Apply(logTime time.Duration, command []byte) (status wire.Status, position wire.Position, value []byte) {
	return s.ApplyWithHint(logTime, command, 0)
}

// ApplyWithHint has the same effect as Apply, whatever the hint.
func (s *Shard) ApplyWithHint(
	logTime time.Duration, command []byte, hint Hint,
) (status wire.Status, position wire.Position, value []byte) {
	if s.isStopped {
		return wire.StatusBusy, position, nil
	}
	s.now = max(s.now, logTime)
	if len(command) > 0 && wire.CommandKind(command[0]) == wire.CommandSetWallClock {
		status = s.applyWallClock(command)
	}
	if s.now >= s.deadline {
		s.expire()
	}
	if len(command) == 0 || !s.isKnownKind(wire.CommandKind(command[0])) {
		return wire.StatusInvalid, position, nil
	}
	switch wire.CommandKind(command[0]) {
	case wire.CommandPublish:
		status, position = s.applyPublish(command, hint)
	case wire.CommandTouch:
		status, position = s.applyTouch(command[1:], fairshare.Principal{})
	case wire.CommandChargedTouch:
		status, position = s.applyChargedTouch(command[1:])
	case wire.CommandPurge:
		var result wire.PurgeResult
		status, result = s.applyPurge(command)
		position = result.ConvertToPosition()
	case wire.CommandRecord:
		return s.applyRecord(command)
	case wire.CommandRecordBatch:
		return s.applyRecordBatch(command)
	case wire.CommandReclaim:
		return s.applyReclaim(command)
	case wire.CommandHolderLost:
		status = s.applyHolderLost(command)
	case wire.CommandDeadLetter:
		return s.applyDeadLetter(command)
	case wire.CommandGroup:
		return s.applyGroup(command)
	case wire.CommandPinFilters:
		status = s.applyPinFilters(command)
	case wire.CommandSetQuota:
		status = s.applySetQuota(command[1:])
	case wire.CommandSetRetention:
		status = s.applySetRetention(command)
	case wire.CommandExpireOverdue:
		status = s.applyExpireOverdue(command)
	case wire.CommandInherit:
		status = s.applyInherit(command)
	case wire.CommandStop:
		status = s.applyStop()
	case wire.CommandStartArchives:
		status = s.applyStartArchives()
	case wire.CommandCancelExpiryDelay:
		status = s.cancelExpiryDelay()
	case wire.CommandSetVersion:
		status = s.applyVersion(command)
	case wire.CommandSetWallClock: // It has been applied above.
	case wire.CommandTick, wire.CommandConfiguration:
		status = wire.StatusAcknowledged
	default:
		status = wire.StatusInvalid
	}
	return status, position, nil
}

func (s *Shard) applyChargedTouch(body []byte) (wire.Status, wire.Position) {
	r := wire.NewReader(body)
	principal := fairshare.DecodePrincipal(r.ReadBytes16())
	return s.applyTouch(r.ReadRest(), principal)
}

func (s *Shard) applyTouch(name []byte, principal fairshare.Principal) (wire.Status, wire.Position) {
	if !isValidName(name) {
		return wire.StatusInvalid, wire.Position{}
	}
	_, record := s.findOrCreateTopic(name, principal)
	if record == nil {
		return wire.StatusMemoryLimit, wire.Position{}
	}
	record.expiresAt = max(record.expiresAt, s.now+s.topicLifetime)
	return wire.StatusAcknowledged, s.getHead(record)
}

func (s *Shard) applySetQuota(body []byte) wire.Status {
	if len(body) < 8 || binary.LittleEndian.Uint64(body) > math.MaxInt64 {
		return wire.StatusInvalid
	}
	s.store.SetQuota(binary.LittleEndian.Uint64(body))
	return wire.StatusAcknowledged
}
