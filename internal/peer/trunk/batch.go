package trunk

import (
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxBatchBytes limits a frame on a trunk, also after decompression. A paced queue flushes far below it.
	maxBatchBytes = 256 << 10
	// A heartbeat waits for those of the host's other nodes, which tick together, so that they share a packet.
	// Their ticks take longer the more hosts they have sessions with.
	heartbeatDelayPerHost = 350 * time.Microsecond
	minHeartbeatDelay     = 2 * time.Millisecond
	maxHeartbeatDelay     = 8 * time.Millisecond
)

// batchWindow counts the batches of a trunk, modulo 2^32.
type batchWindow struct {
	sentCount, acknowledgedCount uint32
	receivedCount, reportedCount uint32
}

func (w *batchWindow) isAcknowledgmentDue() bool {
	return w.receivedCount-w.reportedCount >= link.MaxInFlightWriteCount/2
}

// countInFlight is 0 while an acknowledgment is due, or both owners could wait for each other.
func (w *batchWindow) countInFlight() int {
	if w.isAcknowledgmentDue() {
		return 0
	}
	return int(w.sentCount - w.acknowledgedCount)
}

// appendEmptyChunk appends a chunk that its receiver ignores, because no tunnel has channel 0.
func appendEmptyChunk(buffer []byte) []byte { return new(wire.Chunk).Append(buffer) }

// commit queues the chunks that the caller appended to the result of c.queue.Buffer.
func (c *connection) commit(buffer []byte, urgency wire.ChunkUrgency) {
	switch urgency {
	case wire.ChunkDeferred:
		c.queue.Commit(buffer, stream.Deferred)
	case wire.ChunkHeartbeat:
		delay := time.Duration(len(c.trunks.getFleet().machines)) * heartbeatDelayPerHost
		c.queue.CommitAfter(buffer, stream.Immediate, min(max(delay, minHeartbeatDelay), maxHeartbeatDelay))
	default:
		c.queue.Commit(buffer, stream.Immediate)
	}
}

func (c *connection) sendBatch(chunks []byte, urgency stream.Urgency) {
	t := c.trunks
	batch := wire.TrunkBatch{Clock: t.clock.Now, Echo: c.remoteClock, ReceivedCount: c.window.receivedCount, Chunks: chunks}
	c.window.sentCount++
	c.window.reportedCount = c.window.receivedCount
	c.queue.SetInFlightCount(c.window.countInFlight())
	if c.queue.ShouldCompress(len(chunks)) {
		t.owner.compressed = s2.Encode(t.owner.compressed, chunks)
		if len(t.owner.compressed) < len(chunks) {
			batch.IsCompressed, batch.Chunks = true, t.owner.compressed
		}
	}
	t.statistics.BatchedBytes += uint64(len(chunks))
	t.statistics.SavedBytes += uint64(len(chunks) - len(batch.Chunks))
	c.conn.Commit(batch.Append(c.conn.Buffer(len(batch.Chunks))), urgency)
	c.sentAt = t.clock.GetRunningTime()
}

func (c *connection) handleBatch(body []byte) error {
	t := c.trunks
	var batch wire.TrunkBatch
	if err := batch.Decode(body); err != nil {
		return err
	}
	chunks, err := t.decompressChunks(&batch)
	if err != nil {
		return err
	}
	c.window.receivedCount++
	c.window.acknowledgedCount = batch.ReceivedCount
	c.queue.SetInFlightCount(c.window.countInFlight())
	if c.window.isAcknowledgmentDue() {
		c.commit(appendEmptyChunk(c.queue.Buffer(0)), wire.ChunkImmediate)
	}
	c.remoteClock = batch.Clock
	c.route.networkDelay = c.delay.AddReading(t.clock.Now, batch.Clock, batch.Echo)
	for len(chunks) > 0 {
		var chunk wire.Chunk
		chunkBytes, err := chunk.DecodePrefix(chunks)
		if err != nil {
			return err
		}
		if chunk.Destination == 0 {
			t.receiveChunk(c.route, &chunk)
		} else {
			t.forwardInput(chunk.Destination, &wire.TrunkInput{Trunk: c.info.ID, NetworkDelay: c.route.networkDelay, Chunk: chunks[:chunkBytes]})
		}
		chunks = chunks[chunkBytes:]
	}
	return nil
}

// decompressChunks returns bytes that are valid until its next call.
func (t *Trunks) decompressChunks(batch *wire.TrunkBatch) ([]byte, error) {
	if !batch.IsCompressed {
		return batch.Chunks, nil
	}
	// Decode reports a malformed length.
	if decodedBytes, _ := s2.DecodedLen(batch.Chunks); decodedBytes > maxBatchBytes {
		return nil, fmt.Errorf("a batch decompresses to %d bytes, above the limit of %d bytes", decodedBytes, maxBatchBytes)
	}
	chunks, err := s2.Decode(t.owner.decompressed, batch.Chunks)
	if err != nil {
		return nil, fmt.Errorf("decompress a batch of %d bytes: %w", len(batch.Chunks), err)
	}
	t.owner.decompressed = chunks
	return chunks, nil
}
