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
	// maxAbsentBrokersPerPoll bounds one Poll after the loss of a zone.
	maxAbsentBrokersPerPoll = 16
)

// absentCredits is the state for the credits of unreachable brokers.
type absentCredits struct {
	// nodes are those brokers. Their limits are in memoryAccount.credits.
	nodes []wire.NodeID
	// records is from the catalog's table. It and sizes are indexed by shard ID.
	records []assignment.Shard
	sizes   []announcedSize
	// placement is derived from the table, or nil.
	placement *placementIndex
	// dueCount is the number of nodes that the sweep has yet to update, from the last to the first.
	dueCount int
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

// placementIndex lets the update of one absent broker visit only its shards and its machine.
type placementIndex struct {
	// shards has, by broker, those with it in their target.
	shards map[wire.NodeID][]wire.ShardID
	// siblings has, by broker, the directory's brokers on its machine.
	siblings map[wire.NodeID][]wire.NodeID
}

func (b *Broker) getPlacementIndex() *placementIndex {
	a := &b.memory.absent
	if a.placement != nil {
		return a.placement
	}
	a.placement = &placementIndex{shards: map[wire.NodeID][]wire.ShardID{}, siblings: map[wire.NodeID][]wire.NodeID{}}
	for id := range min(len(a.records), len(b.shards)) {
		for _, member := range a.records[id].Target {
			a.placement.shards[member.Node] = append(a.placement.shards[member.Node], wire.ShardID(id))
		}
	}
	brokersByMachine := map[string][]wire.NodeID{}
	for _, info := range b.links.GetDirectory().Brokers {
		brokersByMachine[info.Machine] = append(brokersByMachine[info.Machine], info.ID)
	}
	delete(brokersByMachine, "")
	for _, info := range b.links.GetDirectory().Brokers {
		a.placement.siblings[info.ID] = brokersByMachine[info.Machine]
	}
	return a.placement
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

func (b *Broker) startAbsentCredits() {
	a := &b.memory.absent
	a.missedBytes = b.countMissedBytes()
	if a.dueCount == 0 {
		a.dueCount = len(a.nodes)
	}
}

// continueAbsentCredits reports whether brokers remain.
func (b *Broker) continueAbsentCredits() bool {
	a := &b.memory.absent
	// Backwards, because an update can remove its node.
	a.dueCount = min(a.dueCount, len(a.nodes))
	for range min(a.dueCount, maxAbsentBrokersPerPoll) {
		a.dueCount--
		b.updateAbsentCredit(a.nodes[a.dueCount])
	}
	return a.dueCount > 0
}

func (b *Broker) updateAbsentCredit(node wire.NodeID) {
	a, now := &b.memory.absent, b.clock.Now
	frame := wire.ReplicaSizes{Node: node, LimitBytes: b.memory.credits[node].LimitBytes}
	shards := b.getPlacementIndex().shards[node]
	if len(shards) == 0 {
		b.removeAbsentBroker(node)
		return
	}
	usedBytes := int64(0)
	for _, id := range shards {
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
	usedBytes = int64(float64(usedBytes) * b.computeKeptFraction(node, len(shards)))
	credit := b.estimateCredit(frame.LimitBytes, usedBytes)
	if relayed := a.relayed[node]; now < relayed.expiresAt && relayed.credit.UsedBytes > credit.UsedBytes {
		credit.UsedBytes, credit.IsExhausted = relayed.credit.UsedBytes, relayed.credit.IsExhausted
	}
	b.setCredit(node, credit)
	if len(frame.Sizes) > 0 {
		b.sendReplicaSizes(&frame, shards)
	}
}

// sendReplicaSizes tells the members of the absent broker's groups, since its credit limits no others.
func (b *Broker) sendReplicaSizes(frame *wire.ReplicaSizes, shards []wire.ShardID) {
	isReceiver := map[wire.NodeID]bool{}
	for _, id := range shards {
		for _, member := range b.memory.absent.records[id].Members {
			isReceiver[member.Node] = true
		}
	}
	for _, peer := range b.brokers {
		if isReceiver[peer.GetInfo().ID] {
			peer.Send(frame)
		}
	}
}

// computeKeptFraction returns the part of its replicaCount replicas that an absent broker keeps once the other absent brokers of
// its machine are back. A repair moves their replicas to the one that fails last, and a rebalance divides them again.
func (b *Broker) computeKeptFraction(node wire.NodeID, replicaCount int) float64 {
	placement, brokerCount, totalCount := b.getPlacementIndex(), 1, replicaCount
	for _, sibling := range placement.siblings[node] {
		if sibling != node && sibling != b.self && b.links.GetPeer(sibling) == nil {
			brokerCount++
			totalCount += len(placement.shards[sibling])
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
	if b.memory.scarcePeerCount == 0 {
		return nil
	}
	for _, info := range b.links.GetDirectory().Brokers {
		if isScarce(b.memory.credits[info.ID]) && slices.Contains(b.memory.absent.nodes, info.ID) {
			problems = append(problems, problem.New(problem.MemoryHigh,
				"the replicas of the unreachable broker %s would nearly fill its --memory-limit, which still limits their clients; see `hivelane usage`", info.Name))
		}
	}
	return problems
}
