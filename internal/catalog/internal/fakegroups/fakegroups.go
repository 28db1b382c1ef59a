// Package fakegroups models the replica groups for tests of the control plane. A group elects a leader
// and adopts its target as soon as enough members have the table; no message is exchanged. A World is
// safe for concurrent use.
package fakegroups

import (
	"slices"
	"sync"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// World holds the groups of all brokers.
type World struct {
	mutex  sync.Mutex
	tables map[wire.NodeID]*assignment.Table
	// isStopped marks the brokers that take no part in their groups.
	isStopped map[wire.NodeID]bool
	groups    map[groupKey]*group
	// isBackfilling marks the members that were admitted while isBackfillPaused was set.
	isBackfilling    map[wire.MemberID]bool
	isBackfillPaused bool
}

type groupKey struct {
	shard      int
	generation wire.Generation
}

type group struct {
	voters        []wire.Member
	leader        wire.Member
	term          uint64
	targetVersion uint64
}

// NewWorld returns a world without brokers.
func NewWorld() *World {
	return &World{
		tables:        map[wire.NodeID]*assignment.Table{},
		isStopped:     map[wire.NodeID]bool{},
		groups:        map[groupKey]*group{},
		isBackfilling: map[wire.MemberID]bool{},
	}
}

// ApplyTable gives a broker a table, which it ignores unless the version is new.
func (w *World) ApplyTable(node wire.NodeID, table *assignment.Table) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if current := w.tables[node]; current == nil || table.Version > current.Version {
		w.tables[node] = table
	}
}

// GetTable returns the broker's table, or nil.
func (w *World) GetTable(node wire.NodeID) *assignment.Table {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.tables[node]
}

// SetStopped takes a broker out of its groups or returns it to them.
func (w *World) SetStopped(node wire.NodeID, isStopped bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped[node] = isStopped
}

// SetBackfillPaused makes new voters report missing bytes until it is called with false.
func (w *World) SetBackfillPaused(isPaused bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isBackfillPaused = isPaused
	if !isPaused {
		clear(w.isBackfilling)
	}
}

// isActive reports whether the member's broker is running, has created it and has not fenced it.
func (w *World) isActive(index int, member wire.Member) bool {
	table := w.tables[member.Node]
	return !w.isStopped[member.Node] && table != nil && len(table.Shards) > 0 &&
		!table.Shards[index].Fenced && slices.Contains(table.Shards[index].Members, member)
}

func (w *World) listActive(index int, members []wire.Member) []wire.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member wire.Member) bool { return !w.isActive(index, member) })
}

// advanceGroup elects a leader and adopts its target, where possible.
func (w *World) advanceGroup(index int, shard *assignment.Shard) *group {
	key := groupKey{index, shard.Generation}
	if w.groups[key] == nil {
		w.groups[key] = &group{voters: shard.Founders}
	}
	g := w.groups[key]
	active := w.listActive(index, g.voters)
	if 2*len(active) <= len(g.voters) {
		g.leader = wire.Member{}
		return g
	}
	if g.leader != active[0] {
		g.leader, g.term = active[0], g.term+1
	}
	record := &w.tables[g.leader.Node].Shards[index]
	admitted := slices.DeleteFunc(slices.Clone(record.Target), func(member wire.Member) bool { return slices.Contains(g.voters, member) })
	if record.TargetVersion > g.targetVersion && len(w.listActive(index, admitted)) == len(admitted) && 2*len(w.listActive(index, record.Target)) > len(record.Target) {
		g.voters, g.targetVersion = record.Target, record.TargetVersion
		for _, member := range admitted {
			w.isBackfilling[member.ID] = w.isBackfillPaused
		}
		return w.advanceGroup(index, shard)
	}
	return g
}

// BuildReport returns the broker's report.
func (w *World) BuildReport(node wire.NodeID) assignment.Report {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	report := assignment.Report{Node: node, ListsArchives: true}
	table := w.tables[node]
	if table == nil {
		return report
	}
	report.TableVersion, report.PurgedVersion = table.Version, table.Version
	for index := range table.Shards {
		shard := &table.Shards[index]
		for _, member := range shard.Members {
			if member.Node == node {
				report.Replicas = append(report.Replicas, w.buildReplicaReport(index, shard, member))
			}
		}
	}
	return report
}

func (w *World) buildReplicaReport(index int, shard *assignment.Shard, member wire.Member) assignment.ReplicaReport {
	g := w.advanceGroup(index, shard)
	replica := assignment.ReplicaReport{
		Shard: wire.ShardID(index), Generation: shard.Generation, Member: member.ID, Fenced: shard.Fenced,
		Term: g.term, Leader: g.leader.ID, Voters: listIDs(g.voters), TargetVersion: g.targetVersion,
	}
	if w.isBackfilling[member.ID] {
		replica.MissingBytes = 1
	}
	if g.leader == member {
		replica.Converged, replica.InSync = true, listIDs(w.listActive(index, shard.Members))
	}
	return replica
}

func listIDs(members []wire.Member) []wire.MemberID {
	ids := make([]wire.MemberID, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	return ids
}
