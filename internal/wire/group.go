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
	// TypeShortAppend and TypeShortProgress are other encodings of an Append and a Progress (group_short.go).
	TypeShortAppend
	TypeShortProgress
)

// groupHeaderBytes is the size of an encoded GroupHeader.
const groupHeaderBytes = 30

// GroupHeader addresses a frame to one member. The receiver drops it on any mismatch.
type GroupHeader struct {
	Shard      ShardID
	Generation Generation
	To, From   MemberID
	Term       uint64
	// MayBeShort lets an Append or a Progress use its short encoding. Read sets it if the frame does.
	MayBeShort bool
}

// Begin appends the start of a frame of frameType.
func (h *GroupHeader) Begin(buffer []byte, frameType Type) (extended []byte, start int) {
	buffer, start = BeginFrame(buffer, frameType)
	buffer = AppendUint32(AppendUint16(buffer, uint16(h.Shard)), uint32(h.Generation))
	return AppendUint64(AppendUint64(AppendUint64(buffer, uint64(h.To)), uint64(h.From)), h.Term), start
}

// Read parses the header of a frame of frameType.
func (h *GroupHeader) Read(r *Reader, frameType Type) {
	h.MayBeShort = frameType == TypeShortAppend || frameType == TypeShortProgress
	if h.MayBeShort {
		h.readShort(r)
		return
	}
	h.Shard, h.Generation = ShardID(r.ReadUint16()), Generation(r.ReadUint32())
	h.To, h.From, h.Term = MemberID(r.ReadUint64()), MemberID(r.ReadUint64()), r.ReadUint64()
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
	AppendVoteFloor
	// AppendReceipt accompanies AppendReportNow, and makes a Receipt the report. The append has no Chain.
	AppendReceipt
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
	// Entries holds consecutive encoded entries.
	Entries []byte
}

// Append appends the frame.
func (f *Append) Append(buffer []byte, header *GroupHeader) []byte {
	if f.fitsShortFrame(header) {
		return header.appendShort(buffer, TypeShortAppend, f.packIndexWord(), f.Entries)
	}
	buffer, start := header.Begin(buffer, TypeAppend)
	buffer = AppendUint64(AppendUint64(buffer, f.PreviousIndex), f.PreviousTerm)
	buffer = append(AppendUint64(AppendUint64(buffer, f.CommitIndex), f.CompactIndex), byte(f.Flags))
	return EndFrame(append(appendMembers(appendIDs(buffer, f.Holders), f.Chain), f.Entries...), start)
}

// Read parses what follows the header. It reuses the capacity of the frame's lists.
func (f *Append) Read(r *Reader, header *GroupHeader) error {
	if header.MayBeShort {
		f.loadShort(r.ReadUint64(), header.Term)
	} else {
		f.PreviousIndex, f.PreviousTerm, f.CommitIndex, f.CompactIndex = r.ReadUint64(), r.ReadUint64(), r.ReadUint64(), r.ReadUint64()
		f.Flags, f.Holders, f.Chain = AppendFlags(r.ReadUint8()), readIDs(r, f.Holders), readMembers(r, f.Chain)
	}
	f.Entries = r.ReadRest()
	return r.Finish("append frame")
}

// PeekAppend returns two fields of an Append's body, or zero values, without decoding the others.
func PeekAppend(frameType Type, body []byte) (compactIndex uint64, entries []byte) {
	if frameType == TypeShortAppend {
		if len(body) < shortBodyBytes {
			return 0, nil
		}
		return unpackCompactIndex(binary.LittleEndian.Uint64(body[shortHeaderBytes:])), body[shortBodyBytes:]
	}
	offset := groupHeaderBytes + 4*8 + 1
	for _, elementBytes := range [...]int{8, 16} { // Holders and Chain.
		if offset >= len(body) {
			return 0, nil
		}
		offset += 1 + elementBytes*int(body[offset])
	}
	return binary.LittleEndian.Uint64(body[groupHeaderBytes+3*8:]), body[min(offset, len(body)):]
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
	if header.fitsShortFrame(f.MatchIndex) {
		return header.appendShort(buffer, TypeShortProgress, f.MatchIndex<<shortIndexShift|uint64(f.Flags), nil)
	}
	buffer, start := header.Begin(buffer, TypeProgress)
	return EndFrame(append(AppendUint64(buffer, f.MatchIndex), byte(f.Flags)), start)
}

// Read parses what follows the header.
func (f *Progress) Read(r *Reader, header *GroupHeader) error {
	if word := r.ReadUint64(); header.MayBeShort {
		f.MatchIndex, f.Flags = word>>shortIndexShift, ProgressFlags(word)
	} else {
		f.MatchIndex, f.Flags = word, ProgressFlags(r.ReadUint8())
	}
	return r.Finish("progress frame")
}

// PeekMatchIndex returns the MatchIndex of a Progress's body, or 0.
func PeekMatchIndex(frameType Type, body []byte) uint64 {
	r := NewReader(body)
	if frameType == TypeShortProgress {
		r.ReadBytes(shortHeaderBytes)
		return r.ReadUint64() >> shortIndexShift
	}
	r.ReadBytes(groupHeaderBytes)
	return r.ReadUint64()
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
