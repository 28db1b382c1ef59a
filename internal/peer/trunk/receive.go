package trunk

import (
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

var errReset = errors.New("the node closed the tunnel")

// tunnelInput is the receiving half of a tunnel.
type tunnelInput struct {
	// path and channel are those of the latest attachment. The sender has repeated the chunks of earlier ones.
	path                 *path
	channel, attachCount uint64
	// The channel's next byte has channelOffset. That is below receivedOffset while bytes are repeated.
	channelOffset, receivedOffset uint64
	// reportedOffset is the latest acknowledgment.
	reportedOffset uint64
	// networkDelay is that of the route when the latest bytes arrived.
	networkDelay time.Duration
	// partialFrame holds what the session has not consumed.
	partialFrame []byte
}

func (i *tunnelInput) countUnreportedBytes() uint64 { return i.receivedOffset - i.reportedOffset }

func (i *tunnelInput) reportOffset() uint64 {
	i.reportedOffset = i.receivedOffset
	return i.reportedOffset
}

func (t *Trunks) receiveChunk(r *route, chunk *wire.Chunk) {
	p := r.findPath(chunk.Source)
	if p == nil {
		return
	}
	switch chunk.Kind {
	case wire.ChunkAttach:
		t.receiveAttach(p, chunk)
	case wire.ChunkReset:
		if tunnel := p.node.findTunnel(chunk); tunnel != nil {
			tunnel.release()
			tunnel.fail(errReset)
		}
	default:
		for _, tunnel := range p.node.tunnels {
			if tunnel.input.path == p && tunnel.input.channel == chunk.Channel {
				tunnel.receiveData(chunk)
				return
			}
		}
	}
}

// findTunnel matches both ends as far as they are known, so that the bytes of two sessions are never joined.
func (n *remoteNode) findTunnel(chunk *wire.Chunk) *tunnel {
	for _, t := range n.tunnels {
		isSender, isReceiver := t.remoteEnd == chunk.SenderEnd, t.ownEnd == chunk.ReceiverEnd
		if isReceiver && (isSender || t.remoteEnd == 0) || isSender && chunk.ReceiverEnd == 0 {
			return t
		}
	}
	return nil
}

func (t *Trunks) receiveAttach(p *path, chunk *wire.Chunk) {
	tunnel := p.node.findTunnel(chunk)
	if tunnel == nil && chunk.ReceiverEnd == 0 && chunk.SenderEnd > p.node.lastAcceptedEnd {
		p.node.lastAcceptedEnd = chunk.SenderEnd
		tunnel = t.openTunnel(p.node, chunk.SenderEnd, t.links.AcceptTunnel)
	}
	switch {
	case tunnel == nil:
		p.sendChunk(&wire.Chunk{Kind: wire.ChunkReset, SenderEnd: chunk.ReceiverEnd, ReceiverEnd: chunk.SenderEnd}, wire.ChunkImmediate)
	case chunk.AttachCount <= tunnel.input.attachCount:
		// A later attachment has overtaken this one.
	case chunk.Offset > tunnel.input.receivedOffset:
		tunnel.fail(fmt.Errorf("a tunnel continues at offset %d, but receivedOffset=%d", chunk.Offset, tunnel.input.receivedOffset))
	default:
		input := &tunnel.input
		input.path, input.channel = p, chunk.Channel
		input.attachCount, input.channelOffset = chunk.AttachCount, chunk.Offset
		tunnel.remoteEnd = chunk.SenderEnd
		tunnel.receiveData(chunk)
	}
}

// receiveData acknowledges bytes on arrival, since a frame may be far larger than the credit.
func (t *tunnel) receiveData(chunk *wire.Chunk) {
	if chunk.Kind != wire.ChunkData {
		if err := t.acknowledge(chunk.Acknowledged); err != nil {
			t.fail(err)
			return
		}
	}
	input, dataBytes := &t.input, uint64(len(chunk.Data))
	data := chunk.Data[min(input.receivedOffset-input.channelOffset, dataBytes):]
	input.channelOffset += dataBytes
	if len(data) == 0 {
		return
	}
	input.receivedOffset = input.channelOffset
	input.networkDelay = input.path.route.networkDelay
	if input.countUnreportedBytes() >= promptAcknowledgmentBytes {
		t.scheduleFlush(wire.ChunkImmediate)
	}
	if len(input.partialFrame) == 0 {
		input.partialFrame = append(input.partialFrame, data[t.session.HandleData(data):]...)
		return
	}
	input.partialFrame = append(input.partialFrame, data...)
	if consumedBytes := t.session.HandleData(input.partialFrame); consumedBytes > 0 {
		input.partialFrame = discardPrefix(input.partialFrame, consumedBytes)
	}
}
