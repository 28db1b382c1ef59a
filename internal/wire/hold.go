package wire

import (
	"slices"
	"time"
)

// A gateway holds the records of its open MQTT connections, so that it need not renew them. A held record does not
// expire. Its time to live starts when the hold ends: because the gateway has been silent for MaxHolderSilence, or
// no longer lists the hold.

const (
	// HolderKeepaliveInterval is the time between a gateway's keepalives to each shard on which it holds a record.
	HolderKeepaliveInterval = 2 * time.Second
	// HolderTimeout is the log time from a missed keepalive until a leader ends the gateway's holds, and
	// MaxHolderSilence that from the last keepalive.
	HolderTimeout    = 10 * time.Second
	MaxHolderSilence = HolderKeepaliveInterval + HolderTimeout
	// MaxHoldListCount is above the number of records that a shard can store, and keeps a HoldList within a command.
	MaxHoldListCount = 1 << 16
)

// The commands on holds.
const (
	// CommandHolderKeepalive has no fields, and never enters a log. The leader answers StatusUnlogged, with the
	// HoldDigest of the proposer's holds in 8 bytes.
	CommandHolderKeepalive CommandKind = 32 + iota
	// CommandHolderLost is a HoldList. It ends those holds, unless they were written or reclaimed in the last
	// HolderTimeout. Only a leader proposes it.
	CommandHolderLost
	// CommandReclaim is a HoldList of all of a gateway's holds up to LastSerial. It restores those that
	// CommandHolderLost has ended, unless their time to live is over, and removes the unlisted ones. The Value of its
	// Result is a HoldList of the listed holds that no record has.
	CommandReclaim
)

// Hold names a gateway's claim on one record. The zero value is no hold.
type Hold struct {
	Node NodeID
	// Serial starts at 1, and increases with each hold of Node.
	Serial uint64
}

// Append appends the hold.
func (h Hold) Append(buffer []byte) []byte {
	return AppendUint64(AppendUint64(buffer, uint64(h.Node)), h.Serial)
}

// ReadHold returns the next Hold.
func (r *Reader) ReadHold() Hold { return Hold{Node: NodeID(r.ReadUint64()), Serial: r.ReadUint64()} }

// HoldDigest is a hash of a set of serials. That of the empty set is 0.
type HoldDigest uint64

// Toggle adds serial to the set, or removes it if the set has it.
func (d *HoldDigest) Toggle(serial uint64) {
	// The finalizer of SplitMix64, without which consecutive serials would cancel each other.
	serial = (serial ^ serial>>30) * 0xbf58476d1ce4e5b9
	serial = (serial ^ serial>>27) * 0x94d049bb133111eb
	*d ^= HoldDigest(serial ^ serial>>31)
}

// HoldList has some holds of one node.
type HoldList struct {
	Kind CommandKind
	Node NodeID
	// LastSerial is for CommandReclaim. A later hold may have overtaken the command, and is not affected.
	LastSerial uint64
	// Serials is in ascending order.
	Serials []uint64
}

// Append appends the list, starting with its Kind.
func (l *HoldList) Append(buffer []byte) []byte {
	buffer = AppendUint64(AppendUint64(append(buffer, byte(l.Kind)), uint64(l.Node)), l.LastSerial)
	for _, serial := range l.Serials {
		buffer = AppendUint64(buffer, serial)
	}
	return buffer
}

// Decode parses a list, including its Kind.
func (l *HoldList) Decode(encoded []byte) error {
	r := NewReader(encoded)
	*l = HoldList{Kind: CommandKind(r.ReadUint8()), Node: NodeID(r.ReadUint64()), LastSerial: r.ReadUint64()}
	for r.HasMore() {
		l.Serials = append(l.Serials, r.ReadUint64())
	}
	return r.Finish("hold list")
}

// Contains reports whether Serials has serial.
func (l *HoldList) Contains(serial uint64) bool {
	_, found := slices.BinarySearch(l.Serials, serial)
	return found
}
