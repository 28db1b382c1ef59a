package topic

import (
	"container/heap"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A record with a wire.Hold is in one of two states:
//
//	State     expiresAt      Leaves it by
//	active    stream.Never   wire.CommandHolderLost, to lapsed
//	lapsed    a log time     its expiry, or a wire.CommandReclaim that lists it, to active
//
// Each write replaces the hold, and a wire.CommandReclaim that omits it removes it. Neither command changes the
// record's version, so the holder's next conditional write succeeds. The leader decides when a gateway is lost
// (broker/holders.go).

// recordHold is zero in a record that nobody holds.
type recordHold struct {
	wire.Hold
	// heldAt is the log time of the last write or wire.CommandReclaim.
	heldAt time.Duration
	// timeToLive counts from the end of the hold.
	timeToLive time.Duration
}

// holder has the records that name one gateway.
type holder struct {
	bySerial map[uint64]*keyedRecord
	// digest covers the active holds.
	digest wire.HoldDigest
}

func (r *keyedRecord) isHoldActive() bool { return r.hold.Node != 0 && r.expiresAt == stream.Never }

// setHold prepares a record that command writes at the log time now.
func (r *keyedRecord) setHold(command *wire.RecordCommand, now time.Duration) {
	r.hold = recordHold{}
	if command.Hold.Node != 0 {
		r.hold = recordHold{command.Hold, now, time.Duration(command.TimeToLiveMillis) * time.Millisecond}
		r.expiresAt = stream.Never
	}
}

// isValidHold rejects a hold that another key has.
func (s *Shard) isValidHold(command *wire.RecordCommand) bool {
	if command.Hold.Node == 0 {
		return true
	}
	held := s.records.findHeld(command.Hold)
	return held == nil || held.key == string(command.Key)
}

func (s *recordSet) findHeld(hold wire.Hold) *keyedRecord {
	if found := s.holders[hold.Node]; found != nil {
		return found.bySerial[hold.Serial]
	}
	return nil
}

func (s *recordSet) indexHold(record *keyedRecord) {
	node := record.hold.Node
	if node == 0 {
		return
	}
	if s.holders == nil {
		s.holders = make(map[wire.NodeID]*holder)
	}
	if s.holders[node] == nil {
		s.holders[node] = &holder{bySerial: make(map[uint64]*keyedRecord)}
	}
	s.holders[node].bySerial[record.hold.Serial] = record
	if record.isHoldActive() {
		s.holders[node].digest.Toggle(record.hold.Serial)
	}
}

func (s *recordSet) unindexHold(record *keyedRecord) {
	found := s.holders[record.hold.Node]
	if found == nil {
		return
	}
	if record.isHoldActive() {
		found.digest.Toggle(record.hold.Serial)
	}
	if delete(found.bySerial, record.hold.Serial); len(found.bySerial) == 0 {
		delete(s.holders, record.hold.Node)
	}
}

// changeHold changes record in place. The order of the calls determines that of a snapshot.
func (s *Shard) changeHold(record *keyedRecord, hold recordHold, expiresAt time.Duration) {
	s.records.unindexHold(record)
	record.hold, record.expiresAt = hold, expiresAt
	s.records.indexHold(record)
	heap.Fix(&s.records.queue, record.queueIndex)
	s.history.add(record.version, uint64(expiresAt))
}

// GetHoldDigest returns the digest of the active holds of node.
func (s *Shard) GetHoldDigest(node wire.NodeID) wire.HoldDigest {
	if found := s.records.holders[node]; found != nil {
		return found.digest
	}
	return 0
}

// ListHolders iterates over the gateways with an active hold, in no order.
func (s *Shard) ListHolders() iter.Seq[wire.NodeID] {
	return func(yield func(wire.NodeID) bool) {
		for node, next := range s.records.holders {
			if next.digest != 0 && !yield(node) {
				return
			}
		}
	}
}

// BuildHolderLoss returns the commands that end the holds of node at logTime. Each is short enough for one pause.
func (s *Shard) BuildHolderLoss(node wire.NodeID, logTime time.Duration) (commands [][]byte) {
	serials := s.selectHolds(node, func(record *keyedRecord) bool { return record.canLapse(logTime) })
	for part := range slices.Chunk(serials, sweepBatchCount) {
		commands = append(commands, (&wire.HoldList{Kind: wire.CommandHolderLost, Node: node, Serials: part}).Append(nil))
	}
	return commands
}

// selectHolds returns the sorted serials of the records of node that match.
func (s *Shard) selectHolds(node wire.NodeID, isMatch func(record *keyedRecord) bool) (serials []uint64) {
	if found := s.records.holders[node]; found != nil {
		for record := range maps.Values(found.bySerial) {
			if isMatch(record) {
				serials = append(serials, record.hold.Serial)
			}
		}
	}
	slices.Sort(serials)
	return serials
}

// canLapse spares a record whose gateway has returned between the leader's decision and its command.
func (r *keyedRecord) canLapse(logTime time.Duration) bool {
	return r.isHoldActive() && logTime-r.hold.heldAt >= wire.HolderTimeout
}

func (s *Shard) applyHolderLost(command []byte) wire.Status {
	var lost wire.HoldList
	if lost.Decode(command) != nil {
		return wire.StatusInvalid
	}
	for _, serial := range lost.Serials {
		if record := s.records.findHeld(wire.Hold{Node: lost.Node, Serial: serial}); record != nil && record.canLapse(s.now) {
			s.changeHold(record, record.hold, s.now+record.hold.timeToLive)
		}
	}
	s.updateDeadline()
	return wire.StatusAcknowledged
}

func (s *Shard) applyReclaim(command []byte) (wire.Status, wire.Position, []byte) {
	var listed wire.HoldList
	if listed.Decode(command) != nil {
		return wire.StatusInvalid, wire.Position{}, nil
	}
	isOmitted := func(record *keyedRecord) bool {
		return record.hold.Serial <= listed.LastSerial && !listed.Contains(record.hold.Serial)
	}
	for _, serial := range s.selectHolds(listed.Node, isOmitted) {
		record := s.records.findHeld(wire.Hold{Node: listed.Node, Serial: serial})
		s.changeHold(record, recordHold{}, min(record.expiresAt, s.now+record.hold.timeToLive))
	}
	missing := wire.HoldList{Kind: listed.Kind, Node: listed.Node}
	for _, serial := range listed.Serials {
		record := s.records.findHeld(wire.Hold{Node: listed.Node, Serial: serial})
		if record == nil || record.expiresAt <= s.now {
			missing.Serials = append(missing.Serials, serial)
			continue
		}
		if record.hold.heldAt = s.now; !record.isHoldActive() {
			s.changeHold(record, record.hold, stream.Never)
		}
	}
	s.updateDeadline()
	return wire.StatusAcknowledged, wire.Position{}, missing.Append(nil)
}

// append precedes the key of an encoded record. A hold starts like an empty key, which no record has, so that
// the other records keep the encoding of version 5.
func (h *recordHold) append(buffer []byte) []byte {
	if h.Node == 0 {
		return buffer
	}
	return appendTime(appendTime(h.Append(wire.AppendUint16(buffer, 0)), h.heldAt), h.timeToLive)
}

func readHoldAndKey(r *wire.Reader) (hold recordHold, key string) {
	if key = r.ReadString(); key != "" {
		return hold, key
	}
	hold = recordHold{Hold: r.ReadHold(), heldAt: readTime(r), timeToLive: readTime(r)}
	return hold, r.ReadString()
}
