package wire

import "encoding/binary"

// MaxChunkHeaderBytes bounds the encoded size of a Chunk without its Data.
const MaxChunkHeaderBytes = 9 * binary.MaxVarintLen64

// TunnelEndID names one end of a tunnel within its node. It is never 0 and never reused.
type TunnelEndID uint64

// ChunkKind is the meaning of a Chunk.
type ChunkKind uint8

const (
	// ChunkData continues the bytes of its channel.
	ChunkData ChunkKind = iota
	// ChunkAcknowledgingData is ChunkData with the field Acknowledged.
	ChunkAcknowledgingData
	// ChunkAttach gives a channel to one direction of a tunnel, whose bytes continue there from Offset.
	ChunkAttach
	// ChunkReset ends a tunnel.
	ChunkReset

	chunkKindBits = 2
)

// Chunk is the unit that a trunk carries. It is no frame: most chunks hold one small frame, so their header has
// variable-length fields and takes about 5 bytes.
type Chunk struct {
	Destination, Source EndpointHandle
	Kind                ChunkKind
	// Channel is unique among the chunks from Source to Destination in one trunk.
	Channel uint64
	// Acknowledged counts the bytes received in the other direction. ChunkData lacks it.
	Acknowledged uint64

	// Only ChunkAttach and ChunkReset have these. ReceiverEnd is 0 until the sender has heard from that end.
	SenderEnd, ReceiverEnd TunnelEndID
	// AttachCount orders the attachments of one direction, which can arrive through different trunks.
	AttachCount, Offset uint64

	Data []byte
}

// Append appends the chunk.
func (c *Chunk) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(c.Destination))
	buffer = binary.AppendUvarint(buffer, uint64(c.Source))
	buffer = binary.AppendUvarint(buffer, c.Channel<<chunkKindBits|uint64(c.Kind))
	if c.Kind != ChunkData {
		buffer = binary.AppendUvarint(buffer, c.Acknowledged)
	}
	if c.Kind >= ChunkAttach {
		for _, value := range [...]uint64{uint64(c.SenderEnd), uint64(c.ReceiverEnd), c.AttachCount, c.Offset} {
			buffer = binary.AppendUvarint(buffer, value)
		}
	}
	return append(binary.AppendUvarint(buffer, uint64(len(c.Data))), c.Data...)
}

// DecodePrefix parses the first chunk of data, and returns its encoded size.
func (c *Chunk) DecodePrefix(data []byte) (chunkBytes int, err error) {
	r := NewReader(data)
	c.Destination, c.Source = EndpointHandle(r.ReadUvarint()), EndpointHandle(r.ReadUvarint())
	channelAndKind := r.ReadUvarint()
	c.Channel, c.Kind = channelAndKind>>chunkKindBits, ChunkKind(channelAndKind%(1<<chunkKindBits))
	if c.Kind != ChunkData {
		c.Acknowledged = r.ReadUvarint()
	}
	if c.Kind >= ChunkAttach {
		c.SenderEnd, c.ReceiverEnd = TunnelEndID(r.ReadUvarint()), TunnelEndID(r.ReadUvarint())
		c.AttachCount, c.Offset = r.ReadUvarint(), r.ReadUvarint()
	}
	c.Data = r.ReadBytes(int(r.ReadUvarint()))
	return r.offset, r.Finish("chunk")
}
