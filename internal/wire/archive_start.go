package wire

// CommandStartArchives ends the time for which a generation's archives do not age. It has no body, and needs Version7.
const CommandStartArchives CommandKind = 97

// CommandCancelExpiryDelay makes the messages that a generation has stored during the load of its archives age from
// their append. It has no body, and needs Version7.
const CommandCancelExpiryDelay CommandKind = 98

// TypeArchiveLoad is a frame between brokers. It needs Version7.
const TypeArchiveLoad Type = 191

// LoadState says how much a broker has read of the files of a shard's earlier generations.
type LoadState uint8

// The values of LoadState.
const (
	// LoadRequested asks for the receiver's LoadState.
	LoadRequested LoadState = iota
	LoadRunning
	// LoadStalled means that the disk does not answer.
	LoadStalled
	// LoadEmpty means that the broker has no messages of those generations.
	LoadEmpty
	// LoadEnded means that it has read what its files have. With LoadComplete, that is all of stopped generations.
	LoadEnded
	LoadComplete
)

// ArchiveLoad is a leader's question about the archives from before its Generation, or a holder's answer.
type ArchiveLoad struct {
	Shard      ShardID
	Generation Generation
	State      LoadState
}

// Append appends the frame.
func (f *ArchiveLoad) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeArchiveLoad)
	buffer = AppendUint32(AppendUint16(buffer, uint16(f.Shard)), uint32(f.Generation))
	return EndFrame(append(buffer, byte(f.State)), start)
}

// Decode parses the frame's body.
func (f *ArchiveLoad) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation, f.State = ShardID(r.ReadUint16()), Generation(r.ReadUint32()), LoadState(r.ReadUint8())
	return r.Finish("archive load frame")
}
