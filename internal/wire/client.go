package wire

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/base/clustertime"
)

// ClientProtocolVersion is the version of the client protocol that this build speaks.
const ClientProtocolVersion = 1

// clientMagic starts a Hello, so that another protocol's bytes get a clear error.
const clientMagic = "HVLN"

// Frames of the client protocol use types 1 to 63.
const (
	TypeHello Type = 1 + iota
	TypeWelcome
	// TypePing has no body. The gateway answers with a Pong.
	TypePing
	TypePong
	TypeFailure
	TypePublish
	TypePublishResult
	TypeSubscribe
	TypeUnsubscribe
	TypeSubscribed
	TypeMessage
	TypeGap
	TypeSubscribeFailure
	TypeRefreshToken
	// TypeGoAway has no body. It asks the client to move to another gateway now.
	TypeGoAway
)

// Hello is a client's first frame.
type Hello struct {
	Version uint16
	// KeepaliveMillis is the longest time for which the client sends nothing.
	KeepaliveMillis uint32
	// Producer is random and stays the same across the client's connections.
	Producer uint64
	Name     string
	Token    string
	// AcceptsMergedGaps lets one gap notice of a filter cover many shards. It is encoded only if set.
	AcceptsMergedGaps bool
	// UsesSaveFlags means that SaveCheckpoint.Request includes SaveFlags. It is encoded only if set.
	UsesSaveFlags bool
}

// Append appends the frame.
func (f *Hello) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeHello)
	buffer = AppendUint32(AppendUint16(append(buffer, clientMagic...), f.Version), f.KeepaliveMillis)
	buffer = AppendBytes16(AppendBytes16(AppendUint64(buffer, f.Producer), f.Name), f.Token)
	if f.AcceptsMergedGaps || f.UsesSaveFlags {
		buffer = AppendBool(buffer, f.AcceptsMergedGaps)
	}
	if f.UsesSaveFlags {
		buffer = AppendBool(buffer, true)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *Hello) Decode(body []byte) error {
	r := NewReader(body)
	if magic := r.ReadBytes(len(clientMagic)); string(magic) != clientMagic {
		return fmt.Errorf("%w hello frame: starts with %q, expected %q", ErrMalformed, magic, clientMagic)
	}
	f.Version, f.KeepaliveMillis, f.Producer = r.ReadUint16(), r.ReadUint32(), r.ReadUint64()
	f.Name, f.Token = r.ReadString(), r.ReadString()
	f.AcceptsMergedGaps = r.HasMore() && r.ReadBool()
	f.UsesSaveFlags = r.HasMore() && r.ReadBool()
	return r.Finish("hello frame")
}

// Welcome accepts a Hello.
type Welcome struct {
	// ClockMillis is the gateway's monotonic clock, modulo 2^32. See Publish.SentAtMillis.
	ClockMillis uint32
	Roles       Roles
	ClusterID   uint64
	ShardCount  uint32
	NodeName    string
	// IsIsolated means that other gateways may serve more shards.
	IsIsolated bool
	// AcceptsRunningCalls permits GroupRunningCalls.
	AcceptsRunningCalls bool
	ShardKeys           ShardKeys
	// ClusterTime is the zero Time from a gateway of the previous release.
	ClusterTime clustertime.Time
	// Machine is an odd hash of the node's --machine label, or 0 from a gateway of the previous release.
	Machine uint64
	// AcceptsRetainedReads permits ReadRetained and FindHistory.
	AcceptsRetainedReads bool
	// AcceptsLatestOnly permits SubscribeLatest.
	AcceptsLatestOnly bool
	// AcceptsCurrentValues permits CurrentValuesRequestKey.
	AcceptsCurrentValues bool
	// AcceptsPackedCursors permits SubscribeFilter.IsPacked.
	AcceptsPackedCursors bool
}

// Append appends the frame.
func (f *Welcome) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeWelcome)
	buffer = AppendUint64(append(AppendUint32(buffer, f.ClockMillis), byte(f.Roles)), f.ClusterID)
	buffer = AppendBytes16(AppendUint32(buffer, f.ShardCount), f.NodeName)
	buffer = AppendBool(AppendBool(buffer, f.IsIsolated), f.AcceptsRunningCalls)
	buffer = AppendBytes16(buffer, string(f.ShardKeys))
	buffer = AppendUint64(AppendClusterTime(buffer, f.ClusterTime), f.Machine)
	buffer = AppendBool(AppendBool(buffer, f.AcceptsRetainedReads), f.AcceptsLatestOnly)
	buffer = AppendUint64(AppendBool(buffer, f.AcceptsCurrentValues), uint64(f.ClusterTime.Correction))
	return EndFrame(AppendBool(buffer, f.AcceptsPackedCursors), start)
}

// Decode parses the frame's body.
func (f *Welcome) Decode(body []byte) error {
	r := NewReader(body)
	f.ClockMillis, f.Roles, f.ClusterID = r.ReadUint32(), Roles(r.ReadUint8()), r.ReadUint64()
	f.ShardCount, f.NodeName = r.ReadUint32(), r.ReadString()
	f.IsIsolated = r.HasMore() && r.ReadBool()
	f.AcceptsRunningCalls = r.HasMore() && r.ReadBool()
	if f.ShardKeys = ""; r.HasMore() {
		f.ShardKeys = ShardKeys(r.ReadString())
	}
	f.ClusterTime = r.ReadClusterTime()
	if f.Machine = 0; r.HasMore() {
		f.Machine = r.ReadUint64()
	}
	f.AcceptsRetainedReads = r.HasMore() && r.ReadBool()
	f.AcceptsLatestOnly = r.HasMore() && r.ReadBool()
	f.AcceptsCurrentValues = r.HasMore() && r.ReadBool()
	f.ClusterTime.Correction = r.readCorrection()
	f.AcceptsPackedCursors = r.HasMore() && r.ReadBool()
	return r.Finish("welcome frame")
}

// Pong answers a ping. One also precedes a StatusTooOld, in case the client's estimate has drifted.
type Pong struct {
	ClockMillis uint32
	// WriteIntervalMillis asks the client to space its writes of publishes.
	WriteIntervalMillis uint16
	// IsIsolated and ClusterTime replace those fields of the Welcome.
	IsIsolated  bool
	ClusterTime clustertime.Time
	// LingerMicros asks the client to space its writes of publishes while earlier ones are unanswered.
	LingerMicros uint16
}

// Append appends the frame.
func (f *Pong) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypePong)
	buffer = AppendBool(AppendUint16(AppendUint32(buffer, f.ClockMillis), f.WriteIntervalMillis), f.IsIsolated)
	buffer = AppendUint16(AppendClusterTime(buffer, f.ClusterTime), f.LingerMicros)
	return EndFrame(appendCorrection(buffer, f.ClusterTime), start)
}

// Decode parses the frame's body.
func (f *Pong) Decode(body []byte) error {
	r := NewReader(body)
	*f = Pong{ClockMillis: r.ReadUint32()}
	if r.HasMore() {
		f.WriteIntervalMillis = r.ReadUint16()
	}
	f.IsIsolated = r.HasMore() && r.ReadBool()
	f.ClusterTime = r.ReadClusterTime()
	if r.HasMore() {
		f.LingerMicros = r.ReadUint16()
	}
	f.ClusterTime.Correction = r.readCorrection()
	return r.Finish("pong frame")
}

// Failure is a gateway's last frame. Unless Status.IsTransient, connecting again will not help.
type Failure struct {
	Status Status
	Detail string
}

// Append appends the frame.
func (f *Failure) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFailure)
	return EndFrame(AppendBytes16(append(buffer, byte(f.Status)), f.Detail), start)
}

// Decode parses the frame's body.
func (f *Failure) Decode(body []byte) error {
	r := NewReader(body)
	f.Status, f.Detail = Status(r.ReadUint8()), r.ReadString()
	return r.Finish("failure frame")
}

// RefreshToken replaces the token of an open connection with one for the same subject.
type RefreshToken struct {
	Token string
}

// Append appends the frame.
func (f *RefreshToken) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeRefreshToken)
	return EndFrame(AppendBytes16(buffer, f.Token), start)
}

// Decode parses the frame's body.
func (f *RefreshToken) Decode(body []byte) error {
	r := NewReader(body)
	f.Token = r.ReadString()
	return r.Finish("token refresh frame")
}
