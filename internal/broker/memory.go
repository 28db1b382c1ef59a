package broker

import (
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Publishes are refused from refusalPercent of the limit until the use falls below resumePercent.
	// The rest is reserved for entries in flight, control entries and the replicas of a failed broker.
	refusalPercent = 80
	resumePercent  = 78
	// Backfill waits for expiry from backfillPercent on. If it took the whole reserve, the survivors of a
	// crash in a full cluster would refuse new subscriptions and sessions too.
	backfillPercent = 92
	// defaultQuotaDivisor makes a runaway topic reach its quota long before its brokers are full.
	defaultQuotaDivisor = 4
)

// memoryAccount tracks this broker's memory and the credit of its peers.
type memoryAccount struct {
	// tableBytes is the size of the shards' tables and logs, as of each one's last sweep.
	tableBytes  int64
	isExhausted bool
	credits     map[wire.NodeID]wire.Credit
}

func (b *Broker) getMemoryBytes() int64 {
	return b.pool.UsedBytes() + b.memory.tableBytes + b.backlog.queuedBytes
}

func (b *Broker) isReserveExhausted() bool { return b.getMemoryBytes() >= b.config.MemoryLimitBytes }

func (b *Broker) hasBackfillMemory() bool {
	return b.getMemoryBytes() < b.config.MemoryLimitBytes/100*backfillPercent
}

func (b *Broker) getCredit() *wire.Credit {
	return &wire.Credit{IsExhausted: b.memory.isExhausted, LimitBytes: b.config.MemoryLimitBytes, GatewayCount: uint32(len(b.gateways))}
}

func (b *Broker) updateCredit() {
	thresholdPercent := int64(refusalPercent)
	if b.memory.isExhausted {
		thresholdPercent = resumePercent
	}
	isExhausted := b.getMemoryBytes() >= b.config.MemoryLimitBytes/100*thresholdPercent
	if isExhausted == b.memory.isExhausted {
		return
	}
	b.memory.isExhausted = isExhausted
	b.logger.Warn("memory credit changed", "refusing_publishes", isExhausted,
		"memory_bytes", b.getMemoryBytes(), "memory_limit_bytes", b.config.MemoryLimitBytes)
	b.announceCredit()
	b.updateMemoryStates()
}

func (b *Broker) announceCredit() {
	b.isCreditStale = false
	for _, peer := range b.brokers {
		peer.Send(b.getCredit())
	}
}

func (b *Broker) handleCredit(peer link.Session, body []byte) error {
	var credit wire.Credit
	if err := credit.Decode(body); err != nil {
		return err
	}
	b.setCredit(peer.GetInfo().ID, credit)
	return nil
}

// setCredit records a peer's credit, or forgets it if credit is zero.
func (b *Broker) setCredit(node wire.NodeID, credit wire.Credit) {
	previous := b.memory.credits[node]
	if b.memory.credits[node] = credit; credit == (wire.Credit{}) {
		delete(b.memory.credits, node)
	}
	if previous.IsExhausted != credit.IsExhausted {
		b.updateMemoryStates()
	}
}

func (b *Broker) updateMemoryStates() {
	for _, s := range b.shards {
		if s != nil {
			s.updateMemoryState()
		}
	}
}

// updateMemoryState derives a leader's refusals and per-topic quota from its members' credit.
func (s *shard) updateMemoryState() {
	if !s.group.IsLeader() {
		return
	}
	b := s.broker
	s.isOutOfMemory = b.memory.isExhausted
	limitBytes := b.config.MemoryLimitBytes
	for _, member := range s.group.GetRecord().Members {
		if credit, found := b.memory.credits[member.Node]; found {
			s.isOutOfMemory = s.isOutOfMemory || credit.IsExhausted
			limitBytes = min(limitBytes, credit.LimitBytes)
		}
	}
	quotaBytes := b.config.TopicQuotaBytes
	if quotaBytes == 0 {
		quotaBytes = limitBytes / defaultQuotaDivisor
	}
	if quotaBytes != s.state.QuotaBytes() {
		s.proposeControl(0, wire.AppendSetQuotaCommand(nil, quotaBytes))
	}
}
