package wire

import (
	"time"
)

// Frames of trunks (package trunk). The first three travel on a trunk's connection, the next four on the rings of its
// owner, and the last on a session between a broker and a gateway.
const (
	TypeTrunkOpen Type = 200 + iota
	TypeTrunkEndpoints
	TypeTrunkBatch
	TypeTrunkRoute
	TypeTrunkClosed
	TypeTrunkOutput
	TypeTrunkInput
	TypeTrunkAdvice
)

// TrunkID is random, and names one trunk on both of its hosts.
type TrunkID uint64

// TrunkInfo describes a trunk.
type TrunkInfo struct {
	ID TrunkID
	// Slot is the trunk's index among those between its two hosts.
	Slot uint16
	// Generation exceeds that of the trunk that this one replaces.
	Generation uint32
}

func (t *TrunkInfo) append(buffer []byte) []byte {
	return AppendUint32(AppendUint16(AppendUint64(buffer, uint64(t.ID)), t.Slot), t.Generation)
}

func (t *TrunkInfo) read(r *Reader) {
	t.ID = TrunkID(r.ReadUint64())
	t.Slot = r.ReadUint16()
	t.Generation = r.ReadUint32()
}

// TrunkOpen answers the Handshake of a dialed node, and makes the connection a trunk instead of a session.
type TrunkOpen struct {
	TrunkInfo
	ClusterID uint64
	Sender    NodeInfo
}

// Append appends the frame.
func (f *TrunkOpen) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTrunkOpen)
	return EndFrame(f.Sender.append(AppendUint64(f.append(buffer), f.ClusterID)), start)
}

// Decode parses the frame's body.
func (f *TrunkOpen) Decode(body []byte) error {
	r := NewReader(body)
	f.read(&r)
	f.ClusterID = r.ReadUint64()
	f.Sender.read(&r)
	return r.Finish("trunk open frame")
}

// EndpointHandle is an owner's short name for one of its ring sessions, or 0 for the owner. It is never reused.
type EndpointHandle uint32

// Endpoint is a node that a trunk reaches.
type Endpoint struct {
	Handle EndpointHandle
	Node   NodeID
}

// TrunkEndpoints lists all endpoints on the sender's host.
type TrunkEndpoints struct{ Endpoints []Endpoint }

// Append appends the frame.
func (f *TrunkEndpoints) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTrunkEndpoints)
	return EndFrame(appendEndpoints(buffer, f.Endpoints), start)
}

// Decode parses the frame's body.
func (f *TrunkEndpoints) Decode(body []byte) error {
	r := NewReader(body)
	f.Endpoints = readEndpoints(&r)
	return r.Finish("trunk endpoints frame")
}

func appendEndpoints(buffer []byte, endpoints []Endpoint) []byte {
	for _, endpoint := range endpoints {
		buffer = AppendUint64(AppendUint32(buffer, uint32(endpoint.Handle)), uint64(endpoint.Node))
	}
	return buffer
}

func readEndpoints(r *Reader) (endpoints []Endpoint) {
	for r.HasMore() {
		endpoints = append(endpoints, Endpoint{Handle: EndpointHandle(r.ReadUint32()), Node: NodeID(r.ReadUint64())})
	}
	return endpoints
}

// TrunkBatch carries the chunks of one write.
type TrunkBatch struct {
	// Clock and Echo are as in a Heartbeat. They measure the delay of the network, without the wait for the batch.
	Clock, Echo time.Duration
	// ReceivedCount is the number of batches that the sender has received, modulo 2^32.
	ReceivedCount uint32
	// IsCompressed means that Chunks is an S2 block.
	IsCompressed bool
	Chunks       []byte
}

// Append appends the frame.
func (f *TrunkBatch) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTrunkBatch)
	buffer = AppendUint64(AppendUint64(buffer, uint64(f.Clock)), uint64(f.Echo))
	return EndFrame(append(AppendBool(AppendUint32(buffer, f.ReceivedCount), f.IsCompressed), f.Chunks...), start)
}

// Decode parses the frame's body.
func (f *TrunkBatch) Decode(body []byte) error {
	r := NewReader(body)
	f.Clock, f.Echo = time.Duration(r.ReadUint64()), time.Duration(r.ReadUint64())
	f.ReceivedCount, f.IsCompressed = r.ReadUint32(), r.ReadBool()
	f.Chunks = r.ReadRest()
	return r.Finish("trunk batch frame")
}

// TrunkRoute tells a sibling of the owner which nodes a trunk reaches.
type TrunkRoute struct {
	TrunkInfo
	RemoteOwner NodeInfo
	// ReceiverHandle is the Source of the receiver's chunks.
	ReceiverHandle  EndpointHandle
	RemoteEndpoints []Endpoint
}

// Append appends the frame.
func (f *TrunkRoute) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTrunkRoute)
	buffer = AppendUint32(f.RemoteOwner.append(f.append(buffer)), uint32(f.ReceiverHandle))
	return EndFrame(appendEndpoints(buffer, f.RemoteEndpoints), start)
}

// Decode parses the frame's body.
func (f *TrunkRoute) Decode(body []byte) error {
	r := NewReader(body)
	f.read(&r)
	f.RemoteOwner.read(&r)
	f.ReceiverHandle = EndpointHandle(r.ReadUint32())
	f.RemoteEndpoints = readEndpoints(&r)
	return r.Finish("trunk route frame")
}

// TrunkClosed withdraws a TrunkRoute.
type TrunkClosed struct{ Trunk TrunkID }

// Append appends the frame.
func (f *TrunkClosed) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTrunkClosed)
	return EndFrame(AppendUint64(buffer, uint64(f.Trunk)), start)
}

// Decode parses the frame's body.
func (f *TrunkClosed) Decode(body []byte) error {
	r := NewReader(body)
	f.Trunk = TrunkID(r.ReadUint64())
	return r.Finish("trunk closed frame")
}

// ChunkUrgency says how long a chunk may wait for others to share its packet. A higher value waits less.
type ChunkUrgency uint8

// The values of ChunkUrgency.
const (
	ChunkDeferred ChunkUrgency = iota
	ChunkHeartbeat
	ChunkImmediate
)

// TrunkOutput passes a chunk to the owner of a trunk.
type TrunkOutput struct {
	Trunk   TrunkID
	Urgency ChunkUrgency
	// Chunk is encoded.
	Chunk []byte
}

// AppendTrunkOutput appends a TrunkOutput frame.
func AppendTrunkOutput(buffer []byte, trunk TrunkID, urgency ChunkUrgency, chunk *Chunk) []byte {
	buffer, start := BeginFrame(buffer, TypeTrunkOutput)
	return EndFrame(chunk.Append(append(AppendUint64(buffer, uint64(trunk)), byte(urgency))), start)
}

// Decode parses the frame's body.
func (f *TrunkOutput) Decode(body []byte) error {
	r := NewReader(body)
	f.Trunk, f.Urgency = TrunkID(r.ReadUint64()), ChunkUrgency(r.ReadUint8())
	f.Chunk = r.ReadRest()
	return r.Finish("trunk output frame")
}

// TrunkInput passes a chunk from the owner of a trunk to its destination.
type TrunkInput struct {
	Trunk TrunkID
	// NetworkDelay is the time that the chunk's batch has waited in queues.
	NetworkDelay time.Duration
	// Chunk is encoded.
	Chunk []byte
}

// Append appends the frame.
func (f *TrunkInput) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTrunkInput)
	buffer = AppendUint64(AppendUint64(buffer, uint64(f.Trunk)), uint64(f.NetworkDelay))
	return EndFrame(append(buffer, f.Chunk...), start)
}

// Decode parses the frame's body.
func (f *TrunkInput) Decode(body []byte) error {
	r := NewReader(body)
	f.Trunk, f.NetworkDelay = TrunkID(r.ReadUint64()), time.Duration(r.ReadUint64())
	f.Chunk = r.ReadRest()
	return r.Finish("trunk input frame")
}

// TrunkAdvice tells a gateway what only a broker knows, since brokers link with every node.
type TrunkAdvice struct {
	// TrunkCount is the number of trunks that the gateway's host should have with each host of brokers.
	TrunkCount uint16
	// Gateways are those on the receiver's machine. Only their IDs and addresses are encoded.
	Gateways []*NodeInfo
}

// Append appends the frame.
func (f *TrunkAdvice) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeTrunkAdvice)
	buffer = AppendUint16(buffer, f.TrunkCount)
	for _, gateway := range f.Gateways {
		buffer = AppendBytes16(AppendUint64(buffer, uint64(gateway.ID)), gateway.Address)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *TrunkAdvice) Decode(body []byte) error {
	r := NewReader(body)
	f.TrunkCount, f.Gateways = r.ReadUint16(), nil
	for r.HasMore() {
		f.Gateways = append(f.Gateways, &NodeInfo{ID: NodeID(r.ReadUint64()), Address: r.ReadString()})
	}
	return r.Finish("trunk advice frame")
}
