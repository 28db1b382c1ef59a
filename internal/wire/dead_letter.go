package wire

import (
	"math"

	"github.com/hivelane/hivelane/internal/base/clustertime"
)

// CommandDeadLetter is a DeadLetterCommand.
const CommandDeadLetter CommandKind = 64

// DeadLetterOperation selects what a DeadLetterCommand does with the dead letters of one group on one shard.
type DeadLetterOperation uint8

// The dead letter operations. Each can be repeated.
const (
	// DeadLetterAdd stores Letter. It gives StatusConflict if the group lacks its lease on the shard, and a
	// refusal at a quota. A message that has been purged is acknowledged and not stored.
	DeadLetterAdd DeadLetterOperation = iota
	// DeadLetterCount has a DeadLetterProgress as its result.
	DeadLetterCount
	// DeadLetterList returns a page of the dead letters after Bound, as concatenated DeadLetters. An empty page is
	// the last.
	DeadLetterList
	// DeadLetterRedeliver turns some of the oldest dead letters up to Bound into redeliveries on the same shard, with
	// the timestamp UnixMicro. Its result is a DeadLetterProgress, or a refusal if the next one's topic is full. From
	// Version7 on, they stay until a DeadLetterSettle, and it omits those whose last redelivery is still stored.
	DeadLetterRedeliver
	// DeadLetterDiscard removes some of the oldest dead letters up to Bound. Its result is a DeadLetterProgress.
	DeadLetterDiscard
	// DeadLetterRenew keeps the dead letters for as long as a group can last without a further renewal.
	DeadLetterRenew
	// DeadLetterCountRedeliverable is DeadLetterCount for those that DeadLetterRedeliver takes. It needs Version7.
	DeadLetterCountRedeliverable
	// DeadLetterSettle removes the redelivered dead letters with Digests. It needs Version7.
	DeadLetterSettle
)

// MaxDeadLetterID is a DeadLetterCommand.Bound that no DeadLetter.ID exceeds.
var MaxDeadLetterID = Position{Epoch: math.MaxUint64, Sequence: math.MaxUint64}

// DeadLetterGroup describes a consumer group. Name and Filter are for operators, since dead letters can outlast the
// group's name record.
type DeadLetterGroup struct{ ID, Name, Filter string }

// DeadLetter is a message that a consumer group has given up.
type DeadLetter struct {
	// ID is assigned by the shard: its generation, and a sequence. A later dead letter has a higher one.
	ID    Position
	Group DeadLetterGroup
	// Topic and Position are those of the message.
	Topic    string
	Position Position
	// Reason is the value of the header dead-letter-reason.
	Reason           string
	AttemptCount     uint16
	GivenUpUnixMicro int64
	// Principal is the encoded fairshare.Principal that is charged.
	Principal string
	// Content is the encoded Content of its redelivery, but with the message's timestamp.
	Content []byte
}

// Append appends the dead letter.
func (d *DeadLetter) Append(buffer []byte) []byte {
	buffer = AppendPosition(buffer, d.ID)
	buffer = AppendBytes16(AppendBytes16(AppendBytes16(buffer, d.Group.ID), d.Group.Name), d.Group.Filter)
	buffer = AppendPosition(AppendBytes16(buffer, d.Topic), d.Position)
	buffer = AppendUint64(AppendUint16(AppendBytes16(buffer, d.Reason), d.AttemptCount), uint64(d.GivenUpUnixMicro))
	return AppendBytes32(AppendBytes16(buffer, d.Principal), d.Content)
}

// ReadDeadLetter returns the next DeadLetter. Its Content aliases the reader's bytes.
func (r *Reader) ReadDeadLetter() DeadLetter {
	return DeadLetter{
		ID: r.ReadPosition(), Group: DeadLetterGroup{ID: r.ReadString(), Name: r.ReadString(), Filter: r.ReadString()},
		Topic: r.ReadString(), Position: r.ReadPosition(),
		Reason: r.ReadString(), AttemptCount: r.ReadUint16(), GivenUpUnixMicro: int64(r.ReadUint64()),
		Principal: r.ReadString(), Content: r.ReadBytes32(),
	}
}

// DeadLetterCommand operates on the dead letters of the shard to which it is proposed, which is that of their topics.
type DeadLetterCommand struct {
	Operation DeadLetterOperation

	// These fields are for DeadLetterAdd. Request is equal in all attempts to give up one delivery, so that a late one
	// does not bring back a dead letter that an operator has removed. End is the cursor after the message.
	Request uint64
	End     ShardCursor
	Letter  DeadLetter
	// HasCoordinator means that the group needs no lease on the shard.
	HasCoordinator bool

	// These fields are for the other operations. Bound is a DeadLetter.ID.
	GroupID   string
	Bound     Position
	UnixMicro int64
	// ClusterTime starts the expiry interval of a redelivered message.
	ClusterTime clustertime.Time
	// Digests has the ComputeMessageDigest of messages that the group has acknowledged, for DeadLetterSettle.
	Digests []byte
}

// Append appends the command with its kind.
func (c *DeadLetterCommand) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(CommandDeadLetter), byte(c.Operation))
	if c.Operation == DeadLetterAdd {
		buffer = c.Letter.Append(AppendPosition(AppendUint64(buffer, c.Request), c.End.ConvertToPosition()))
		return AppendBool(buffer, c.HasCoordinator)
	}
	if c.Operation == DeadLetterSettle {
		return AppendBytes32(AppendBytes16(buffer, c.GroupID), c.Digests)
	}
	buffer = AppendUint64(AppendPosition(AppendBytes16(buffer, c.GroupID), c.Bound), uint64(c.UnixMicro))
	return AppendClusterTime(buffer, c.ClusterTime)
}

// Decode parses a command, including its kind. The byte slices alias command.
func (c *DeadLetterCommand) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	*c = DeadLetterCommand{Operation: DeadLetterOperation(r.ReadUint8())}
	switch c.Operation {
	case DeadLetterAdd:
		c.Request, c.End, c.Letter = r.ReadUint64(), ConvertToShardCursor(r.ReadPosition()), r.ReadDeadLetter()
		c.HasCoordinator = r.ReadBool()
	case DeadLetterSettle:
		c.GroupID, c.Digests = r.ReadString(), r.ReadBytes32()
	default:
		c.GroupID, c.Bound, c.UnixMicro = r.ReadString(), r.ReadPosition(), int64(r.ReadUint64())
		c.ClusterTime = r.ReadClusterTime()
	}
	return r.Finish("dead letter command")
}

// DeadLetterProgress describes the dead letters up to a command's Bound that remain after it.
type DeadLetterProgress struct {
	Count int
	// LastID is that of the newest of them, or zero.
	LastID Position
}

// Append appends the Value of a Result.
func (p DeadLetterProgress) Append(buffer []byte) []byte {
	return AppendPosition(AppendUint32(buffer, uint32(p.Count)), p.LastID)
}

// DecodeDeadLetterProgress parses the Value of a Result.
func DecodeDeadLetterProgress(value []byte) DeadLetterProgress {
	r := NewReader(value)
	return DeadLetterProgress{Count: int(r.ReadUint32()), LastID: r.ReadPosition()}
}
