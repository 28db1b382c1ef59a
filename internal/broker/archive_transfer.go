package broker

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// A member requests an archive's snapshot from one source, one part at a time (archive_copy.go). The source encodes
// each part on request, so its archive expires nothing between the first and the last.

const (
	// maxTransferCount parts of transferPartBytes are in flight to one broker.
	maxTransferCount  = 4
	transferPartBytes = 64 << 10
	// A source ends a transfer whose next request has not arrived after transferTimeout.
	transferTimeout = 5 * time.Second
)

// stateTransfer is the member's end of a transfer. It has one request in flight.
type stateTransfer struct {
	*archiveCopy
	source  link.Session
	request wire.ArchiveStateRequest
	// received and reader are set from the first part on.
	received *shard
	reader   *topic.SnapshotReader
}

// outgoingState is the source's end.
type outgoingState struct {
	// writer is nil once it has encoded the last entry. unsent has the encoded bytes from offset on.
	writer *topic.SnapshotWriter
	unsent []byte
	offset uint64
	// revision is the archive's at the first part.
	revision    uint64
	requestedAt time.Duration
}

// continueTransfers asks for no wake-up: the replies and the sweep run Poll.
func (b *Broker) continueTransfers() {
	all := &b.copies
	if len(all.transfers)+len(all.waiting) == 0 {
		return
	}
	b.endTransfers(func(t *stateTransfer) bool { return t.source.IsClosed() || t.isObsolete() })
	for len(all.waiting) > 0 && len(all.transfers) < maxTransferCount {
		c := all.waiting[0]
		if c.mustAwaitTransfer() {
			return
		}
		all.waiting = all.waiting[1:]
		c.needsSnapshot = !c.isObsolete() && c.hasMemory() && c.startTransfer()
	}
}

// endTransfers leaves the next attempt to the sweep.
func (b *Broker) endTransfers(isEnded func(t *stateTransfer) bool) {
	b.copies.transfers = slices.DeleteFunc(b.copies.transfers, func(t *stateTransfer) bool {
		if !isEnded(t) {
			return false
		}
		if t.needsSnapshot = false; t.reader != nil {
			t.reader.Discard()
		}
		return true
	})
}

// startTransfer asks the next source of this round, and returns false if none is left.
func (c *archiveCopy) startTransfer() bool {
	b, isLost := c.heir.broker, true
	start := b.random.IntN(max(len(c.sources), 1))
	for step := range c.sources {
		node := c.sources[(start+step)%len(c.sources)]
		if slices.Contains(c.lacking, node) {
			continue
		}
		isLost = false
		if peer := b.links.GetPeer(node); peer != nil && !slices.Contains(c.deferred, node) {
			t := &stateTransfer{archiveCopy: c, source: peer}
			b.copies.transfers = append(b.copies.transfers, t)
			t.requestPart(0)
			return true
		}
	}
	if isLost && !c.isSnapshotLost {
		b.logger.Error("saved messages are lost", "shard", c.heir.id, "generation", c.generation)
	}
	if c.isSnapshotLost = isLost; !isLost {
		c.lacking = nil // They may copy it from a source that this broker cannot reach.
	}
	return false
}

func (t *stateTransfer) requestPart(offset uint64) {
	b := t.heir.broker
	b.copies.lastRequestID++
	t.request = wire.ArchiveStateRequest{
		ID: b.copies.lastRequestID, Shard: t.heir.id, Generation: t.generation, TableVersion: b.tableVersion, Offset: offset,
	}
	if offset > 0 {
		t.request.TableVersion = 0 // A later table with a purge ends the transfer.
	}
	t.source.Send(&t.request)
}

func (b *Broker) handleArchiveStateReply(peer link.Session, body []byte) error {
	var reply wire.ArchiveStateReply
	if err := reply.Decode(body); err != nil {
		return err
	}
	index := slices.IndexFunc(b.copies.transfers, func(t *stateTransfer) bool {
		return t.source == peer && t.request.ID == reply.ID && !t.isObsolete()
	})
	if index < 0 {
		return nil
	}
	t, node := b.copies.transfers[index], peer.GetInfo().ID
	var err error
	switch reply.Status {
	case wire.ArchiveStatePart:
		if err = t.readPart(&reply); err == nil && b.hasBackfillMemory(0) {
			t.requestPart(t.request.Offset + uint64(len(reply.Data)))
			return nil
		}
	case wire.ArchiveStateLastPart:
		if err = t.readPart(&reply); err == nil {
			err = t.installArchive(reply.Age)
		}
	case wire.ArchiveStateAbsent:
		t.lacking = append(t.lacking, node)
	case wire.ArchiveStateDeferred:
	}
	if err != nil {
		b.logger.Error("an archive's snapshot is invalid", "shard", t.heir.id, "node_id", node, "error", err)
	}
	b.endTransfers(func(other *stateTransfer) bool { return other == t })
	if t.deferred = append(t.deferred, node); b.findStoppedArchive(t.heir.id, t.generation) != nil {
		t.advance()
	} else {
		t.needsSnapshot, b.copies.waiting = true, append(b.copies.waiting, t.archiveCopy)
	}
	return nil
}

func (t *stateTransfer) readPart(reply *wire.ArchiveStateReply) error {
	b := t.heir.broker
	if t.received == nil {
		// The member's ID keeps the files apart from those of any earlier archive of the generation.
		t.received = &shard{broker: b, id: t.heir.id, generation: t.generation, member: t.heir.member}
		t.received.state = *topic.New(topic.Config{
			Generation: t.generation, Recreated: reply.IsRecreated, Retention: b.cluster.Retention, Pool: b.pool,
			Ledger: &b.memory.ledger,
		})
		t.reader = t.received.state.NewSnapshotReader()
	}
	t.progressAt, t.isSnapshotLost = b.clock.Now, false
	return t.reader.ReadPart(reply.Data)
}

// installArchive replaces any archive of the generation that lacks the stop.
func (t *stateTransfer) installArchive(age time.Duration) error {
	b, s, reader := t.heir.broker, t.received, t.reader
	t.reader = nil
	if err := reader.Install(); err != nil {
		return err
	}
	s.state.ReleaseInheritance()
	b.releaseArchives(s.id, func(a *archive) bool { return a.generation == s.generation })
	s.archive, s.hasLoadedMessages = &archive{shard: s, file: &saved.Header{Age: age}}, true
	s.markCopyUnsaved(0)
	b.adoptPending(s.archive, t.heir.group.GetRecord())
	return nil
}

func (b *Broker) handleArchiveStateRequest(peer link.Session, body []byte) error {
	var request wire.ArchiveStateRequest
	if err := request.Decode(body); err != nil {
		return err
	}
	reply := wire.ArchiveStateReply{ID: request.ID}
	if int(request.Shard) < len(b.shards) && request.TableVersion <= b.tableVersion {
		if a := b.findStoppedArchive(request.Shard, request.Generation); a != nil {
			a.encodeNextPart(peer, request.Offset, &reply)
		} else if !b.mayGetArchive(request.Shard, request.Generation) {
			reply.Status = wire.ArchiveStateAbsent
		}
	}
	peer.Send(&reply)
	return nil
}

// mayGetArchive reports whether a table may yet turn a state of this broker into an archive of the generation.
func (b *Broker) mayGetArchive(id wire.ShardID, generation wire.Generation) bool {
	return b.findPending(id, generation) != nil || b.findShard(id, generation) != nil
}

func (a *archive) encodeNextPart(peer link.Session, offset uint64, reply *wire.ArchiveStateReply) {
	if offset == 0 {
		if a.outgoing == nil {
			a.outgoing = map[link.Session]*outgoingState{}
		}
		a.outgoing[peer] = &outgoingState{writer: a.state.NewSnapshotWriter(), revision: a.computeRevision()}
	}
	o := a.outgoing[peer]
	if o == nil || o.offset != offset || o.revision != a.computeRevision() {
		delete(a.outgoing, peer)
		return
	}
	if o.writer != nil && len(o.unsent) < transferPartBytes {
		var isDone bool
		if o.unsent, isDone = o.writer.AppendPart(o.unsent, transferPartBytes); isDone {
			o.writer = nil
		}
	}
	partBytes := min(len(o.unsent), transferPartBytes)
	reply.Status, reply.IsRecreated, reply.Age = wire.ArchiveStatePart, a.state.IsRecreated(), a.getAge()
	reply.Data, o.unsent = o.unsent[:partBytes], o.unsent[partBytes:]
	o.offset, o.requestedAt = offset+uint64(partBytes), a.broker.clock.Now
	if o.writer == nil && len(o.unsent) == 0 {
		reply.Status = wire.ArchiveStateLastPart
		delete(a.outgoing, peer)
	}
}

// isBeingSent also ends the transfers that their members have given up.
func (a *archive) isBeingSent() bool {
	maps.DeleteFunc(a.outgoing, func(peer link.Session, o *outgoingState) bool {
		return peer.IsClosed() || a.broker.clock.Now-o.requestedAt >= transferTimeout
	})
	return len(a.outgoing) > 0
}
