package mqtt

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// A fan-out can leave one message waiting on each of its connections, in the backlog or for a save. They share one
// copy. As in the driver's send queues, each principal is charged for its size, and the gateway's buffers only once.

// minCountedBytes is the size from which a copy has a reference count. The buffers are charged for a smaller one each
// time.
const minCountedBytes = 512

// countedCopy is an entry of a copyTable.
type countedCopy struct {
	data           []byte
	hash           uint64
	referenceCount int
}

// copyTable finds the copies by their content.
type copyTable struct {
	byHash map[uint64]*countedCopy
	// last saves the connections of one fan-out the hash, and lastUncounted the allocation.
	last          *countedCopy
	lastUncounted []byte
}

func (t *copyTable) findOrCopy(data []byte) *countedCopy {
	if t.last != nil && bytes.Equal(t.last.data, data) {
		return t.last
	}
	if t.byHash == nil {
		t.byHash = make(map[uint64]*countedCopy)
	}
	hash := xxhash.Sum64(data)
	if t.last = t.byHash[hash]; t.last == nil || !bytes.Equal(t.last.data, data) {
		t.last = &countedCopy{data: bytes.Clone(data), hash: hash}
		t.byHash[hash] = t.last
	}
	return t.last
}

// acquireCopy returns an immutable copy of data. The caller passes reference, which may be nil, to releaseCopy once.
func (c *client) acquireCopy(data []byte) (copied []byte, reference *countedCopy) {
	t := &c.server.copies
	if len(data) < minCountedBytes {
		if !bytes.Equal(data, t.lastUncounted) {
			t.lastUncounted = bytes.Clone(data)
		}
		return t.lastUncounted, nil
	}
	reference, allocatedBytes := t.findOrCopy(data), 0
	if reference.referenceCount++; reference.referenceCount == 1 {
		allocatedBytes = len(data)
	}
	c.countedCopyBytes += int32(len(data))
	c.ChargeBuffers(len(data), allocatedBytes)
	return reference.data, reference
}

func (c *client) releaseCopy(reference *countedCopy) {
	if reference == nil {
		return
	}
	t, freedBytes := &c.server.copies, 0
	if reference.referenceCount--; reference.referenceCount == 0 {
		t.last, freedBytes = nil, len(reference.data)
		if t.byHash[reference.hash] == reference {
			delete(t.byHash, reference.hash)
		}
	}
	c.countedCopyBytes -= int32(len(reference.data))
	c.ChargeBuffers(-len(reference.data), -freedBytes)
}

// releaseAllCopies leaves a closed connection only the origins, which the last save of its session needs.
func (o *outbox) releaseAllCopies() {
	for queued := range o.backlog.listDeliveries {
		o.client.releaseCopy(queued.reference)
		queued.content, queued.reference = nil, nil
	}
	for o.window.exactlyOnce != nil && o.window.exactlyOnce.held.Len() > 0 {
		o.client.releaseCopy(o.window.exactlyOnce.held.Pop().reference)
	}
}
