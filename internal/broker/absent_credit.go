package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// The fullest member limits the clients of its group. An unreachable one must still do so, or it could not hold its
// replicas when it returns. So the others compute the credit that it would announce, from the sizes of its shards.
//
// If only some leaders lack a link to it, their sizes are not the whole sum. The linked brokers then forward those sizes
// to it, so that its own credit includes what it has missed, and relay that credit to those leaders.

const (
	// A leader announces a size once it is off by 1/sizePrecisionDivisor, and repeats it after sizeRepeatInterval.
	sizePrecisionDivisor = 128
	sizeRepeatInterval   = 2 * time.Second
	sizeLifetime         = 2 * sizeRepeatInterval
)

// absentCredits is the state for the credits of unreachable brokers.
type absentCredits struct {
	// nodes are those brokers. Their limits are in memoryAccount.credits.
	nodes []wire.NodeID
	// records is from the catalog's table. It and sizes are indexed by shard ID.
	records []assignment.Shard
	sizes   []announcedSize
	// replicaCounts is derived from records, or nil.
	replicaCounts map[wire.NodeID]int
	// relayed has keys from nodes.
	relayed map[wire.NodeID]relayedCredit
	// missedBytes is what this broker's own replicas lack of their announced sizes. It is 0 from missedUntil on.
	missedBytes int64
	missedUntil time.Duration
}

type relayedCredit struct {
	credit    wire.Credit
	expiresAt time.Duration
}

func (a *absentCredits) countReplicas(node wire.NodeID) int {
	if a.replicaCounts == nil {
		a.replicaCounts = make(map[wire.NodeID]int)
		for id := range a.records {
			for _, member := range a.records[id].Target {
				a.replicaCounts[member.Node]++
			}
		}
	}
	return a.replicaCounts[node]
}

// announcedSize is the last wire.ReplicaSize of a shard that this broker has sent or received.
type announcedSize struct {
	byteCount   int64
	announcedAt time.Duration
}

func (b *Broker) addAbsentBroker(node wire.NodeID, limitBytes int64) {
	if b.config.IgnoresAbsentBrokers {
		b.setCredit(node, wire.Credit{})
	} else if a := &b.memory.absent; !slices.Contains(a.nodes, node) && limitBytes > 0 {
		a.nodes = append(a.nodes, node)
		b.setCredit(node, wire.Credit{LimitBytes: limitBytes})
	}
}

func (b *Broker) removeAbsentBroker(node wire.NodeID) {
	if a := &b.memory.absent; slices.Contains(a.nodes, node) {
		a.nodes = slices.DeleteFunc(a.nodes, func(other wire.NodeID) bool { return other == node })
		delete(a.relayed, node)
		b.setCredit(node, wire.Credit{})
	}
}

func (b *Broker) handleReplicaSizes(sender link.Session, body []byte) error {
	var frame wire.ReplicaSizes
	if err := frame.Decode(body); err != nil {
		return err
	}
	for _, size := range frame.Sizes {
		if int(size.Shard) < len(b.shards) {
			b.memory.absent.sizes[size.Shard] = announcedSize{byteCount: size.ByteCount, announcedAt: b.clock.Now}
		}
	}
	switch peer := b.links.GetPeer(frame.Node); {
	case frame.Node == b.self:
		b.memory.absent.missedUntil = b.clock.Now + sizeLifetime
	case peer == nil:
		// This broker may have started after that one's failure.
		b.addAbsentBroker(frame.Node, frame.LimitBytes)
	default:
		peer.Send(&frame)
		sender.Send(&wire.RelayedCredit{Node: frame.Node, Credit: b.memory.credits[frame.Node]})
	}
	return nil
}

func (b *Broker) handleRelayedCredit(_ link.Session, body []byte) error {
	var frame wire.RelayedCredit
	if err := frame.Decode(body); err != nil {
		return err
	}
	if a := &b.memory.absent; slices.Contains(a.nodes, frame.Node) {
		a.relayed[frame.Node] = relayedCredit{credit: frame.Credit, expiresAt: b.clock.Now + sizeLifetime}
	}
	return nil
}

func (b *Broker) countMissedBytes() (missedBytes int64) {
	a, now := &b.memory.absent, b.clock.Now
	if now >= a.missedUntil {
		return 0
	}
	for id, s := range b.shards {
		if announced := a.sizes[id]; s != nil && !s.group.IsLeader() && now-announced.announcedAt < sizeLifetime {
			missedBytes += max(announced.byteCount-s.state.EstimateReplicaBytes(), 0)
		}
	}
	return missedBytes
}

func (b *Broker) updateAbsentCredits() {
	b.memory.absent.replicaCounts, b.memory.absent.missedBytes = nil, b.countMissedBytes()
	// Backwards, because an update can remove its node.
	for _, node := range slices.Backward(b.memory.absent.nodes) {
		b.updateAbsentCredit(node)
	}
}

func (b *Broker) updateAbsentCredit(node wire.NodeID) {
	a, now := &b.memory.absent, b.clock.Now
	frame := wire.ReplicaSizes{Node: node, LimitBytes: b.memory.credits[node].LimitBytes}
	usedBytes, replicaCount := int64(0), 0
	for id := range min(len(a.records), len(b.shards)) {
		if !slices.ContainsFunc(a.records[id].Target, func(member wire.Member) bool { return member.Node == node }) {
			continue
		}
		replicaCount++
		switch s, announced := b.shards[id], &a.sizes[id]; {
		case s != nil && s.isLive():
			byteCount := s.state.EstimateReplicaBytes()
			usedBytes += byteCount
			if s.group.IsLeader() && announced.isStale(byteCount, frame.LimitBytes/int64(len(b.shards)), now) {
				*announced = announcedSize{byteCount: byteCount, announcedAt: now}
				frame.Sizes = append(frame.Sizes, wire.ReplicaSize{Shard: s.id, ByteCount: byteCount})
			}
		case now-announced.announcedAt < sizeLifetime:
			usedBytes += announced.byteCount
		}
	}
	if replicaCount == 0 {
		b.removeAbsentBroker(node)
		return
	}
	usedBytes = int64(float64(usedBytes) * b.computeKeptFraction(node, replicaCount))
	credit := b.estimateCredit(frame.LimitBytes, usedBytes)
	if relayed := a.relayed[node]; now < relayed.expiresAt && relayed.credit.UsedBytes > credit.UsedBytes {
		credit.UsedBytes, credit.IsExhausted = relayed.credit.UsedBytes, relayed.credit.IsExhausted
	}
	b.setCredit(node, credit)
	for _, peer := range b.brokers {
		if len(frame.Sizes) > 0 {
			peer.Send(&frame)
		}
	}
}

// computeKeptFraction returns the part of its replicaCount replicas that an absent broker keeps once the other absent brokers of
// its machine are back. A repair moves their replicas to the one that fails last, and a rebalance divides them again.
func (b *Broker) computeKeptFraction(node wire.NodeID, replicaCount int) float64 {
	brokers := b.links.GetDirectory().Brokers
	index := slices.IndexFunc(brokers, func(info wire.NodeInfo) bool { return info.ID == node })
	brokerCount, totalCount := 1, replicaCount
	for _, info := range brokers {
		if index >= 0 && info.ID != node && info.ID != b.self && info.SharesMachineWith(&brokers[index]) && b.links.GetPeer(info.ID) == nil {
			brokerCount++
			totalCount += b.memory.absent.countReplicas(info.ID)
		}
	}
	return min(float64(totalCount)/float64(brokerCount*replicaCount), 1)
}

// isStale reports whether byteCount must be announced. shareBytes is the absent broker's limit per shard.
func (s *announcedSize) isStale(byteCount, shareBytes int64, now time.Duration) bool {
	return max(byteCount-s.byteCount, s.byteCount-byteCount) > max(s.byteCount, shareBytes)/sizePrecisionDivisor ||
		s.byteCount > 0 && now-s.announcedAt >= sizeRepeatInterval
}

// estimateCredit assumes that the largest principal has the same part of usedBytes as of this broker's memory.
func (b *Broker) estimateCredit(limitBytes, usedBytes int64) wire.Credit {
	ledger, pool := &b.memory.ledger, makeClientPool(limitBytes, usedBytes, false)
	largestFraction := min(float64(ledger.GetLargestHolding())/float64(max(ledger.GetTotal(), 1)), 1)
	pool.Used = discountExcess(pool, int64(largestFraction*float64(usedBytes)), 0)
	if pool.AdmitsAnyone(pool.Capacity / announcementMarginDivisor) {
		return wire.Credit{LimitBytes: limitBytes}
	}
	return wire.Credit{LimitBytes: limitBytes, UsedBytes: pool.Used}
}

// listAbsentProblems names the unreachable brokers that limit clients.
func (b *Broker) listAbsentProblems() (problems []problem.Problem) {
	for _, info := range b.links.GetDirectory().Brokers {
		if slices.Contains(b.memory.absent.nodes, info.ID) && isScarce(b.memory.credits[info.ID]) {
			problems = append(problems, problem.New(problem.MemoryHigh,
				"the replicas of the unreachable broker %s would nearly fill its --memory-limit, which still limits their clients; see `hivelane usage`", info.Name))
		}
	}
	return problems
}
