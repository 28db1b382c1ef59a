package catalog

import (
	"reflect"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// diffReports returns the message that turns previous into current. Both are sorted by shard.
func diffReports(previous, current assignment.Report) nodeMessage {
	message := nodeMessage{Report: current}
	message.Report.Replicas = nil
	if len(current.HeardBrokers) > 0 && slices.Equal(previous.HeardBrokers, current.HeardBrokers) {
		message.Report.HeardBrokers, message.HasSameHeardBrokers = nil, true
	}
	remaining := previous.Replicas
	for _, replica := range current.Replicas {
		for len(remaining) > 0 && remaining[0].Shard < replica.Shard {
			message.RemovedShards = append(message.RemovedShards, remaining[0].Shard)
			remaining = remaining[1:]
		}
		isKnown := len(remaining) > 0 && remaining[0].Shard == replica.Shard
		if !isKnown || !control.AreReplicasEquivalent(remaining[0], replica) {
			message.Report.Replicas = append(message.Report.Replicas, replica)
		}
		if isKnown {
			remaining = remaining[1:]
		}
	}
	for _, replica := range remaining {
		message.RemovedShards = append(message.RemovedShards, replica.Shard)
	}
	return message
}

// hasChangedShardOf reports whether a shard that has or had a member on node differs between two states.
// Either may be nil.
func hasChangedShardOf(node wire.NodeID, previous, next *control.State) bool {
	if previous == nil || next == nil {
		return true
	}
	isOnNode := func(member wire.Member) bool { return member.Node == node }
	for id := range next.Shards {
		shard, earlier := &next.Shards[id], &assignment.Shard{}
		if id < len(previous.Shards) {
			earlier = &previous.Shards[id]
		}
		hasMember := slices.ContainsFunc(shard.Members, isOnNode) || slices.ContainsFunc(earlier.Members, isOnNode)
		if (hasMember || slices.Contains(shard.Survivors, node)) && !reflect.DeepEqual(shard, earlier) {
			return true
		}
	}
	return false
}

func (m *nodeMessage) hasReplicaChanges() bool {
	return len(m.Report.Replicas)+len(m.RemovedShards) > 0
}

// mergeReport is the inverse of diffReports. It does not modify previous.
func mergeReport(previous assignment.Report, message *nodeMessage) assignment.Report {
	merged := message.Report
	if message.HasSameHeardBrokers {
		merged.HeardBrokers = previous.HeardBrokers
	}
	if !message.hasReplicaChanges() {
		merged.Replicas = previous.Replicas
		return merged
	}
	changed := message.Report.Replicas
	merged.Replicas = make([]assignment.ReplicaReport, 0, len(previous.Replicas)+len(changed))
	for _, replica := range previous.Replicas {
		isReplaced := false
		for len(changed) > 0 && changed[0].Shard <= replica.Shard {
			isReplaced = changed[0].Shard == replica.Shard
			merged.Replicas, changed = append(merged.Replicas, changed[0]), changed[1:]
		}
		if _, isRemoved := slices.BinarySearch(message.RemovedShards, replica.Shard); !isReplaced && !isRemoved {
			merged.Replicas = append(merged.Replicas, replica)
		}
	}
	merged.Replicas = append(merged.Replicas, changed...)
	return merged
}
