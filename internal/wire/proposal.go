package wire

import (
	"math"
	"slices"
)

// Frames for routing and proposals use types 80 to 95.
const (
	TypeRoute Type = 80 + iota
	TypePropose
	TypeResult
	TypeUnlinkedBrokers
	TypeProxyRoute
	TypeProxiedPropose
	TypeSlowBrokers
)

// Route tells gateways who serves a shard. A broker announces the shards that it leads on each new
// session and after each change, in order of (Generation, Term, Version).
//
// A replica that has no leader announces a Route with Leader = 0 and Version = 0, so that gateways can
// still read from it. Within a generation, such a route replaces only one whose leader is its sender
// or is unreachable, and its term orders nothing.
type Route struct {
	Shard      ShardID
	Generation Generation
	Term       uint64
	Version    uint32
	Leader     NodeID
	// CommitPoints are the brokers that learn of a commit first. The first of them is the best to open a
	// feed on: the others get their entries in batches unless they have a feed.
	CommitPoints []NodeID
	// Replicas are all brokers that may hold retained messages, including those of the previous generation.
	Replicas []NodeID
	// ArchiveHolders are the brokers that may store unexpired messages of earlier generations.
	ArchiveHolders []NodeID
	// CatalogEpoch counts the rebuilds of the catalog whose table the sender follows.
	CatalogEpoch uint32
}

// HasArchives reports whether the route has ArchiveHolders.
func (f *Route) HasArchives() bool { return len(f.ArchiveHolders) > 0 }

// HasSameSources reports whether readers ask the same brokers for the same generations under both routes.
func (f *Route) HasSameSources(other *Route) bool {
	return slices.Equal(f.Replicas, other.Replicas) && slices.Equal(f.ArchiveHolders, other.ArchiveHolders) &&
		f.CatalogEpoch == other.CatalogEpoch
}

// FirstGeneration is the lowest generation. A read from its start continues in the oldest generation that any broker
// stores, as a read after a loss does.
const FirstGeneration Generation = 1

// BeforeLatestArchived is a Fetch.After that no message has. With AcceptLoss, it reads a topic's newest archived message.
var BeforeLatestArchived = Position{Epoch: MakeEpoch(FirstGeneration, 0), Sequence: math.MaxUint64}

// Append appends the frame.
func (f *Route) Append(buffer []byte) []byte { return f.appendFrame(buffer, TypeRoute) }

func (f *Route) appendFrame(buffer []byte, frameType Type) []byte {
	buffer, start := BeginFrame(buffer, frameType)
	buffer = AppendUint64(AppendUint32(AppendUint16(buffer, uint16(f.Shard)), uint32(f.Generation)), f.Term)
	buffer = AppendUint64(AppendUint32(buffer, f.Version), uint64(f.Leader))
	buffer = appendIDs(appendIDs(buffer, f.CommitPoints), f.Replicas)
	if f.HasArchives() || f.CatalogEpoch != 0 {
		buffer = AppendUint32(appendIDs(buffer, f.ArchiveHolders), f.CatalogEpoch)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body. It reuses the capacity of the frame's lists.
func (f *Route) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation, f.Term = ShardID(r.ReadUint16()), Generation(r.ReadUint32()), r.ReadUint64()
	f.Version, f.Leader = r.ReadUint32(), NodeID(r.ReadUint64())
	f.CommitPoints, f.Replicas = readIDs(&r, f.CommitPoints), readIDs(&r, f.Replicas)
	f.ArchiveHolders, f.CatalogEpoch = f.ArchiveHolders[:0], 0
	if r.HasMore() {
		f.ArchiveHolders, f.CatalogEpoch = readIDs(&r, f.ArchiveHolders), r.ReadUint32()
	}
	return r.Finish("route frame")
}

// Propose asks a shard's leader to append a command. A follower forwards a gateway's as a ProxiedPropose.
type Propose struct {
	Shard      ShardID
	Generation Generation
	// Cookie is echoed in the Result. The sender never reuses one; 0 asks for no Result.
	Cookie uint64
	// Command is last, so an encoder may call Begin, append the command and call EndFrame.
	Command []byte
}

// Begin appends the frame up to its command.
func (f *Propose) Begin(buffer []byte) (extended []byte, start int) {
	buffer, start = BeginFrame(buffer, TypePropose)
	return AppendUint64(AppendUint32(AppendUint16(buffer, uint16(f.Shard)), uint32(f.Generation)), f.Cookie), start
}

// Append appends the frame.
func (f *Propose) Append(buffer []byte) []byte {
	buffer, start := f.Begin(buffer)
	return EndFrame(append(buffer, f.Command...), start)
}

// Decode parses the frame's body.
func (f *Propose) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation, f.Cookie = ShardID(r.ReadUint16()), Generation(r.ReadUint32()), r.ReadUint64()
	f.Command = r.ReadRest()
	return r.Finish("propose frame")
}

// Result answers a Propose. The leader sends a refusal, and a commit point the outcome of the
// committed command. A Result can be lost, and it can arrive twice.
type Result struct {
	Cookie uint64
	Status Status
	// Position is that of a publish, or the head after a touch. For other commands, its two words encode a
	// RecordVersion, a ShardCursor or a PurgeResult, to which the receiver converts it.
	Position Position
	// Value is the answer to a CommandRecord.
	Value []byte
}

// Append appends the frame.
func (f *Result) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeResult)
	buffer = AppendPosition(append(AppendUint64(buffer, f.Cookie), byte(f.Status)), f.Position)
	return EndFrame(append(buffer, f.Value...), start)
}

// Decode parses the frame's body.
func (f *Result) Decode(body []byte) error {
	r := NewReader(body)
	f.Cookie, f.Status, f.Position, f.Value = r.ReadUint64(), Status(r.ReadUint8()), r.ReadPosition(), r.ReadRest()
	return r.Finish("result frame")
}
