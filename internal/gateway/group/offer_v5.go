package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A lease is offered by naming another member as the record's holder, and by a notice.

// offerTimeout is the time after which the assigned member takes back an offer, whose notice may be lost.
const offerTimeout = time.Second

// listOtherMembers returns the IDs of the members that can borrow a shard, cyclically from the one after m.
func (m *Member) listOtherMembers() (ids []uint64) {
	entries := m.membership.record.entries
	ownIndex := slices.IndexFunc(entries, func(listed memberEntry) bool { return listed.id == m.id })
	for offset := range entries {
		if other := entries[(ownIndex+1+offset)%len(entries)]; other.id != m.id && !other.isLeaving {
			ids = append(ids, other.id)
		}
	}
	return ids
}

func (l *lease) offerShard(_ *strand, otherIndex int) {
	l.holder, l.revision = l.member.listOtherMembers()[otherIndex], convertToRevision(l.member.membership.version)
	l.isOffered = true
	l.revoke()
}

// announceOffer follows the write of an offer.
func (l *lease) announceOffer() {
	l.member.membership.publishOnNoticeTopic(wire.AppendUint16(wire.AppendUint64(nil, l.holder), uint16(l.shard)))
}

// handleOffer returns false if a message of the notice topic is no offer.
func (g *membership) handleOffer(encodedContent []byte) bool {
	var content wire.Content
	if content.Decode(encodedContent) != nil || len(content.Payload) == 0 {
		return false
	}
	r := wire.NewReader(content.Payload)
	borrower, shard := r.ReadUint64(), wire.ShardID(r.ReadUint16())
	for _, m := range g.members {
		if m.id == borrower && int(shard) < len(m.leases) {
			g.tier.schedule(0, func() { m.borrowShard(shard) })
		}
	}
	return true
}

func (m *Member) borrowShard(shard wire.ShardID) {
	switch l := m.leases[shard]; {
	case m.state != memberActive:
	case l == nil:
		l = m.addLease(shard)
		l.wasOffered = true
		l.readRecord()
	case l.state == strandStarting:
		l.wasOffered = true
	}
}

// returnIfBorrowed reports whether it has revoked the lease. The shard may have been assigned to the borrower since.
func (l *lease) returnIfBorrowed() bool {
	wasBorrowed := l.wasOffered
	l.wasOffered = false
	if !wasBorrowed || l.shouldHold() {
		return false
	}
	l.revoke()
	return true
}
