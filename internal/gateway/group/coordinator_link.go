package group

import (
	"slices"

	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

// coordinatorLink is one group on this gateway. A coordinator only answers, so a gateway whose command has changed the
// shards of other workers publishes their IDs on a reserved topic, and their gateways then send a heartbeat at once. If
// that notice is lost, the next tick does.
type coordinatorLink struct {
	localGroup
	notices egress.Subscriber
	// partitionShardCount is at least 1.
	partitionShardCount  int
	isCreating, isClosed bool
}

func (t *Groups) findOrCreateLink(filter, name string) *coordinatorLink {
	id := ComputeID(filter, name)
	if g := t.links[id]; g != nil {
		return g
	}
	g := &coordinatorLink{localGroup: localGroup{tier: t, groupKeys: t.makeGroupKeys(id), filter: filter, name: name}}
	g.notices.Sink, g.partitionShardCount = g, max(g.findPartition().CountShards(t.shardCount), 1)
	t.links[id] = g
	t.schedule(0, g.subscribeToNotices)
	return g
}

func (g *coordinatorLink) closeIfUnused() {
	if len(g.members) == 0 {
		g.isClosed = true
		g.tier.config.Egress.RemoveSubscriber(&g.notices)
		delete(g.tier.links, g.id)
	}
}

// listAttachments is an iterator.
func (g *coordinatorLink) listAttachments(yield func(*attachment) bool) {
	for _, m := range g.members {
		if a, _ := m.coordination.(*attachment); !yield(a) {
			return
		}
	}
}

// findAttachment returns the worker's latest one, or nil.
func (g *coordinatorLink) findAttachment(worker uint64) (latest *attachment) {
	for a := range g.listAttachments {
		if a.worker == worker {
			latest = a
		}
	}
	return latest
}

// findPartition returns the shards that the group's filter can match.
func (g *localGroup) findPartition() wire.Partition {
	return g.tier.config.Routes.GetCluster().NarrowPartition([]byte(g.filter), wire.AllShards)
}

func (g *coordinatorLink) getNoticeTopic() []byte { return []byte("$hivelane/assignment/" + g.id) }

func (g *coordinatorLink) subscribeToNotices() {
	if !g.isClosed && g.notices.CountSubscriptions() == 0 {
		// Only a malformed request fails.
		_ = g.tier.config.Egress.Subscribe(&g.notices, &wire.Subscribe{Start: wire.StartNext, Topic: g.getNoticeTopic()})
	}
}

// wakeWorkers returns those that have no open member on this gateway.
func (g *coordinatorLink) wakeWorkers(workers []uint64) (remaining []uint64) {
	return slices.DeleteFunc(workers, func(worker uint64) bool {
		a := g.findAttachment(worker)
		if a == nil || a.member.state >= memberClosed {
			return false
		}
		a.requestHeartbeat()
		return true
	})
}

func (g *coordinatorLink) notifyWorkers(workers []uint64) {
	var payload []byte
	for _, worker := range g.wakeWorkers(workers) {
		payload = wire.AppendUint64(payload, worker)
	}
	if len(payload) > 0 {
		g.publishOnTopic(g.getNoticeTopic(), payload)
	}
}

func (g *coordinatorLink) wakeAllWorkers() {
	for a := range g.listAttachments {
		a.requestHeartbeat()
	}
}

// ConfirmSubscription implements egress.Sink. A notice may have preceded it.
func (g *coordinatorLink) ConfirmSubscription(*egress.Subscription) { g.wakeAllWorkers() }

// DeliverMessage implements egress.Sink.
func (g *coordinatorLink) DeliverMessage(_ *egress.Subscription, _ uint64, encodedContent []byte) bool {
	var content wire.Content
	_ = content.Decode(encodedContent) // A gateway has encoded it.
	var workers []uint64
	for r := wire.NewReader(content.Payload); r.HasMore(); {
		workers = append(workers, r.ReadUint64())
	}
	g.wakeWorkers(workers)
	return true
}

// ReportGap implements egress.Sink.
func (g *coordinatorLink) ReportGap(*egress.Subscription, wire.GapReason) { g.wakeAllWorkers() }

// FailSubscription implements egress.Sink. The next tick subscribes again.
func (g *coordinatorLink) FailSubscription(*egress.Subscription, wire.Status, string) {}

// renewedLifetime outlasts a group whose members stop just before their next renewal.
const renewedLifetime = wire.GroupRecordLifetime + 2*wire.GroupRenewalInterval

// renewGroup extends what other shards keep for the group: its witnesses, the pin that makes its gaps exact, and its
// dead letters. It calls done only if all shards have answered.
func (g *localGroup) renewGroup(hasDeadLetters bool, done func()) {
	t, partition, pendingCount := g.tier, g.findPartition(), 1
	countCompletion := func(isComplete bool) {
		if isComplete {
			if pendingCount--; pendingCount == 0 {
				done()
			}
		}
	}
	if partition.CountShards(t.shardCount) > 0 {
		pendingCount++
		t.config.Filters.Pin(&filterfeed.PinRequest{
			Filter: g.filter, Principal: []byte(g.principal), Lifetime: renewedLifetime, HandleCompletion: countCompletion,
		})
	}
	o := t.startOperation(g.id, func(err error) { countCompletion(err == nil) })
	o.partition, o.principal = partition, g.principal
	finish := func() { o.writeWitnesses(func() { o.finish(nil) }) }
	if !hasDeadLetters {
		finish()
		return
	}
	renewal := (&wire.DeadLetterCommand{Operation: wire.DeadLetterRenew, GroupID: g.id}).Append(nil)
	o.changeShards(func(shard wire.ShardID, shardDone func()) {
		o.propose(shard, renewal, func(result) { shardDone() })
	}, finish)
}
