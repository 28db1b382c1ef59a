package wire

// Frames between egress and its sources, brokers or relays, use types 96 to 127.
const (
	TypeOpenFeed Type = 96 + iota
	TypeFeedOpened
	TypeFeedMessage
	TypeFeedClosed
	TypeCloseFeed
	TypeFetch
	TypeFetchResult
	// A relay gets OpenFeed and CloseFeed with these types, because its node may be a broker too.
	TypeOpenRelayFeed
	TypeCloseRelayFeed
)

// OpenFeed asks for a topic's live messages. A session has at most one feed per topic: a second
// OpenFeed replaces the first. A feed ends with a FeedClosed or with the session, never silently.
type OpenFeed struct {
	// Feed is chosen by the sender, anew for each OpenFeed, and names the feed in the answers.
	Feed uint64
	// After is the last position that the sender has, or zero. A source that holds a short backlog
	// after it starts the feed there, which saves a Fetch after a failover.
	After Position
	// Direct forbids a redirection to a relay.
	Direct bool
	Topic  []byte
	// Principal is the encoded fairshare.Principal that is charged if the topic has no record yet. Only then
	// can the feed be refused. It is not encoded if it is empty.
	Principal []byte
}

// Append appends the frame.
func (f *OpenFeed) Append(buffer []byte) []byte { return f.AppendAs(buffer, TypeOpenFeed) }

// AppendAs appends the frame as TypeOpenFeed or TypeOpenRelayFeed.
func (f *OpenFeed) AppendAs(buffer []byte, frameType Type) []byte {
	buffer, start := BeginFrame(buffer, frameType)
	buffer = AppendBool(AppendPosition(AppendUint64(buffer, f.Feed), f.After), f.Direct)
	buffer = AppendBytes16(buffer, f.Topic)
	if len(f.Principal) > 0 {
		buffer = AppendBytes16(buffer, f.Principal)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *OpenFeed) Decode(body []byte) error {
	r := NewReader(body)
	f.Feed, f.After, f.Direct, f.Topic = r.ReadUint64(), r.ReadPosition(), r.ReadBool(), r.ReadBytes16()
	f.Principal = nil
	if r.HasMore() {
		f.Principal = r.ReadBytes16()
	}
	return r.Finish("open feed frame")
}

// FeedOpened says that every message after Cursor follows in order. Cursor is committed. It is
// OpenFeed.After or the source's head, which can be later, in another epoch, or earlier if it lags.
// A relay sends it again when its own feed skips messages.
type FeedOpened struct {
	Feed   uint64
	Cursor Position
	// Head is the source's head. It is after Cursor if a backlog follows, which a subscriber that
	// starts now must not receive.
	Head Position
}

// Append appends the frame.
func (f *FeedOpened) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFeedOpened)
	return EndFrame(AppendPosition(AppendPosition(AppendUint64(buffer, f.Feed), f.Cursor), f.Head), start)
}

// Decode parses the frame's body.
func (f *FeedOpened) Decode(body []byte) error {
	r := NewReader(body)
	f.Feed, f.Cursor, f.Head = r.ReadUint64(), r.ReadPosition(), r.ReadPosition()
	return r.Finish("feed opened frame")
}

// FeedMessage carries a feed's next message.
type FeedMessage struct {
	Feed     uint64
	Sequence uint64
	// Content is an encoded Content.
	Content []byte
}

// Append appends the frame.
func (f *FeedMessage) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFeedMessage)
	return EndFrame(append(AppendUint64(AppendUint64(buffer, f.Feed), f.Sequence), f.Content...), start)
}

// Decode parses the frame's body.
func (f *FeedMessage) Decode(body []byte) error {
	r := NewReader(body)
	f.Feed, f.Sequence, f.Content = r.ReadUint64(), r.ReadUint64(), r.ReadRest()
	return r.Finish("feed message frame")
}

// FeedClosed refuses or cancels a feed. Without a Relay, the receiver opens it again after a short
// delay, on another source if it has one.
type FeedClosed struct {
	Feed uint64
	// Relay is an egress node that has the feed, named by a source that is at its fan-out limit.
	Relay        NodeID
	RelayAddress string
	// Refusal, unless it is StatusAcknowledged, says that Principal, as in OpenFeed, may not create the topic's record.
	Refusal   Status
	Principal []byte
	Detail    string
}

// Append appends the frame.
func (f *FeedClosed) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFeedClosed)
	buffer = AppendBytes16(AppendUint64(AppendUint64(buffer, f.Feed), uint64(f.Relay)), f.RelayAddress)
	if f.Refusal != StatusAcknowledged {
		buffer = AppendBytes16(AppendBytes16(append(buffer, byte(f.Refusal)), f.Principal), f.Detail)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *FeedClosed) Decode(body []byte) error {
	r := NewReader(body)
	f.Feed, f.Relay, f.RelayAddress = r.ReadUint64(), NodeID(r.ReadUint64()), r.ReadString()
	f.Refusal, f.Principal, f.Detail = StatusAcknowledged, nil, ""
	if r.HasMore() {
		f.Refusal, f.Principal, f.Detail = Status(r.ReadUint8()), r.ReadBytes16(), r.ReadString()
	}
	return r.Finish("feed closed frame")
}

// CloseFeed ends the session's feed of Topic, open or pending. It has no answer.
type CloseFeed struct {
	Topic []byte
}

// Append appends the frame.
func (f *CloseFeed) Append(buffer []byte) []byte { return f.AppendAs(buffer, TypeCloseFeed) }

// AppendAs appends the frame as TypeCloseFeed or TypeCloseRelayFeed.
func (f *CloseFeed) AppendAs(buffer []byte, frameType Type) []byte {
	buffer, start := BeginFrame(buffer, frameType)
	return EndFrame(AppendBytes16(buffer, f.Topic), start)
}

// Decode parses the frame's body.
func (f *CloseFeed) Decode(body []byte) error {
	r := NewReader(body)
	f.Topic = r.ReadBytes16()
	return r.Finish("close feed frame")
}

// Fetch reads retained messages from any replica, with or without a leader. It is answered by one
// FetchResult unless the session ends.
type Fetch struct {
	Request uint64
	// After is zero to read from the oldest stored message of the topic's current record.
	After Position
	// MaxBytes bounds the result, which still has one message if that one is larger.
	MaxBytes uint32
	// AcceptLoss is set once every replica has answered FetchNotHere. The replica then reports what it
	// lacks as GapLost.
	AcceptLoss bool
	Topic      []byte
	// End is zero, except in a fetch of a retained message's successors, which needs Version7. Its result is a frame of
	// TypeSuccessorResult, and has no message from End on.
	End ShardCursor
	// HasNoForgottenSuccessor needs End. It means that no topic record has expired with a message after After, so the
	// end of an epoch is no gap by itself.
	HasNoForgottenSuccessor bool
}

// Append appends the frame.
func (f *Fetch) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFetch)
	buffer = AppendUint32(AppendPosition(AppendUint64(buffer, f.Request), f.After), f.MaxBytes)
	buffer = AppendBytes16(AppendBool(buffer, f.AcceptLoss), f.Topic)
	if f.End.Generation != 0 {
		buffer = AppendBool(AppendPosition(buffer, f.End.ConvertToPosition()), f.HasNoForgottenSuccessor)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *Fetch) Decode(body []byte) error {
	r := NewReader(body)
	f.Request, f.After, f.MaxBytes = r.ReadUint64(), r.ReadPosition(), r.ReadUint32()
	f.AcceptLoss, f.Topic = r.ReadBool(), r.ReadBytes16()
	if f.End, f.HasNoForgottenSuccessor = (ShardCursor{}), false; r.HasMore() {
		f.End, f.HasNoForgottenSuccessor = ConvertToShardCursor(r.ReadPosition()), r.ReadBool()
	}
	return r.Finish("fetch frame")
}

// FetchStatus is the kind of a FetchResult.
type FetchStatus uint8

const (
	// FetchServed has the messages after Cursor; there are none if Cursor is the replica's head.
	FetchServed FetchStatus = iota
	// FetchNotHere means that the replica lacks the next message: it awaits backfill, or the cursor is
	// of an earlier generation. Another of Route.Replicas may have it.
	FetchNotHere
	// FetchUnavailable means that the replica cannot tell now: it lags the cursor, has no leader to
	// confirm its head, or is overloaded. Ask again later or elsewhere; it does not count as a loss.
	FetchUnavailable
	// FetchBeyondHead means that the cursor is past a head that a quorum confirmed after the request.
	FetchBeyondHead
	// FetchServedToEnd is FetchServed if the topic has no further message before Fetch.End.
	FetchServedToEnd
)

// FetchResult answers a Fetch.
type FetchResult struct {
	Request uint64
	Status  FetchStatus
	// Gap is GapNone if Cursor equals Fetch.After.
	Gap    GapReason
	Cursor Position
	// Messages holds consecutive encoded Contents, each written by AppendBytes32. It is last, so an
	// encoder may call Begin, append the messages and call EndFrame.
	Messages []byte
}

// Begin appends the frame up to its messages.
func (f *FetchResult) Begin(buffer []byte) (extended []byte, start int) {
	return f.BeginWithType(buffer, TypeFetchResult)
}

// BeginWithType is Begin for the result of Fetch.GetResultType.
func (f *FetchResult) BeginWithType(buffer []byte, frameType Type) (extended []byte, start int) {
	buffer, start = BeginFrame(buffer, frameType)
	return AppendPosition(append(AppendUint64(buffer, f.Request), byte(f.Status), byte(f.Gap)), f.Cursor), start
}

// Append appends the frame.
func (f *FetchResult) Append(buffer []byte) []byte {
	buffer, start := f.Begin(buffer)
	return EndFrame(append(buffer, f.Messages...), start)
}

// Decode parses the frame's body.
func (f *FetchResult) Decode(body []byte) error {
	r := NewReader(body)
	f.Request, f.Status, f.Gap = r.ReadUint64(), FetchStatus(r.ReadUint8()), GapReason(r.ReadUint8())
	f.Cursor, f.Messages = r.ReadPosition(), r.ReadRest()
	return r.Finish("fetch result frame")
}
