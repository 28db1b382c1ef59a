package broker

import (
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Clients share refusalPercent of the limit. From there, every publish is refused until the use falls below resumePercent.
	// The rest is reserved for entries in flight, control entries, and what was published while this broker was unreachable.
	refusalPercent = assignment.RefusalPercent
	resumePercent  = 78
	// Transient memory comes from the reserve, and causes no refusal. From busyPercent on, the publishes of heavy
	// principals wait for it, and at the limit all do.
	busyPercent = 88
	// Backfill waits for expiry from backfillPercent on. If it took the whole reserve, the broker would refuse
	// new subscriptions and sessions too.
	backfillPercent = 92
	// From snapshotPercent on, a replica that is behind stays behind. The others can have stored more than this
	// broker's limit while it was unreachable, if they have more memory per replica.
	snapshotPercent = 94
	// A principal that holds more than the largest share leaves the others 1/lightShareDivisor of the clients' part.
	lightShareDivisor = 32
	// A broker announces its use from 1/announcementMarginDivisor of the clients' part before a threshold depends on it.
	announcementMarginDivisor = 32
	// defaultQuotaDivisor makes a runaway topic reach its quota long before its brokers are full.
	defaultQuotaDivisor = 4
	// The pool keeps free chunks of up to 1/spareDivisor of the limit, since expiry frees in steps what publishing refills.
	spareDivisor       = 16
	heapLimitStepBytes = 4 << 20
)

// memoryAccount tracks this broker's memory and the credit of its peers.
type memoryAccount struct {
	// overheadBytes is what the shards' tables take besides their charges, and logBytes the capacity of their
	// logs, as of each one's last sweep.
	overheadBytes, logBytes int64
	// pendingBytes is the size of the commands that this broker's leaders have appended and not applied.
	pendingBytes int64
	// readerBytes is the size of the feeds and the confirmations. Filter feeds are in the ledger.
	readerBytes int64
	// snapshotBytes is the size of the outgoing snapshots at the last sweep step. Incoming ones are in the ledger.
	snapshotBytes int64
	// foreignBytes is the memory of the node's other tiers, of which foreignBufferBytes can be dropped.
	foreignBytes, foreignBufferBytes int64

	isExhausted bool
	// announcedBytes is the Credit.UsedBytes that the other brokers have.
	announcedBytes int64
	credits        map[wire.NodeID]wire.Credit
	// scarcePeerCount is the number of credits that may limit a principal.
	scarcePeerCount int
	absent          absentCredits
	// residentBytes is the pool's size at the last call of Config.LimitHeap.
	residentBytes int64

	refusals fairshare.Refusals
	// detail is scratch space.
	detail []byte
	ledger topic.Ledger
}

// GetOwnMemoryBytes returns the memory of the broker tier alone.
func (b *Broker) GetOwnMemoryBytes() int64 {
	m := &b.memory
	return b.pool.CountUsedBytes() + m.ledger.TableBytes + m.overheadBytes + m.pendingBytes + m.readerBytes + b.getInFlightBytes()
}

func (b *Broker) getInFlightBytes() int64 {
	return b.memory.logBytes + b.memory.snapshotBytes + b.backlog.queuedBytes
}

// getCompleteBytes returns the broker's memory with the messages that it has yet to copy. It leaves out the
// transient memory: what is in flight, the gateway's buffers, the purged messages that are about to be erased, and the
// inherited heads that the reserve holds.
func (b *Broker) getCompleteBytes() int64 {
	headBytes := min(b.memory.ledger.HeadBytes, b.config.MemoryLimitBytes/100*headReservePercent)
	transientBytes := b.getInFlightBytes() + b.memory.foreignBufferBytes + headBytes
	return b.getMemoryBytes() - transientBytes - b.pool.CountUsedBytes() + b.countMessageBytes()
}

// countMessageBytes returns the part of getCompleteBytes for stored messages.
func (b *Broker) countMessageBytes() int64 {
	messageBytes := b.memory.ledger.GetTotal() - b.memory.ledger.TableBytes
	if len(b.erasure.waiting) == 0 {
		messageBytes = max(messageBytes, b.pool.CountUsedBytes())
	}
	return messageBytes
}

// getClientBytes returns what counts toward the clients' part of the limit.
func (b *Broker) getClientBytes() int64 {
	// Unapplied entries take from the reserve, since a runaway's pins accumulate while a group commits nothing.
	// So do the missed ones, whose principals this broker does not know.
	missedBytes := b.memory.absent.missedBytes
	pool := makeClientPool(b.config.MemoryLimitBytes, b.getCompleteBytes()+missedBytes, false)
	return discountExcess(pool, b.memory.ledger.GetLargestHolding(), b.memory.pendingBytes+missedBytes)
}

// discountExcess returns pool.Used without reserveBytes, and without what the largest principal holds beyond the largest share.
//
// That excess was admitted without this pool's credit. It takes from the reserve, or one runaway client would leave the others
// nothing. The result stays near the capacity, since leaders learn only from it that they must refuse that principal.
func discountExcess(pool fairshare.Pool, largestHoldingBytes, reserveBytes int64) int64 {
	excessBytes := max(largestHoldingBytes-pool.GetMaxShare(), 0) + reserveBytes
	return min(pool.Used, max(pool.Used-excessBytes, pool.Capacity-pool.Capacity/lightShareDivisor))
}

// accountMemory replaces the shard's parts of overheadBytes and logBytes.
func (s *shard) accountMemory(overheadBytes, logBytes int64) {
	m := &s.broker.memory
	m.overheadBytes += overheadBytes - s.overheadBytes
	m.logBytes += logBytes - s.logBytes
	s.overheadBytes, s.logBytes = overheadBytes, logBytes
}

// SetForeignMemoryBytes makes the memory of the node's other tiers count toward the limit. bufferBytes of totalBytes
// take from the reserve, so that a client that stops reading gets no publish refused. The caller limits those.
func (b *Broker) SetForeignMemoryBytes(totalBytes, bufferBytes int64) {
	b.memory.foreignBytes, b.memory.foreignBufferBytes = totalBytes, bufferBytes
}

func (b *Broker) getMemoryBytes() int64 { return b.GetOwnMemoryBytes() + b.memory.foreignBytes }

func (b *Broker) isReserveExhausted() bool { return b.countFreeReserveBytes() <= 0 }

func (b *Broker) hasBackfillMemory(inFlightBytes int64) bool {
	return b.getMemoryBytes()+inFlightBytes < b.config.MemoryLimitBytes/100*backfillPercent
}

// hasSnapshotMemory does not count the tables that the snapshot replaces.
func (s *shard) hasSnapshotMemory() bool {
	b := s.broker
	return b.getMemoryBytes()-b.getInFlightBytes()-s.state.CountMemoryBytes() < b.config.MemoryLimitBytes/100*snapshotPercent
}

// makeClientPool returns the part of a broker's memory that clients share.
func makeClientPool(limitBytes, usedBytes int64, isExhausted bool) fairshare.Pool {
	pool := fairshare.Pool{Capacity: limitBytes / 100 * refusalPercent, Used: usedBytes}
	if isExhausted {
		pool.Used = pool.Capacity
	}
	return pool
}

func (b *Broker) getClientPool() fairshare.Pool {
	return makeClientPool(b.config.MemoryLimitBytes, b.getClientBytes(), b.memory.isExhausted)
}

func isScarce(credit wire.Credit) bool { return credit.IsExhausted || credit.UsedBytes != 0 }

// findFullestPool returns the pool with the lowest threshold among the brokers of the shard's members.
func (s *shard) findFullestPool() fairshare.Pool {
	b := s.broker
	fullest := b.getClientPool()
	if b.memory.scarcePeerCount == 0 {
		return fullest
	}
	for _, member := range s.group.GetRecord().Members {
		credit := b.memory.credits[member.Node]
		pool := makeClientPool(credit.LimitBytes, credit.UsedBytes, credit.IsExhausted)
		if isScarce(credit) && pool.ComputeThreshold() < fullest.ComputeThreshold() {
			fullest = pool
		}
	}
	return fullest
}

func (b *Broker) sendCredit(peer link.Session) {
	credit := wire.Credit{
		IsExhausted: b.memory.isExhausted, LimitBytes: b.config.MemoryLimitBytes,
		UsedBytes: b.memory.announcedBytes, GatewayCount: uint32(len(b.gateways)),
	}
	peer.Send(&credit)
}

// selectAnnouncedBytes changes only in steps that matter to a threshold, since every broker is told.
func (b *Broker) selectAnnouncedBytes() int64 {
	pool, announcedBytes := makeClientPool(b.config.MemoryLimitBytes, b.getClientBytes(), false), b.memory.announcedBytes
	// The margins announce the use before a threshold depends on it, and keep it from flapping.
	marginBytes := pool.Capacity / announcementMarginDivisor
	if announcedBytes != 0 {
		marginBytes *= 2
	}
	stepBytes := max(max(pool.Capacity-pool.Used, pool.Used-pool.Capacity)/8, pool.Capacity/1024)
	switch {
	case pool.AdmitsAnyone(marginBytes):
		return 0
	case max(pool.Used-announcedBytes, announcedBytes-pool.Used) < stepBytes:
		return announcedBytes
	}
	return pool.Used
}

func (b *Broker) updateCredit() {
	m, thresholdPercent := &b.memory, int64(refusalPercent)
	if m.isExhausted {
		thresholdPercent = resumePercent
	}
	isExhausted, announcedBytes := b.getClientBytes() >= b.config.MemoryLimitBytes/100*thresholdPercent, b.selectAnnouncedBytes()
	if isExhausted == m.isExhausted && announcedBytes == m.announcedBytes {
		return
	}
	if isUnderPressure := announcedBytes != 0; isExhausted != m.isExhausted || isUnderPressure != (m.announcedBytes != 0) {
		b.logger.Warn("memory credit changed", "under_pressure", isUnderPressure, "refusing_publishes", isExhausted,
			"memory_bytes", b.getMemoryBytes(), "memory_limit_bytes", b.config.MemoryLimitBytes)
	}
	m.isExhausted, m.announcedBytes = isExhausted, announcedBytes
	b.announceCredit()
}

func (b *Broker) announceCredit() {
	b.isCreditStale = false
	for _, peer := range b.brokers {
		b.sendCredit(peer)
	}
}

// announceGatewayCount tells only the brokers that may transfer a leadership to this one. Any node's start or end
// changes the count on every broker.
func (b *Broker) announceGatewayCount() {
	b.isCreditStale = false
	for _, id := range slices.Sorted(maps.Keys(b.groupPeers)) {
		if peer := b.links.GetPeer(id); peer != nil {
			b.sendCredit(peer)
		}
	}
}

// updateHeapLimit leaves the garbage collector what the pool does not occupy of the memory limit.
func (b *Broker) updateHeapLimit() {
	residentBytes := b.pool.CountResidentBytes()
	if b.config.LimitHeap != nil && residentBytes/heapLimitStepBytes != b.memory.residentBytes/heapLimitStepBytes {
		b.memory.residentBytes = residentBytes
		b.config.LimitHeap(b.config.MemoryLimitBytes - residentBytes)
	}
}

func (b *Broker) handleCredit(peer link.Session, body []byte) error {
	var credit wire.Credit
	if err := credit.Decode(body); err != nil {
		return err
	}
	b.removeAbsentBroker(peer.GetInfo().ID)
	b.setCredit(peer.GetInfo().ID, credit)
	return nil
}

// setCredit records a peer's credit, or forgets it if credit is zero.
func (b *Broker) setCredit(node wire.NodeID, credit wire.Credit) {
	m := &b.memory
	if isScarce(m.credits[node]) {
		m.scarcePeerCount--
	}
	if isScarce(credit) {
		m.scarcePeerCount++
	}
	m.credits[node] = credit
	if credit == (wire.Credit{}) {
		delete(m.credits, node)
	}
	if m.scarcePeerCount < 0 || m.scarcePeerCount > len(m.credits) {
		invariant.Panicf("scarcePeerCount=%d with %d credits", m.scarcePeerCount, len(m.credits))
	}
}

// findSmallestMemoryLimit returns the smallest among the brokers of the shard's members.
func (s *shard) findSmallestMemoryLimit() int64 {
	b := s.broker
	limitBytes := b.config.MemoryLimitBytes
	for _, member := range s.group.GetRecord().Members {
		if credit, found := b.memory.credits[member.Node]; found {
			limitBytes = min(limitBytes, credit.LimitBytes)
		}
	}
	return limitBytes
}

// updateTopicQuota derives a leader's per-topic quota from its members' credit.
func (s *shard) updateTopicQuota() {
	if !s.group.IsLeader() {
		return
	}
	quotaBytes := s.broker.config.TopicQuotaBytes
	if quotaBytes == 0 {
		quotaBytes = s.findSmallestMemoryLimit() / defaultQuotaDivisor
	}
	if quotaBytes != s.state.GetQuotaBytes() {
		s.proposeControl(0, wire.AppendSetQuotaCommand(nil, quotaBytes))
	}
}
