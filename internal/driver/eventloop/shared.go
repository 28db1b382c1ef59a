package eventloop

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// keyBytes are hashed at each end of a payload. A lookup compares all bytes, so a collision only costs a copy.
const keyBytes = 256

// sharedPayload is the one copy of a large payload, to which the chunks of any number of send queues refer.
type sharedPayload struct {
	storage        *chunk
	table          payloadTable
	key            uint64
	referenceCount int
}

// payloadTable finds shared payloads by their content, so the tiers need not know which deliveries are equal.
type payloadTable map[uint64]*sharedPayload

// findOrCopy returns a payload that equals data. The caller must add a reference.
func (t payloadTable) findOrCopy(data []byte) *sharedPayload {
	edgeBytes := min(keyBytes, len(data))
	key := xxhash.Sum64(data[:edgeBytes]) + 3*xxhash.Sum64(data[len(data)-edgeBytes:]) + uint64(len(data))
	payload := t[key]
	if payload == nil || !bytes.Equal(payload.storage.data, data) {
		payload = &sharedPayload{storage: appendToChunk(nil, data), table: t, key: key}
		t[key] = payload
	}
	return payload
}

// addReference returns the memory that the reference has caused to be allocated.
func (p *sharedPayload) addReference() (allocatedBytes int) {
	p.referenceCount++
	if p.referenceCount > 1 {
		return 0
	}
	return cap(p.storage.data)
}

// removeReference returns the memory that has been freed.
func (p *sharedPayload) removeReference() (freedBytes int) {
	p.referenceCount--
	if p.referenceCount > 0 {
		return 0
	}
	if p.table[p.key] == p {
		delete(p.table, p.key)
	}
	freedBytes = cap(p.storage.data)
	releaseChunk(p.storage)
	return freedBytes
}

// pushShared queues a copy of header and a reference to payload.
func (q *sendQueue) pushShared(header []byte, payload *sharedPayload) {
	if !q.hasCapacity(len(header)) {
		// Another shared payload is likely to follow, so a larger chunk would stay empty.
		q.appendChunk(acquireChunk(len(header)))
	}
	q.push(header)
	// The capacity is clipped so that reserve appends nothing to the shared bytes.
	data := slices.Clip(payload.storage.data)
	q.linkChunk(&chunk{data: data, shared: payload})
	q.byteCount += len(data)
	q.charge(len(data), payload.addReference())
}

// CommitShared implements stream.PayloadSharer.
func (c *conn) CommitShared(header, payload []byte, urgency stream.Urgency) {
	if c.closing {
		c.abandonedBytes += len(header) + len(payload)
		return
	}
	l := c.loop
	if l.payloads == nil {
		l.payloads = make(payloadTable)
	}
	c.queue.pushShared(header, l.payloads.findOrCopy(payload))
	c.Commit(c.queue.tail.data, urgency)
}
