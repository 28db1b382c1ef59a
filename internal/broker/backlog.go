package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// The send queues to the gateways share the memory limit divided by backlogDivisor. Above its share,
	// or above maxGatewayBacklogBytes, each feed of a gateway that has a message is closed, and egress
	// continues from its cursor.
	backlogDivisor         = 16
	maxGatewayBacklogBytes = 64 << 20
	// Above a fraction of that limit, a gateway opens no feed, and its reads yield to live messages.
	openBacklogDivisor = 2
	readBacklogDivisor = 8
	// maxQueuesPerPoll bounds the part of a scan that one Poll does.
	maxQueuesPerPoll = 192
)

// backlogAccount tracks the send queues. Those to brokers are bounded by the logs that they copy.
type backlogAccount struct {
	// queuedBytes is the size of all queues at the last update.
	queuedBytes       int64
	gatewayLimitBytes int

	// A scan visits Broker.brokers and then Broker.gateways. The end of a session can make it skip another once.
	isScanning   bool
	scannedCount int
	scannedBytes int64
	// sizes has those of the scanned queues to gateways that are not empty.
	sizes []int
}

func (b *Broker) startBacklogScan() {
	if account := &b.backlog; !account.isScanning {
		account.isScanning, account.scannedCount, account.scannedBytes, account.sizes = true, 0, 0, account.sizes[:0]
	}
}

// continueBacklogScan reports whether queues remain.
func (b *Broker) continueBacklogScan() bool {
	account := &b.backlog
	if !account.isScanning {
		return false
	}
	queueCount := len(b.brokers) + len(b.gateways)
	endIndex := min(account.scannedCount+maxQueuesPerPoll, queueCount)
	for ; account.scannedCount < endIndex; account.scannedCount++ {
		if account.scannedCount < len(b.brokers) {
			account.scannedBytes += int64(b.brokers[account.scannedCount].CountQueuedBytes())
			continue
		}
		peer := b.gateways[account.scannedCount-len(b.brokers)]
		if size := peer.CountQueuedBytes(); size > 0 {
			account.sizes = append(account.sizes, size)
			if !peer.GetInfo().Roles.Has(wire.RoleBroker) {
				account.scannedBytes += int64(size)
			}
		}
	}
	account.isScanning = endIndex < queueCount
	if !account.isScanning {
		b.updateBacklog()
	}
	return account.isScanning
}

// updateBacklog divides what the short queues leave of the budget equally among the long ones, so that
// one slow gateway may use nearly all of it, and a thousand slow ones no more.
func (b *Broker) updateBacklog() {
	account := &b.backlog
	account.queuedBytes = account.scannedBytes
	slices.Sort(account.sizes)
	budgetBytes := int(b.config.MemoryLimitBytes / backlogDivisor)
	shareBytes := budgetBytes
	for index, size := range account.sizes {
		shareBytes = budgetBytes / (len(account.sizes) - index)
		if size >= shareBytes {
			break
		}
		budgetBytes -= size
	}
	account.gatewayLimitBytes = min(shareBytes, maxGatewayBacklogBytes)
}

// hasBackloggedMember reports whether the shard's publishes exceed what a congested network carries to one of its members.
// The gateways' admission does not notice that if no commit waits for the member, which could then never catch up.
func (s *shard) hasBackloggedMember() bool {
	links := s.broker.links
	isBacklogged := func(member wire.Member) bool {
		peer := links.FindPeer(member.Node)
		return peer != nil && peer.IsBacklogged()
	}
	return links.MayHaveBackloggedPeer() && slices.ContainsFunc(s.group.GetRecord().Members, isBacklogged)
}
