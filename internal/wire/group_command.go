package wire

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// CommandGroup is a GroupCommand for the home shard of a consumer group.
const CommandGroup CommandKind = 48

const (
	// MaxGroupMemberCount limits the members of one consumer group.
	MaxGroupMemberCount = 512
	// MaxGroupCallCount limits a member's GroupCalls. One that has more names their whole shards.
	MaxGroupCallCount = 16 << 10
	// GroupPageBytes ends the shards of a GroupCommand or a GroupUpdate. The others follow in the next one.
	GroupPageBytes = 128 << 10
	// GroupRecordLifetime far exceeds the retention window, so that a group that returns late is told of its gap.
	GroupRecordLifetime = 7 * 24 * time.Hour
	// GroupRenewalInterval is the time between two renewals of a group's pins and dead letters.
	GroupRenewalInterval = time.Hour
)

// GroupOperation selects what a GroupCommand does.
type GroupOperation uint8

// Each operation can be repeated. Except for GroupCreate, it gives StatusUnknown and a GroupAbsence if there is no
// group. The position of that result is a GroupCommand.Fence.
const (
	// GroupCreate stores a group that starts at Shards. It gives StatusConflict if Fence is out of date.
	GroupCreate GroupOperation = iota
	// GroupJoin is GroupHeartbeat, but first makes Attachment the worker's only one, and adds a member if necessary.
	GroupJoin
	// GroupHeartbeat stores a member's changes, and returns a GroupUpdate. It gives StatusConflict unless Attachment
	// is the member's current one.
	GroupHeartbeat
	// GroupDetach is the last GroupHeartbeat of an attachment. The member stays for Timeout, so its worker can return.
	GroupDetach
	// GroupLeave is the last GroupHeartbeat of a member.
	GroupLeave
	// GroupKeepAlive keeps a member for Timeout, whatever its attachment.
	GroupKeepAlive
	// GroupAnnounce takes away a worker's attachment and shards, and keeps only its Calls for Timeout.
	GroupAnnounce
	// GroupInspect gives StatusConflict and their number if the group has members. So do GroupSeek and GroupDelete.
	GroupInspect
	// GroupSeek replaces the progress with Shards, which may also have shards that the filter cannot match.
	GroupSeek
	// GroupDelete removes the group. It leaves a tombstone even if there is none.
	GroupDelete
	// GroupEvict removes the group if no member has sent a command for Timeout.
	GroupEvict
)

// IsGroupHeartbeat reports whether an encoded command of any kind is a GroupHeartbeat, or the GroupJoin that is an
// attachment's first. Those are exempt from backpressure: their senders limit them, and a member whose heartbeats wait
// is replaced, which costs far more.
func IsGroupHeartbeat(command []byte) bool {
	return len(command) > 1 && CommandKind(command[0]) == CommandGroup &&
		(GroupOperation(command[1]) == GroupHeartbeat || GroupOperation(command[1]) == GroupJoin)
}

// TopicKey is a hash of a topic. Topics with the same key are ordered together, so a collision only costs time.
type TopicKey uint64

// WholeShardKey is the key of no topic. It orders gap notices, and in a GroupCall it stands for all topics.
const WholeShardKey TopicKey = 0

// ComputeTopicKey never returns WholeShardKey.
func ComputeTopicKey(topic []byte) TopicKey { return TopicKey(xxhash.Sum64(topic) | 1) }

// GroupCall says that a worker may be running a call for a topic, which no other call may overlap.
type GroupCall struct {
	Shard ShardID
	Key   TopicKey
}

// Compare orders by shard and then by key.
func (c GroupCall) Compare(other GroupCall) int {
	return cmp.Or(cmp.Compare(c.Shard, other.Shard), cmp.Compare(c.Key, other.Key))
}

// AppendGroupCalls appends a list for ReadGroupCalls.
func AppendGroupCalls(buffer []byte, calls []GroupCall) []byte {
	return appendList(buffer, calls, func(call *GroupCall, buffer []byte) []byte {
		return AppendUint64(AppendUint16(buffer, uint16(call.Shard)), uint64(call.Key))
	})
}

// ReadGroupCalls returns the list of an AppendGroupCalls.
func (r *Reader) ReadGroupCalls() []GroupCall {
	return readList(r, func(r *Reader) GroupCall { return GroupCall{ShardID(r.ReadUint16()), TopicKey(r.ReadUint64())} })
}

func appendList[Element any](buffer []byte, list []Element, appendElement func(*Element, []byte) []byte) []byte {
	buffer = AppendUint32(buffer, uint32(len(list)))
	for index := range list {
		buffer = appendElement(&list[index], buffer)
	}
	return buffer
}

// maxPresizedListCount covers one element per shard, and bounds what a wrong count allocates.
const maxPresizedListCount = 1024

// readList stops at the end of the input.
func readList[Element any](r *Reader, readElement func(*Reader) Element) (list []Element) {
	count := r.ReadUint32()
	if count > 0 {
		list = make([]Element, 0, min(count, maxPresizedListCount))
	}
	for ; count > 0 && !r.failed; count-- {
		list = append(list, readElement(r))
	}
	return list
}

func appendCursor(buffer []byte, cursor ShardCursor) []byte {
	return AppendUint64(AppendUint32(buffer, uint32(cursor.Generation)), cursor.Offset)
}

func (r *Reader) readCursor() ShardCursor {
	return ShardCursor{Generation: Generation(r.ReadUint32()), Offset: r.ReadUint64()}
}

// IdleRange is a part of a shard's stream in which a topic has no message. It may be zero.
type IdleRange struct{ Start, End ShardCursor }

// BlockedTopic is a topic whose progress differs from that of its shard.
type BlockedTopic struct {
	Key TopicKey
	// Cursor precedes its first unfinished message. It has none between LastEnd and the shard's cursor.
	Cursor, LastEnd ShardCursor
	Idle            IdleRange
	// Failure is the history of that message's attempts, which only gateways decode whole. It may be empty.
	Failure []byte
}

// BlockedTopics is an encoded list of BlockedTopic.
type BlockedTopics []byte

// Add appends one topic.
func (l BlockedTopics) Add(topic *BlockedTopic) BlockedTopics {
	buffer := appendCursor(appendCursor(AppendUint64(l, uint64(topic.Key)), topic.Cursor), topic.LastEnd)
	buffer = appendCursor(appendCursor(buffer, topic.Idle.Start), topic.Idle.End)
	return AppendBytes16(buffer, topic.Failure)
}

// All is an iterator over the topics. Each Failure aliases the list.
func (l BlockedTopics) All(yield func(BlockedTopic) bool) {
	for r := NewReader(l); r.HasMore(); {
		topic := BlockedTopic{
			TopicKey(r.ReadUint64()), r.readCursor(), r.readCursor(), IdleRange{r.readCursor(), r.readCursor()}, r.ReadBytes16(),
		}
		if r.failed || !yield(topic) {
			return
		}
	}
}

// ShardProgress is what a group has finished on one shard: every message up to Cursor, except those of Topics, and
// also the messages of Digests.
type ShardProgress struct {
	Cursor ShardCursor
	// GapReceipt is that of the last acknowledged notice.
	GapReceipt GapReceipt
	// IsGapPending means that earlier progress may be lost, and that no member has acknowledged the notice.
	IsGapPending bool
	Topics       BlockedTopics
	// Digests names messages by their ComputeMessageDigest. Only gateways decode it.
	Digests []byte
}

// Append appends the progress.
func (p *ShardProgress) Append(buffer []byte) []byte {
	buffer = AppendBool(AppendUint64(appendCursor(buffer, p.Cursor), uint64(p.GapReceipt)), p.IsGapPending)
	return AppendBytes32(AppendBytes32(buffer, p.Topics), p.Digests)
}

// ReadShardProgress returns the next ShardProgress. Its slices alias the reader's bytes.
func (r *Reader) ReadShardProgress() ShardProgress {
	return ShardProgress{r.readCursor(), GapReceipt(r.ReadUint64()), r.ReadBool(), r.ReadBytes32(), r.ReadBytes32()}
}

// ShardReport is an owner's account of one shard.
type ShardReport struct {
	Shard ShardID
	// Token is the ShardGrant.Token under which the member owns the shard.
	Token uint64
	// ResultRevision is that of the last RevisedResult that ShardProgress includes.
	ResultRevision uint64
	// IsReleased ends that ownership. Unless BorrowerRank is 0, the shard is lent to the member that follows the
	// sender by that many positions, cyclically, among those that take shards.
	IsReleased   bool
	BorrowerRank uint16
	// KeepsDigests means that the stored Digests are still current, and replace those of ShardProgress.
	KeepsDigests bool
	ShardProgress
}

func (p *ShardReport) append(buffer []byte) []byte {
	buffer = AppendUint64(AppendUint64(AppendUint16(buffer, uint16(p.Shard)), p.Token), p.ResultRevision)
	return p.Append(AppendBool(AppendUint16(AppendBool(buffer, p.IsReleased), p.BorrowerRank), p.KeepsDigests))
}

func (r *Reader) readShardReport() ShardReport {
	return ShardReport{
		ShardID(r.ReadUint16()), r.ReadUint64(), r.ReadUint64(), r.ReadBool(), r.ReadUint16(), r.ReadBool(),
		r.ReadShardProgress(),
	}
}

// CallResult is the outcome of calls that ended after their shard had left the attachment that started them. The
// coordinator passes it on to the shard's owner.
type CallResult struct {
	Shard ShardID
	// Topics has the new progress of topics whose calls a gateway has followed to their end.
	Topics BlockedTopics
	// Digests and Keys are those of a GroupLateAcknowledgment, and Token is its fencing token. Without Digests,
	// Keys has LateFailures, which an owner of peer protocol 6 ignores.
	Digests, Keys []byte
	Token         Position
	// The coordinator sets HasHeldShard if the sender has been a member since Token, and still has a call on the shard.
	HasHeldShard bool
}

// CountListBytes returns the size of the result's lists.
func (c *CallResult) CountListBytes() int { return len(c.Topics) + len(c.Digests) + len(c.Keys) }

// Append appends the result.
func (c *CallResult) Append(buffer []byte) []byte {
	buffer = AppendBytes32(AppendBytes32(AppendUint16(buffer, uint16(c.Shard)), c.Topics), c.Digests)
	return AppendBool(AppendPosition(AppendBytes32(buffer, c.Keys), c.Token), c.HasHeldShard)
}

// ReadCallResult returns the next CallResult. Its slices alias the reader's bytes.
func (r *Reader) ReadCallResult() CallResult {
	return CallResult{
		ShardID(r.ReadUint16()), r.ReadBytes32(), r.ReadBytes32(), r.ReadBytes32(), r.ReadPosition(), r.ReadBool(),
	}
}

// GroupFlags are the options of a GroupCommand.
type GroupFlags uint8

const (
	// GroupIsLeaving means that the member takes no further shard.
	GroupIsLeaving GroupFlags = 1 << iota
	// GroupHasCalls replaces the member's calls with Calls.
	GroupHasCalls
	// GroupHasRenewed answers GroupUpdate.IsRenewalDue.
	GroupHasRenewed
	// GroupHasDeadLetters means that the group may have stored one.
	GroupHasDeadLetters
	// GroupFollowsOutage means that the sender has been unable to reach the coordinator for longer than a failover. Log
	// time does not show that, since it stops without a leader. A shard ignores the flag before Version7.
	GroupFollowsOutage
	// GroupIsPlaceholder means that the member has no worker, so its command is no use of the group. GroupInspect then
	// ignores members that take no shards. A shard ignores the flag before Version7.
	GroupIsPlaceholder
	// GroupFollowsDeletion means that a GroupCreate has a RedeliveryStart. A shard ignores the flag before Version7.
	GroupFollowsDeletion
)

// GroupCommand is one input of a group's coordinator.
type GroupCommand struct {
	Operation GroupOperation
	GroupID   string
	Flags     GroupFlags
	// Worker names a member. Attachment names one of its joins through a gateway, whose commands Sequence orders.
	Worker, Attachment, Sequence uint64
	// Timeout has a resolution of 1 ms.
	Timeout time.Duration
	// KnownRevision is the last GroupUpdate.Revision that the attachment has applied.
	KnownRevision uint64
	Shards        []ShardReport
	Calls         []GroupCall
	Results       []CallResult

	// The remaining fields are for GroupCreate. Principal is the encoded fairshare.Principal that is charged.
	Name, Filter, Principal string
	// Fence is from a result that preceded the reads of Shards. A removal of the group since then invalidates it.
	Fence Position
	// Version5Membership is the version of the group's membership record, which has no members, or zero.
	Version5Membership RecordVersion
	// RedeliveryStart becomes that of each GroupUpdate.
	RedeliveryStart int64
}

// Append appends the command with its kind.
func (c *GroupCommand) Append(buffer []byte) []byte {
	buffer = AppendBytes16(append(buffer, byte(CommandGroup), byte(c.Operation), byte(c.Flags)), c.GroupID)
	buffer = AppendUint64(AppendUint64(AppendUint64(buffer, c.Worker), c.Attachment), c.Sequence)
	buffer = AppendUint64(AppendUint64(buffer, uint64(max(c.Timeout, 0).Milliseconds())), c.KnownRevision)
	buffer = AppendGroupCalls(appendList(buffer, c.Shards, (*ShardReport).append), c.Calls)
	buffer = appendList(buffer, c.Results, (*CallResult).Append)
	if c.Operation != GroupCreate {
		return buffer
	}
	buffer = AppendBytes16(AppendBytes16(AppendBytes16(buffer, c.Name), c.Filter), c.Principal)
	buffer = AppendPosition(AppendPosition(buffer, c.Fence), Position(c.Version5Membership))
	if c.Flags&GroupFollowsDeletion != 0 {
		buffer = AppendUint64(buffer, uint64(c.RedeliveryStart))
	}
	return buffer
}

// Decode parses a command, including its kind. The byte slices alias command.
func (c *GroupCommand) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	*c = GroupCommand{
		Operation: GroupOperation(r.ReadUint8()), Flags: GroupFlags(r.ReadUint8()), GroupID: r.ReadString(),
		Worker: r.ReadUint64(), Attachment: r.ReadUint64(), Sequence: r.ReadUint64(),
		Timeout:       time.Duration(min(r.ReadUint64(), maxGroupTimeoutMillis)) * time.Millisecond,
		KnownRevision: r.ReadUint64(), Shards: readList(&r, (*Reader).readShardReport),
		Calls: r.ReadGroupCalls(), Results: readList(&r, (*Reader).ReadCallResult),
	}
	if c.Operation == GroupCreate {
		c.Name, c.Filter, c.Principal = r.ReadString(), r.ReadString(), r.ReadString()
		c.Fence, c.Version5Membership = r.ReadPosition(), RecordVersion(r.ReadPosition())
		if c.Flags&GroupFollowsDeletion != 0 && r.HasMore() {
			c.RedeliveryStart = int64(r.ReadUint64())
		}
	}
	if err := r.Finish("group command"); err != nil || len(c.GroupID) == GroupIDBytes {
		return err
	}
	return fmt.Errorf("%w group command: the ID has %d bytes, expected %d", ErrMalformed, len(c.GroupID), GroupIDBytes)
}

// IsGroupCreation reports whether an encoded GroupCommand has the operation GroupCreate.
func IsGroupCreation(command []byte) bool {
	return len(command) > 1 && GroupOperation(command[1]) == GroupCreate
}

// maxGroupTimeoutMillis is 35 years, so that a deadline cannot overflow.
const maxGroupTimeoutMillis = 1 << 40

// GroupAbsence is what a home shard knows of a group that it does not have. It is the only byte of a result's value.
type GroupAbsence uint8

const (
	// GroupIsUnknown means that the group is new, or has no tombstone.
	GroupIsUnknown GroupAbsence = iota
	// GroupWasDeleted and GroupWasEvicted follow those operations. From Version7 on, an expiry counts as an eviction.
	GroupWasDeleted
	GroupWasEvicted
	// GroupMayBeLost means that the shard was re-created within GroupRecordLifetime.
	GroupMayBeLost
)

// coordinatedTokenFlag puts a coordinator's fencing tokens above those of leases, whose Epoch is only a generation.
const coordinatedTokenFlag = 1 << 32

// MakeFencingToken returns what workers see of a ShardGrant.Token from a generation of the home shard.
func MakeFencingToken(generation Generation, token uint64) Position {
	return Position{Epoch: coordinatedTokenFlag | uint64(generation), Sequence: token}
}

// IsCoordinatedToken reports whether token is a result of MakeFencingToken.
func IsCoordinatedToken(token Position) bool { return token.Epoch&coordinatedTokenFlag != 0 }

// ShardGrant is the state of a shard that a member owns.
type ShardGrant struct {
	Shard ShardID
	// Token is higher for each later owner and attachment. Tenure is the first under which the worker has had the shard
	// without interruption.
	Token, Tenure uint64
	// IsRevoked asks the member to release the shard. IsBorrowed means that it does so by itself, after an attempt.
	IsRevoked, IsBorrowed bool
	// HeldKeys are those of all members' calls on the shard.
	HeldKeys []TopicKey
	// Results are those that ShardProgress may lack.
	Results []RevisedResult
	ShardProgress
}

// RevisedResult is a CallResult with the revision at which the coordinator received it.
type RevisedResult struct {
	Revision uint64
	CallResult
}

// Append appends the result.
func (c *RevisedResult) Append(buffer []byte) []byte {
	return c.CallResult.Append(AppendUint64(buffer, c.Revision))
}

// ReadRevisedResult returns the next RevisedResult. Its slices alias the reader's bytes.
func (r *Reader) ReadRevisedResult() RevisedResult {
	return RevisedResult{r.ReadUint64(), r.ReadCallResult()}
}

func appendNumber[Number ~uint64](number *Number, buffer []byte) []byte {
	return AppendUint64(buffer, uint64(*number))
}

func readNumber[Number ~uint64](r *Reader) Number { return Number(r.ReadUint64()) }

// GroupUpdate is the value of an acknowledged GroupCommand. Its position has the home shard's generation as Epoch.
type GroupUpdate struct {
	// Sequence is the attachment's latest applied command. If that is not the answered one, the latter had no effect.
	Sequence uint64
	// Grants are the member's shards that have changed after KnownRevision and up to Revision. HasMore means that
	// others have changed later. Append takes them from EncodedGrants, and only the decoder sets Grants.
	Grants        []ShardGrant
	EncodedGrants GrantList
	Revision      uint64
	HasMore       bool
	// IsRenewalDue asks the member to renew the group's pins, and its dead letters if HasDeadLetters.
	IsRenewalDue, HasDeadLetters bool
	// OtherMemberCount counts the other members that take shards.
	OtherMemberCount uint16
	// ChangedWorkers are the other members whose shards the command has changed.
	ChangedWorkers []uint64
	// StartRevision precedes each token since the worker has last become a member.
	StartRevision uint64
	// RedeliveryStart, unless it is 0, is a Unix time in microseconds. A redelivery with an earlier timestamp is for a
	// deleted group with the same ID. It is 0 before Version7.
	RedeliveryStart int64
}

// fixedUpdateBytes is the encoded size of a GroupUpdate with empty lists and a RedeliveryStart.
const fixedUpdateBytes = 45

// Append appends the value.
func (u *GroupUpdate) Append(buffer []byte) []byte {
	buffer = slices.Grow(buffer, fixedUpdateBytes+len(u.EncodedGrants.encoded))
	buffer = AppendUint64(u.EncodedGrants.append(AppendUint64(buffer, u.Sequence)), u.Revision)
	buffer = AppendBool(AppendBool(AppendBool(buffer, u.HasMore), u.IsRenewalDue), u.HasDeadLetters)
	buffer = appendList(AppendUint16(buffer, u.OtherMemberCount), u.ChangedWorkers, appendNumber)
	if buffer = AppendUint64(buffer, u.StartRevision); u.RedeliveryStart != 0 {
		buffer = AppendUint64(buffer, uint64(u.RedeliveryStart))
	}
	return buffer
}

// DecodeGroupUpdate parses the value of a result. The byte slices alias value.
func DecodeGroupUpdate(value []byte) GroupUpdate { return DecodeGroupUpdateInto(value, nil) }

// DecodeGroupUpdateInto is DecodeGroupUpdate whose Grants overwrite the array of scratch.
func DecodeGroupUpdateInto(value []byte, scratch []ShardGrant) GroupUpdate {
	r := NewReader(value)
	update := GroupUpdate{
		Sequence: r.ReadUint64(), Grants: r.readGrants(scratch), Revision: r.ReadUint64(), HasMore: r.ReadBool(),
		IsRenewalDue: r.ReadBool(), HasDeadLetters: r.ReadBool(), OtherMemberCount: r.ReadUint16(),
		ChangedWorkers: readList(&r, readNumber[uint64]), StartRevision: r.ReadUint64(),
	}
	if r.HasMore() {
		update.RedeliveryStart = int64(r.ReadUint64())
	}
	return update
}
