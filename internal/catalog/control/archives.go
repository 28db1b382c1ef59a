package control

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// archivingMargin covers a survivor that got the table late.
const archivingMargin = time.Minute

// listArchives returns the archives of a shard that a broker process has last reported, unless it has ended.
func (v *View) listArchives(id wire.ShardID, holder wire.NodeID) []assignment.ArchiveReport {
	if v.hasEnded(holder) {
		return nil
	}
	archives := v.nodes[holder].report.Archives
	start := sort.Search(len(archives), func(index int) bool { return archives[index].Shard >= id })
	end := sort.Search(len(archives), func(index int) bool { return archives[index].Shard > id })
	return archives[start:end]
}

// haveArchivesExpired reports whether the messages from before the shard's current generation have expired at unixSeconds.
func (s *State) haveArchivesExpired(id wire.ShardID, unixSeconds int64) bool {
	// A generation is the Unix time of its start.
	startSeconds := int64(s.Shards[id].Generation) + s.Shards[id].ArchiveDelaySeconds
	return time.Duration(unixSeconds-startSeconds)*time.Second > s.Cluster.Retention+archivingMargin
}

// listLastArchiveHolders returns the survivors with archived messages of a shard that no other live broker has, apart from
// those that satisfy isStopped. They are needed until a member has copied the archive, or its messages expire.
func (v *View) listLastArchiveHolders(id wire.ShardID, isStopped func(*Broker) bool) (lastHolders []wire.NodeID) {
	shard := &v.state.Shards[id]
	holders := shard.ListArchiveHolders()
	for _, holder := range holders {
		var copies []assignment.ArchiveReport
		for _, other := range holders {
			if node := v.nodes[other]; other != holder && node.isLive && !isStopped(&v.state.Brokers[node.brokerIndex]) {
				copies = append(copies, v.listArchives(id, other)...)
			}
		}
		isLastCopy := func(own assignment.ArchiveReport) bool {
			return !slices.ContainsFunc(copies, func(other assignment.ArchiveReport) bool {
				return other.Generation == own.Generation && other.EndOffset >= own.EndOffset && !other.IsIncomplete
			})
		}
		// A survivor that has been silent since before this controller's start may have any archive.
		isUnknown := !v.hasEnded(holder) && !v.nodes[holder].report.ListsArchives && !v.state.haveArchivesExpired(id, v.unixSeconds)
		// A state-only holder outside Survivors has yet to read its files, which may have messages.
		hasNoMessages := slices.Contains(shard.StateOnlySurvivors, holder) && slices.Contains(shard.Survivors, holder)
		if (isUnknown && !hasNoMessages) || slices.ContainsFunc(v.listArchives(id, holder), isLastCopy) {
			lastHolders = append(lastHolders, holder)
		}
	}
	return lastHolders
}

// updateArchiveHolders adds the members that have copied archived messages to the holders of shard, a copy of the
// record. Once the whole target has all archives, it drops the holders that are no members.
func (v *View) updateArchiveHolders(id wire.ShardID, shard *assignment.Shard) (isChanged bool) {
	if !shard.HasInherited {
		return false
	}
	removeNodes := func(isRemoved func(wire.NodeID) bool, lists ...*[]wire.NodeID) {
		for _, list := range lists {
			if slices.ContainsFunc(*list, isRemoved) {
				*list, isChanged = slices.DeleteFunc(slices.Clone(*list), isRemoved), true
			}
		}
	}
	for _, member := range shard.Members {
		if replica := v.findLiveReplica(id, member); replica == nil || !replica.HasArchivedMessages {
			continue
		}
		removeNodes(func(node wire.NodeID) bool { return node == member.Node }, &shard.StateOnlySurvivors)
		if !slices.Contains(shard.Survivors, member.Node) && !slices.Contains(shard.EarlierSurvivors, member.Node) {
			shard.EarlierSurvivors, isChanged = append(slices.Clip(shard.EarlierSurvivors), member.Node), true
		}
	}
	lacksArchives := func(member wire.Member) bool {
		return !v.hasAllMessages(id, member) || !v.findReplica(id, member).HasAllArchives
	}
	isNoMember := func(node wire.NodeID) bool {
		return !slices.ContainsFunc(shard.Members, func(member wire.Member) bool { return member.Node == node })
	}
	if slices.ContainsFunc(shard.ListArchiveHolders(), isNoMember) && !slices.ContainsFunc(shard.Target, lacksArchives) {
		removeNodes(isNoMember, &shard.Survivors, &shard.StateOnlySurvivors, &shard.EarlierSurvivors)
		shard.HasMovedArchives = true
	}
	return isChanged
}

// MayHaveArchives reports whether a survivor of any shard can still have messages at unixSeconds.
func (s *State) MayHaveArchives(unixSeconds int64) bool {
	for id := range s.iterateShardIDs() {
		if len(s.Shards[id].ListArchiveHolders()) > 0 && !s.haveArchivesExpired(id, unixSeconds) {
			return true
		}
	}
	return false
}

// ListArchiveReasons returns the part of CheckStop's reasons that concerns archived messages.
func (v *View) ListArchiveReasons(names []string) []string {
	isNamed := func(broker *Broker) bool { return slices.Contains(names, broker.Info.Name) }
	isStopped := func(broker *Broker) bool { return isNamed(broker) || v.nodes[broker.Info.ID].isStopping }
	lossCount := 0
	for id := range v.state.iterateShardIDs() {
		lossCount += countIf(v.hasNamedSurvivor(v.listLastArchiveHolders(id, isStopped), isNamed))
	}
	if lossCount == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d re-created shards would lose the last copy of their surviving messages, which expire within %s",
		lossCount, v.state.Cluster.Retention)}
}
