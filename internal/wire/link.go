package wire

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
)

// Frames of the link itself use types 64 to 79.
const (
	TypeHandshake Type = 64 + iota
	TypeHeartbeat
	// TypeDirectoryRequest has no body. The peer answers with its Directory.
	TypeDirectoryRequest
	TypeDirectory
	TypeFinalized
)

// Handshake is the first frame in each direction of a link.
type Handshake struct {
	MinVersion uint16
	MaxVersion uint16
	ClusterID  uint64
	Node       NodeInfo
}

// Append appends the frame.
func (f *Handshake) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeHandshake)
	buffer = AppendUint64(AppendUint16(AppendUint16(buffer, f.MinVersion), f.MaxVersion), f.ClusterID)
	return EndFrame(f.Node.append(buffer), start)
}

// Decode parses the frame's body.
func (f *Handshake) Decode(body []byte) error {
	r := NewReader(body)
	f.MinVersion, f.MaxVersion, f.ClusterID = r.ReadUint16(), r.ReadUint16(), r.ReadUint64()
	f.Node.read(&r)
	return r.Finish("handshake frame")
}

func (n *NodeInfo) append(buffer []byte) []byte {
	buffer = append(AppendUint64(buffer, uint64(n.ID)), byte(n.Roles))
	for _, text := range [...]string{n.Name, n.Address, n.AdminAddress, n.Machine, n.Zone} {
		buffer = AppendBytes16(buffer, text)
	}
	return buffer
}

func (n *NodeInfo) read(r *Reader) {
	n.ID, n.Roles = NodeID(r.ReadUint64()), Roles(r.ReadUint8())
	n.Name, n.Address, n.AdminAddress = r.ReadString(), r.ReadString(), r.ReadString()
	n.Machine, n.Zone = r.ReadString(), r.ReadString()
}

// Finalized announces the cluster's finalized version.
type Finalized struct {
	Version int
}

// Append appends the frame.
func (f *Finalized) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFinalized)
	buffer = AppendUint16(buffer, uint16(f.Version))
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *Finalized) Decode(body []byte) error {
	r := NewReader(body)
	f.Version = int(r.ReadUint16())
	return r.Finish("finalized frame")
}

// Heartbeat proves that a peer is alive and bounds the age of the frames behind it.
type Heartbeat struct {
	// Clock is the sender's monotonic clock.
	Clock time.Duration
	// Echo is the latest Clock that the sender has received on this session, or 0.
	Echo             time.Duration
	DirectoryVersion uint64
	// EchoDelay is the time from the receipt of Echo to Clock.
	EchoDelay time.Duration
	Health    HealthReport
	// WallClockOffset is the sender's wall clock minus ClusterTime.
	ClusterTime     clustertime.Time
	WallClockOffset time.Duration
	// CorrectionState is that of the sender's clustertime.Clock.GetCorrection, whose offset is in ClusterTime. The
	// previous release ignores both.
	CorrectionState clustertime.CorrectionState
	// AllowsSlowRate is set if the sender needs only infrequent heartbeats, and HasSlowRate if its own next one is
	// such.
	AllowsSlowRate, HasSlowRate bool
	// AllowsIdle is set if nothing at the sender waits for a failure of this session.
	AllowsIdle bool
}

// Append appends the frame.
func (f *Heartbeat) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeHeartbeat)
	buffer = AppendUint64(AppendUint64(buffer, uint64(f.Clock)), uint64(f.Echo))
	buffer = AppendUint64(buffer, f.DirectoryVersion)
	buffer = f.Health.append(AppendUint64(buffer, uint64(f.EchoDelay)))
	if !f.ClusterTime.IsZero() {
		buffer = AppendUint64(AppendClusterTime(buffer, f.ClusterTime), uint64(f.WallClockOffset))
		buffer = AppendBool(AppendBool(AppendBool(buffer, f.AllowsSlowRate), f.HasSlowRate), f.AllowsIdle)
		hasCorrection := f.CorrectionState != clustertime.CorrectionUnknown || f.ClusterTime.Correction != 0
		if f.Health.hasLoadFlags() || hasCorrection {
			buffer = f.Health.appendLoadFlags(buffer)
		}
		if hasCorrection {
			buffer = AppendUint64(append(buffer, byte(f.CorrectionState)), uint64(f.ClusterTime.Correction))
		}
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *Heartbeat) Decode(body []byte) error {
	r := NewReader(body)
	f.Clock, f.Echo, f.DirectoryVersion = time.Duration(r.ReadUint64()), time.Duration(r.ReadUint64()), r.ReadUint64()
	f.EchoDelay = time.Duration(r.ReadUint64())
	f.Health.read(&r)
	f.ClusterTime, f.WallClockOffset, f.CorrectionState = r.ReadClusterTime(), 0, clustertime.CorrectionUnknown
	f.AllowsSlowRate, f.HasSlowRate, f.AllowsIdle = false, false, false
	f.Health.setLoadFlags(0, 0)
	if !f.ClusterTime.IsZero() {
		f.WallClockOffset = time.Duration(r.ReadUint64())
		f.AllowsSlowRate, f.HasSlowRate, f.AllowsIdle = r.ReadBool(), r.ReadBool(), r.ReadBool()
		if r.HasMore() {
			f.Health.setLoadFlags(r.ReadUint8(), r.ReadUint8())
		}
		if r.HasMore() {
			f.CorrectionState, f.ClusterTime.Correction = clustertime.CorrectionState(r.ReadUint8()), r.readCorrection()
		}
	}
	return r.Finish("heartbeat frame")
}

// Append appends the directory as a frame.
func (d *Directory) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeDirectory)
	buffer = AppendUint64(buffer, d.Version)
	for index := range d.Brokers {
		buffer = d.Brokers[index].append(buffer)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (d *Directory) Decode(body []byte) error {
	r := NewReader(body)
	d.Version, d.Brokers = r.ReadUint64(), nil
	for r.HasMore() {
		var broker NodeInfo
		broker.read(&r)
		d.Brokers = append(d.Brokers, broker)
	}
	return r.Finish("directory frame")
}
