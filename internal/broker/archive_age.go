package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// An archive in a file does not age, although later generations may run and retention rules may be set meanwhile. So
// a loaded archive asks the shard's members and holders for the time that it has missed, and serves no reader until the
// leader has answered. Every answer is a lower bound, so none expires a message early.

// ageRequestInterval limits the requests that waiting readers cause.
const ageRequestInterval = 100 * time.Millisecond

// awaitsAge reports whether the archive may have expired messages.
func (a *archive) awaitsAge() bool {
	a.updateAge()
	return a.isAgeUnknown || a.awaitsLogTime()
}

// updateAge takes the age of a loaded archive from the broker's replica, and asks the others while it is unknown.
func (a *archive) updateAge() {
	if a.group != nil {
		return
	}
	b := a.broker
	own := b.describeArchiveAge(a.id, a.generation)
	a.raiseAge(&own)
	if b.clock.Now < a.nextAgeRequestAt || (!a.isAgeUnknown && !a.awaitsLogTime()) {
		return
	}
	a.nextAgeRequestAt = b.clock.Now + ageRequestInterval
	if a.awaitsLogTime() {
		a.requestSummaries()
	}
	if !a.isAgeUnknown {
		return
	}
	b.shards[a.id].startArchives()
	for _, node := range listHoldersAndMembers(&b.memory.absent.records[a.id]) {
		if peer := b.links.GetPeer(node); peer != nil && node != b.self {
			peer.Send(&own)
		}
	}
}

func (b *Broker) describeArchiveAge(id wire.ShardID, generation wire.Generation) wire.ArchiveAge {
	policy := &b.sweep.retentionPolicy
	bounds := wire.ArchiveAge{Shard: id, Generation: generation, PolicyVersion: policy.Version}
	if s := b.shards[id]; s != nil && s.generation > generation && !s.state.IsInheriting() {
		bounds.Age, bounds.IsFromLeader = s.getArchiveClock(), s.group.IsLeader() && !s.state.AwaitsArchiveStart()
	}
	for _, archived := range slices.Concat(b.loading.pending[id], b.archives[id]) {
		if archived.generation >= generation {
			bounds.Age = max(bounds.Age, archived.getAge())
		}
	}
	for _, rule := range policy.Rules {
		bounds.RuleAges = append(bounds.RuleAges, b.clock.Now-b.sweep.ruleKnownSince[rule])
	}
	return bounds
}

func (b *Broker) handleArchiveAge(peer link.Session, body []byte) error {
	var bounds wire.ArchiveAge
	if err := bounds.Decode(body); err != nil || int(bounds.Shard) >= len(b.archives) {
		return err
	}
	if !bounds.IsReply {
		b.shards[bounds.Shard].startArchives()
		reply := b.describeArchiveAge(bounds.Shard, bounds.Generation)
		reply.IsReply = true
		peer.Send(&reply)
	}
	w := &b.sweep
	if bounds.PolicyVersion == w.retentionPolicy.Version && len(bounds.RuleAges) == len(w.retentionPolicy.Rules) {
		for index, rule := range w.retentionPolicy.Rules {
			w.ruleKnownSince[rule] = min(w.ruleKnownSince[rule], b.clock.Now-bounds.RuleAges[index])
		}
	}
	for _, archived := range b.archives[bounds.Shard] {
		if archived.generation == bounds.Generation && archived.group == nil {
			archived.raiseAge(&bounds)
		}
	}
	return nil
}

func (a *archive) raiseAge(bounds *wire.ArchiveAge) {
	if a.broker.isDraining() {
		return // Another broker's time may still run.
	}
	missedTime := max(bounds.Age-a.getAge(), 0)
	a.archivedAt, a.expiresAt = a.archivedAt-missedTime, a.expiresAt-missedTime
	// The rules that this broker knows may have been unset during the missed time.
	if a.isAgeUnknown && bounds.IsFromLeader && bounds.PolicyVersion <= a.broker.sweep.retentionPolicy.Version {
		waitedTime := a.broker.groups.GetRunningTime() - a.adoptedAt
		a.archivedAt, a.expiresAt = a.archivedAt+waitedTime, a.expiresAt+waitedTime
		a.isAgeUnknown, a.ageKnownAt = false, a.broker.clock.Now
	}
	// A file has no endHistory, by which expireMessages applies a rule from the time when that was set.
	a.endHistory.latest = endSample{appliedAt: a.broker.clock.Now - a.getAge(), endOffset: a.state.GetEndOffset()}
	a.expireMessages()
}
