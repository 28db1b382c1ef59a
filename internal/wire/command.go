package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

// These bounds let a broker forget a producer: no copy of a publish reaches a log later than their
// sum after its first attempt.
const (
	// MaxRetryAge is the longest time after its first attempt for which a publish is sent again.
	MaxRetryAge = 2 * time.Minute
	// MaxTransitAge bounds the time from a client's send to the moment that ingress forwards the copy.
	MaxTransitAge = 20 * time.Second
	// MaxLinkAge bounds the time that a frame spends on a peer link, and a proposal on its one or two links.
	MaxLinkAge = 10 * time.Second
)

// LookupRetryAgeMillis is a PublishHeader.RetryAgeMillis with which no shard stores a publish. The shard acknowledges
// it if it still has the position of an earlier copy, and otherwise answers StatusUnknown.
const LookupRetryAgeMillis = 1<<32 - 1

// CommandKind is the first byte of a command, the input of a shard's state machine.
type CommandKind uint8

// The command kinds.
const (
	// CommandTick only advances log time. A new leader's no-op is a tick.
	CommandTick CommandKind = iota
	// CommandConfiguration changes the group's voters; to the state machine it is a tick.
	CommandConfiguration
	// CommandPublish is followed by a PublishCommand.
	CommandPublish
	// CommandTouch is followed by a topic name. It creates the topic's record or extends its life.
	CommandTouch
	// CommandSetQuota is followed by the per-topic quota in 8 bytes.
	CommandSetQuota
	// CommandRecord operates on a keyed record, such as a session or a checkpoint.
	CommandRecord
	_ // Peer protocol 3 used this number.
	// CommandInherit is an InheritCommand.
	CommandInherit
	// CommandChargedTouch is a CommandTouch with the encoded principal that a new record is charged to, as
	// AppendBytes16, before the name.
	CommandChargedTouch
	// CommandPurge is a PurgeCommand.
	CommandPurge
	// CommandSetRetention is a RetentionPolicy.
	CommandSetRetention
	// CommandSetVersion is followed by a peer protocol version in 2 bytes, to which it raises the shard's version.
	CommandSetVersion
	// CommandSetWallClock is followed by the leader's Unix time in microseconds, in 8 bytes.
	CommandSetWallClock
	// CommandExpireOverdue is an ExpireOverdueCommand.
	CommandExpireOverdue
)

// IsTouch reports whether k is either kind of touch.
func (k CommandKind) IsTouch() bool { return k == CommandTouch || k == CommandChargedTouch }

// PublishFlags modify a publish.
type PublishFlags uint8

const (
	// PublishRetain keeps the message as the topic's retained message, beyond the retention window.
	PublishRetain PublishFlags = 1 << iota
	// PublishAtMostOnce marks an MQTT publish at QoS 0, which MQTT subscribers receive at QoS 0.
	PublishAtMostOnce
	// PublishAtLeastOnce marks an MQTT publish at QoS 1, which MQTT subscribers receive at no higher QoS.
	PublishAtLeastOnce
	// PublishFingerprint marks the only publish of its producer on the topic, whose Counter is a hash of the
	// message. If the shard has accepted another hash, it answers StatusConflict. The flag is not part of a Content.
	PublishFingerprint
	// PublishConditional marks a publish with a condition (condition.go). The flag ends at ingress.
	PublishConditional

	// PublishFlagsMask has all defined flags.
	PublishFlagsMask = PublishRetain | PublishAtMostOnce | PublishAtLeastOnce | PublishFingerprint | PublishConditional
)

const (
	// UnknownFingerprint is the Counter of such a publish from a gateway of peer protocol 3. Every hash matches it.
	UnknownFingerprint = 1
)

// PublishHeader holds the fields that make a publish idempotent and ordered.
type PublishHeader struct {
	// Counter starts at 1 and increases with each publish of the producer, across topics.
	Counter uint64
	// PreviousCounter is the producer's latest unresolved publish on the topic, or 0.
	PreviousCounter uint64
	// LowestCounter is the producer's lowest unresolved counter; positions below it are forgotten.
	LowestCounter uint64
	// RetryAgeMillis is 0 if no earlier attempt may have reached a log. Otherwise it is the time since
	// the first attempt, rounded up; ingress adds the time in transit and the time that it held the copy.
	RetryAgeMillis uint32
	Flags          PublishFlags
}

func (h *PublishHeader) append(buffer []byte) []byte {
	buffer = AppendUint64(AppendUint64(AppendUint64(buffer, h.Counter), h.PreviousCounter), h.LowestCounter)
	return append(AppendUint32(buffer, h.RetryAgeMillis), byte(h.Flags))
}

// publishHeaderBytes is the size of an encoded PublishHeader.
const publishHeaderBytes = 29

func (h *PublishHeader) read(r *Reader) {
	if encoded := r.ReadBytes(publishHeaderBytes); encoded != nil {
		h.load((*[publishHeaderBytes]byte)(encoded))
	}
}

func (h *PublishHeader) load(encoded *[publishHeaderBytes]byte) {
	h.Counter, h.PreviousCounter = binary.LittleEndian.Uint64(encoded[0:]), binary.LittleEndian.Uint64(encoded[8:])
	h.LowestCounter, h.RetryAgeMillis = binary.LittleEndian.Uint64(encoded[16:]), binary.LittleEndian.Uint32(encoded[24:])
	h.Flags = PublishFlags(encoded[28])
}

// PublishCommand appends a message to a topic.
type PublishCommand struct {
	Producer uint64
	PublishHeader
	Topic []byte
	PublishExtension
	// ExpectedRetained is zero without a condition, and otherwise a position or AbsentRetained.
	ExpectedRetained Position
	// Content is an encoded Content. It is last, so an encoder may leave it empty and append it.
	Content []byte
}

// Append appends the command with its kind.
func (c *PublishCommand) Append(buffer []byte) []byte {
	buffer = c.append(AppendUint64(append(buffer, byte(CommandPublish)), c.Producer))
	if c.RetainedAgeMillis != 0 {
		buffer = AppendUint32(AppendUint16(buffer, retainedAgeEscape), c.RetainedAgeMillis)
	}
	if c.IsConditional() {
		buffer = c.appendExtensionFields(AppendPosition(AppendUint16(buffer, conditionEscape), c.ExpectedRetained))
	} else if c.PublishExtension != (PublishExtension{}) {
		buffer = c.appendExtension(buffer)
	}
	return append(AppendBytes16(buffer, c.Topic), c.Content...)
}

// MinPublishCommandBytes is the size of a PublishCommand without its topic, extension and content.
const MinPublishCommandBytes = 1 + 8 + publishHeaderBytes + 2

// PeekLowestCounter returns that field of a PublishCommand, without decoding the others.
func PeekLowestCounter(command []byte) (lowestCounter uint64, isPublish bool) {
	if len(command) < MinPublishCommandBytes || CommandKind(command[0]) != CommandPublish {
		return 0, false
	}
	return binary.LittleEndian.Uint64(command[1+8+16:]), true
}

// Decode parses a command, including its kind. Each replica calls it for each message, so it checks
// the size twice and not once per field.
func (c *PublishCommand) Decode(command []byte) error {
	const topicOffset = MinPublishCommandBytes
	if len(command) >= topicOffset {
		c.Producer, c.PublishExtension = binary.LittleEndian.Uint64(command[1:]), PublishExtension{}
		c.ExpectedRetained = Position{}
		c.load((*[publishHeaderBytes]byte)(command[9:]))
		topicBytes := int(binary.LittleEndian.Uint16(command[topicOffset-2:]))
		if topicBytes >= retainedAgeEscape {
			return c.decodeExtended(topicBytes, command[topicOffset:])
		}
		if contentOffset := topicOffset + topicBytes; contentOffset <= len(command) {
			c.Topic, c.Content = command[topicOffset:contentOffset:contentOffset], command[contentOffset:len(command):len(command)]
			return nil
		}
	}
	return newTruncationError("publish command", len(command))
}

// TickCommand is an encoded CommandTick. It must not be modified.
var TickCommand = []byte{byte(CommandTick)}

// AppendVersionCommand appends the command that raises a shard's version to version.
func AppendVersionCommand(buffer []byte, version int) []byte {
	return AppendUint16(append(buffer, byte(CommandSetVersion)), uint16(version))
}

// DecodeVersionCommand returns the version of a CommandSetVersion. Loading a saved file applies one too.
func DecodeVersionCommand(command []byte) (int, error) {
	r := NewReader(command[1:])
	version := int(r.ReadUint16())
	if version < MinSavedVersion || version > PeerProtocolVersion {
		return 0, fmt.Errorf("version is %d, expected %d to %d", version, MinSavedVersion, PeerProtocolVersion)
	}
	return version, nil
}

// AppendTouchCommand appends a CommandTouch.
func AppendTouchCommand(buffer, topic []byte) []byte {
	return append(append(buffer, byte(CommandTouch)), topic...)
}

// AppendChargedTouchCommand appends a CommandChargedTouch.
func AppendChargedTouchCommand(buffer, principal, topic []byte) []byte {
	return append(AppendBytes16(append(buffer, byte(CommandChargedTouch)), principal), topic...)
}

// AppendSetQuotaCommand appends a CommandSetQuota.
func AppendSetQuotaCommand(buffer []byte, quotaBytes int64) []byte {
	return AppendUint64(append(buffer, byte(CommandSetQuota)), uint64(quotaBytes))
}
