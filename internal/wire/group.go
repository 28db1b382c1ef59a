package wire

import "encoding/binary"

// Frames between the members of a group use types 128 to 143. Each starts with a GroupHeader, which
// the receiver parses first to find the replica; the Read methods parse the rest.
const (
	TypeAppend Type = 128 + iota
	TypeProgress
	TypeVoteRequest
	TypeVoteReply
	// TypeStepDown has only the header. The sender no longer leads the receiver in the header's term.
	TypeStepDown
	// TypeCampaignNow has only the header. The leader transfers leadership to the receiver, which has its whole log.
	TypeCampaignNow
	TypeSnapshotChunk
	// TypeCompactAppend and TypeCompactProgress have the fields of TypeAppend and TypeProgress. Their 64-bit
	// integers outside of lists and entries are varints.
	TypeCompactAppend
	TypeCompactProgress
)

// VersionCompactFrames adds TypeCompactAppend and TypeCompactProgress.
const VersionCompactFrames = 4

// GroupHeader addresses a frame to one member. The receiver drops it on any mismatch.
type GroupHeader struct {
	Shard      ShardID
	Generation Generation
	To, From   MemberID
	Term       uint64
	// IsCompact selects TypeCompactAppend or TypeCompactProgress. It is false for every other frame.
	IsCompact bool
}

// Begin appends the start of a frame of frameType.
func (h *GroupHeader) Begin(buffer []byte, frameType Type) (extended []byte, start int) {
	buffer, start = BeginFrame(buffer, frameType)
	buffer = AppendUint32(AppendUint16(buffer, uint16(h.Shard)), uint32(h.Generation))
	return h.appendInteger(h.appendInteger(h.appendInteger(buffer, uint64(h.To), 0), uint64(h.From), 0), h.Term, 0), start
}

// Read parses the header of a frame of frameType.
func (h *GroupHeader) Read(r *Reader, frameType Type) {
	h.IsCompact = frameType == TypeCompactAppend || frameType == TypeCompactProgress
	h.Shard, h.Generation = ShardID(r.ReadUint16()), Generation(r.ReadUint32())
	h.To, h.From, h.Term = MemberID(h.readInteger(r, 0)), MemberID(h.readInteger(r, 0)), h.readInteger(r, 0)
}

// appendInteger appends value in the frame's encoding. A compact frame has only the bits that differ from base.
func (h *GroupHeader) appendInteger(buffer []byte, value, base uint64) []byte {
	if h.IsCompact {
		return binary.AppendUvarint(buffer, value^base)
	}
	return AppendUint64(buffer, value)
}

func (h *GroupHeader) readInteger(r *Reader, base uint64) uint64 {
	if h.IsCompact {
		return r.ReadUvarint() ^ base
	}
	return r.ReadUint64()
}

func (h *GroupHeader) selectType(plain, compact Type) Type {
	if h.IsCompact {
		return compact
	}
	return plain
}

// AppendFlags modify an Append.
type AppendFlags uint8

const (
	// AppendAcknowledge tells the last member of the chain to send the Results.
	AppendAcknowledge AppendFlags = 1 << iota
	// AppendReportNow asks for a Progress at once, because something waits for the leader's commit.
	AppendReportNow
	// AppendProbe asks for a Progress with ProgressProbeReply, whether or not the log matches.
	AppendProbe
	// AppendBatched marks entries that the leader has accumulated for a secondary chain. Nothing waits for them.
	AppendBatched
	// AppendVoteFloor asks for a Progress with ProgressVoteFloor at PreviousIndex, an entry of the header's term.
	// The previous release ignores the flag, and rejects the frame as any other that does not match its log.
	AppendVoteFloor
)

// Append replicates entries. Its header's From is the leader, also when a follower forwards it.
type Append struct {
	PreviousIndex, PreviousTerm uint64
	CommitIndex                 uint64
	// CompactIndex is the index up to which every reachable member holds the log.
	CompactIndex uint64
	Flags        AppendFlags
	// Holders are the followers that stored the entries before they forwarded them.
	Holders []MemberID
	// Chain lists the members that follow the receiver.
	Chain []Member
	// Entries holds consecutive encoded entries. Read leaves those of a compact frame for UnpackEntries.
	Entries []byte
	// Echoes is in order of EntryIndex. Read does not set it.
	Echoes []Echo
}

// Append appends the frame.
func (f *Append) Append(buffer []byte, header *GroupHeader) []byte {
	buffer, start := header.Begin(buffer, header.selectType(TypeAppend, TypeCompactAppend))
	buffer = header.appendInteger(header.appendInteger(buffer, f.PreviousIndex, 0), f.PreviousTerm, header.Term)
	buffer = header.appendInteger(header.appendInteger(buffer, f.CommitIndex, f.PreviousIndex), f.CompactIndex, f.PreviousIndex)
	buffer = appendMembers(appendIDs(append(buffer, byte(f.Flags)), f.Holders), f.Chain)
	if header.IsCompact {
		return EndFrame(appendPackedEntries(buffer, f.Entries, f.Echoes), start)
	}
	return EndFrame(append(buffer, f.Entries...), start)
}

// Read parses what follows header. It reuses the capacity of the frame's lists.
func (f *Append) Read(r *Reader, header *GroupHeader) error {
	f.PreviousIndex, f.PreviousTerm = header.readInteger(r, 0), header.readInteger(r, header.Term)
	f.CommitIndex, f.CompactIndex = header.readInteger(r, f.PreviousIndex), header.readInteger(r, f.PreviousIndex)
	f.Flags, f.Holders, f.Chain = AppendFlags(r.ReadUint8()), readIDs(r, f.Holders), readMembers(r, f.Chain)
	f.Entries = r.ReadRest()
	return r.Finish("append frame")
}

// ProgressFlags modify a Progress.
type ProgressFlags uint8

const (
	// ProgressRejected means that an Append did not match the follower's log.
	ProgressRejected ProgressFlags = 1 << iota
	// ProgressProbeReply answers a probe.
	ProgressProbeReply
	// ProgressAwaitsCommit means that a delivery waits for the leader's commit index.
	ProgressAwaitsCommit
	// ProgressLeaving means that the follower's node is shutting down.
	ProgressLeaving
	// ProgressNoMember answers an Append to a member that does not exist yet, or any more, or is fenced.
	ProgressNoMember
	// ProgressChainBroken means that the follower has no link to the next member of its chain.
	ProgressChainBroken
	// ProgressHasReaders is set while deliveries wait for the follower, whose entries must then not be batched.
	ProgressHasReaders
	// ProgressVoteFloor means that the follower lacks the entry at MatchIndex, but votes for no log that ends before it.
	ProgressVoteFloor
)

// Progress tells the leader up to which index the follower's log matches its own.
type Progress struct {
	MatchIndex uint64
	Flags      ProgressFlags
}

// Append appends the frame.
func (f *Progress) Append(buffer []byte, header *GroupHeader) []byte {
	buffer, start := header.Begin(buffer, header.selectType(TypeProgress, TypeCompactProgress))
	return EndFrame(append(header.appendInteger(buffer, f.MatchIndex, 0), byte(f.Flags)), start)
}

// Read parses what follows header.
func (f *Progress) Read(r *Reader, header *GroupHeader) error {
	f.MatchIndex, f.Flags = header.readInteger(r, 0), ProgressFlags(r.ReadUint8())
	return r.Finish("progress frame")
}

// VoteRequest asks for a vote in the header's term or, as a pre-vote, in the term after it.
type VoteRequest struct {
	IsPreVote           bool
	LastIndex, LastTerm uint64
}

// Append appends the frame.
func (f *VoteRequest) Append(buffer []byte, header *GroupHeader) []byte {
	buffer, start := header.Begin(buffer, TypeVoteRequest)
	return EndFrame(AppendUint64(AppendUint64(AppendBool(buffer, f.IsPreVote), f.LastIndex), f.LastTerm), start)
}

// Read parses what follows the header.
func (f *VoteRequest) Read(r *Reader) error {
	f.IsPreVote, f.LastIndex, f.LastTerm = r.ReadBool(), r.ReadUint64(), r.ReadUint64()
	return r.Finish("vote request frame")
}

// VoteReply answers a VoteRequest. A grant has the request's term, and a rejection the voter's.
type VoteReply struct {
	IsPreVote, IsGranted bool
}

// Append appends the frame.
func (f *VoteReply) Append(buffer []byte, header *GroupHeader) []byte {
	buffer, start := header.Begin(buffer, TypeVoteReply)
	return EndFrame(AppendBool(AppendBool(buffer, f.IsPreVote), f.IsGranted), start)
}

// Read parses what follows the header.
func (f *VoteReply) Read(r *Reader) error {
	f.IsPreVote, f.IsGranted = r.ReadBool(), r.ReadBool()
	return r.Finish("vote reply frame")
}

// SnapshotChunk carries the next part of a snapshot. Offset 0 starts a new one.
type SnapshotChunk struct {
	Offset uint64
	IsLast bool
	Data   []byte
}

// Append appends the frame.
func (f *SnapshotChunk) Append(buffer []byte, header *GroupHeader) []byte {
	buffer, start := header.Begin(buffer, TypeSnapshotChunk)
	return EndFrame(append(AppendBool(AppendUint64(buffer, f.Offset), f.IsLast), f.Data...), start)
}

// Read parses what follows the header.
func (f *SnapshotChunk) Read(r *Reader) error {
	f.Offset, f.IsLast, f.Data = r.ReadUint64(), r.ReadBool(), r.ReadRest()
	return r.Finish("snapshot chunk frame")
}
