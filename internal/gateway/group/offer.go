package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A member that cannot handle a message offers its shard to another: it names that member as the record's holder, and
// publishes a notice. The other member borrows the shard until it has failed too, or has no message left.

const (
	// offerTimeout is the time after which the assigned member takes back an offer, whose notice may be lost.
	offerTimeout = time.Second
	// maxSizeRefusalCount limits the members that are offered a message that was too large for the previous ones.
	maxSizeRefusalCount = 16
)

// listOtherMembers returns the IDs of the members that can borrow a shard, cyclically from the one after m.
func (m *Member) listOtherMembers() (ids []uint64) {
	entries := m.group.record.entries
	ownIndex := slices.IndexFunc(entries, func(listed memberEntry) bool { return listed.id == m.id })
	for offset := range entries {
		if other := entries[(ownIndex+1+offset)%len(entries)]; other.id != m.id && !other.isLeaving {
			ids = append(ids, other.id)
		}
	}
	return ids
}

// selectBorrower returns the member that gets the next attempt of a serial retry, or 0 for the holder. Every
// second attempt is another member's, so that a broken worker neither stops a shard nor causes a dead letter.
func (l *lease) selectBorrower() uint64 {
	f := l.failure
	switch {
	case l.isBorrowed || l.inFlightCount > 0:
		return 0
	case f.countAtOffer > 0 && f.count-f.countAtOffer < 2:
		return 0
	case !f.hasEvidence() && l.member.lastSuccessSequence > 0 && len(l.member.failingShards) == 0:
		// The holder's last call has succeeded, and the other member may be the broken one.
		return 0
	}
	others := l.member.listOtherMembers()
	if len(others) == 0 {
		return 0
	}
	return others[(int(l.shard)+int(f.count/2))%len(others)]
}

// handleOversizeHead passes on a message that the sink cannot take. The last member makes it a dead letter.
func (l *lease) handleOversizeHead() {
	f, others := l.ensureFailure(l.queue.getHead().end), l.member.listOtherMembers()
	if !l.isBorrowed {
		// An earlier offer has ended without a refusal: its borrower has failed, has left, or has missed the notice.
		f.sizeRefusalCount = 0
	}
	if int(f.sizeRefusalCount) >= min(len(others), maxSizeRefusalCount) {
		l.giveUpHead(reasonTooLarge)
		return
	}
	f.sizeRefusalCount++
	l.offerTo(others[0])
}

func (l *lease) offerTo(borrower uint64) {
	l.holder, l.revision = borrower, convertToRevision(l.member.group.version)
	l.isOffered = true
	l.revoke()
}

// announceOffer follows the write of an offer.
func (l *lease) announceOffer() {
	l.member.group.publishOnNoticeTopic(wire.AppendUint16(wire.AppendUint64(nil, l.holder), uint16(l.shard)))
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
		l.isBorrowed = true
		l.readRecord()
	case l.state == leaseAcquiring:
		l.isBorrowed = true
	}
}

// returnIfBorrowed reports whether it has revoked the lease. The shard may have been assigned to the borrower since.
func (l *lease) returnIfBorrowed() bool {
	wasBorrowed := l.isBorrowed
	l.isBorrowed = false
	if !wasBorrowed || l.shouldHold() {
		return false
	}
	l.revoke()
	return true
}
