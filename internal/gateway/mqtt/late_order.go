package mqtt

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// A shard refuses a late publish once it has stored one of the client's next connection on that topic. So the session's
// record names the last late publish of each topic, as the predecessor of the next connection's publishes. Their
// attempts are lookups of that predecessor until it is stored. If the shard answers and still lacks it after a timeout,
// its gateway has failed or it was refused, and the publishes go on without it.
//
// The order never depends on this wait. It only keeps the late publishes from being dropped.

const (
	// predecessorTimeout lets the predecessor's gateway find the shard's leader, and end its backoff.
	predecessorTimeout = failover.MaxPause
	// Each connection of a chain needs a lookup and a publish, each after a backoff.
	timeoutPerConnection = 200 * time.Millisecond
	// maxPredecessorCount is about the number of publishes that a publisher can buffer.
	maxPredecessorCount   = 8192
	savedPredecessorBytes = 4*8 + 2
)

// predecessor is the last late publish of a topic.
type predecessor struct {
	// counter is not 0.
	counter, producer, topicHash uint64
	// endUnixMicro is the cluster time at which its retries end.
	endUnixMicro int64
	// depth is the number of earlier connections for which it may wait itself.
	depth uint16
	// deadline is 0 unless the shard's latest answer is that it lacks the publish. It is not saved.
	deadline time.Duration
}

// predecessorSet is indexed by topicHash.
type predecessorSet map[uint64]*predecessor

// adoptPredecessors takes the record that the handshake claims, which may be nil.
func (i *inbox) adoptPredecessors(stored *sessionRecord) {
	if i.own = nil; stored == nil || len(stored.predecessors) == 0 {
		return
	}
	i.own = newPublisher(i, i.session.producer)
	i.own.predecessors = make(predecessorSet)
	for _, next := range stored.predecessors {
		i.own.predecessors[next.topicHash] = &next
	}
}

func (i *inbox) getPredecessors() predecessorSet {
	if i.own == nil {
		return nil
	}
	return i.own.predecessors
}

// listPredecessors returns those of the next connection, with the latest first.
func (i *inbox) listPredecessors() (listed []predecessor) {
	inherited := i.getPredecessors()
	if i.late == nil && len(inherited) == 0 {
		return nil
	}
	nowUnixMicro := i.client.server.clock.GetClusterTime().UnixMicro()
	maps.DeleteFunc(inherited, func(_ uint64, next *predecessor) bool { return next.endUnixMicro <= nowUnixMicro })
	remaining := maps.Clone(inherited)
	for _, source := range [...]*publisher{i.own, i.named} {
		if source == nil || i.late == nil {
			continue
		}
		for topicHash, counter := range source.producer.ListLastCounters {
			next := predecessor{counter: counter, producer: source.id, topicHash: topicHash}
			next.endUnixMicro = nowUnixMicro + wire.MaxRetryAge.Microseconds()
			if earlier := remaining[topicHash]; earlier != nil {
				next.depth = max(earlier.depth, earlier.depth+1)
				delete(remaining, topicHash)
			}
			listed = append(listed, next)
		}
	}
	for _, next := range remaining {
		listed = append(listed, *next)
	}
	slices.SortFunc(listed, func(a, b predecessor) int {
		return cmp.Or(cmp.Compare(b.endUnixMicro, a.endUnixMicro), cmp.Compare(a.topicHash, b.topicHash))
	})
	return listed[:min(len(listed), maxPredecessorCount)]
}

// lookUpPredecessor reports whether a lookup replaces the attempt with tag.
func (p *publisher) lookUpPredecessor(tag ingress.Tag, topic []byte) bool {
	set, s := p.inbox.getPredecessors(), p.inbox.client.server
	if len(set) == 0 {
		return false
	}
	awaited := set[xxhash.Sum64(topic)]
	if awaited == nil || awaited.endUnixMicro <= s.clock.GetClusterTime().UnixMicro() {
		return false
	}
	lookup := p.inbox.session.buildLookup(awaited.producer, awaited.counter, topic)
	lookup.Fence = wire.ConnectionFence{}
	sink := &predecessorSink{p, awaited}
	if !s.gateway.Ingress.Propose(sink, tag, s.gateway.Ingress.FindShard(topic), lookup.Append(nil)) {
		sink.HandleResult(tag, wire.StatusBusy, wire.Position{}, nil)
	}
	return true
}

// predecessorSink receives the result of a lookup.
type predecessorSink struct {
	*publisher
	awaited *predecessor
}

// HandleResult implements ingress.Sink. It tells the producer that the attempt has had no effect.
func (s *predecessorSink) HandleResult(tag ingress.Tag, status wire.Status, _ wire.Position, _ []byte) {
	awaited, now := s.awaited, s.inbox.client.server.clock.Now
	switch {
	case status == wire.StatusRetry:
		awaited.deadline, status = 0, wire.StatusNotLeader
	case status.IsTransient() || status == wire.StatusUnavailable:
		awaited.deadline = 0
	default:
		timeout := predecessorTimeout + time.Duration(awaited.depth)*timeoutPerConnection
		awaited.deadline = cmp.Or(awaited.deadline, now+timeout)
		if status == wire.StatusAcknowledged || status == wire.StatusConditionFailed || now >= awaited.deadline {
			delete(s.inbox.getPredecessors(), awaited.topicHash)
		}
		status = wire.StatusPredecessorMissing
	}
	s.applyResult(tag, status, wire.Position{}, nil)
}

// appendPadding starts a record's padding with its predecessors. Earlier releases ignore its content.
func (r *sessionRecord) appendPadding(buffer []byte) []byte {
	buffer = wire.AppendUint32(buffer, uint32(r.countPredecessorBytes()+r.paddingBytes))
	for _, next := range r.predecessors {
		for _, field := range [...]uint64{next.counter, next.producer, next.topicHash, uint64(next.endUnixMicro)} {
			buffer = wire.AppendUint64(buffer, field)
		}
		buffer = wire.AppendUint16(buffer, next.depth)
	}
	return append(buffer, make([]byte, r.paddingBytes)...)
}

func readPredecessors(padding []byte) (listed []predecessor) {
	for r := wire.NewReader(padding); len(padding) >= (len(listed)+1)*savedPredecessorBytes; {
		next := predecessor{
			counter: r.ReadUint64(), producer: r.ReadUint64(), topicHash: r.ReadUint64(),
			endUnixMicro: int64(r.ReadUint64()), depth: r.ReadUint16(),
		}
		if next.counter == 0 {
			break
		}
		listed = append(listed, next)
	}
	return listed
}

func (r *sessionRecord) countPredecessorBytes() int {
	return len(r.predecessors) * savedPredecessorBytes
}

// removePredecessors starts with the oldest.
func (r *sessionRecord) removePredecessors(excessBytes int) {
	removedCount := (excessBytes + savedPredecessorBytes - 1) / savedPredecessorBytes
	r.predecessors = r.predecessors[:max(len(r.predecessors)-removedCount, 0)]
}
