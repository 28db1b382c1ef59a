package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A survivor of the previous release serves an archive only to a cursor of its generation, which the catalog's table no longer
// has. Its reply to an inheritance request names its latest generation before the requested one. So each replica
// walks back through them, for wire.Route.OutdatedGenerations.

// generationQuery is a replica's knowledge of one survivor.
type generationQuery struct {
	shard *shard
	// generations is in descending order.
	generations []wire.Generation
	isComplete  bool
	// peer is set while the request with requestID awaits its reply.
	peer      link.Session
	requestID uint64
}

// listOutdatedGenerations also continues the queries that have no outstanding request.
func (s *shard) listOutdatedGenerations(holders []wire.NodeID) (generations []wire.Generation) {
	if s.broker.links.GetFinalizedVersion() >= wire.VersionArchiveRoutes {
		return nil
	}
	for _, holder := range holders {
		if s.generationQueries == nil {
			s.generationQueries = make(map[wire.NodeID]*generationQuery)
		}
		query := s.generationQueries[holder]
		if query == nil {
			query = &generationQuery{shard: s, isComplete: holder == s.broker.self}
			s.generationQueries[holder] = query
		}
		query.sendRequest(s.broker.links.GetPeer(holder))
		if generations = append(generations, query.generations...); !query.isComplete {
			generations = append(generations, 0)
		}
	}
	slices.Sort(generations)
	return slices.Compact(generations)
}

// sendRequest accepts a nil peer.
func (q *generationQuery) sendRequest(peer link.Session) {
	if q.isComplete || peer == nil || peer == q.peer {
		return
	}
	if q.isComplete = peer.GetVersion() >= wire.VersionArchiveRoutes; q.isComplete {
		return
	}
	s, requests := q.shard, &q.shard.broker.inheritances
	requests.lastRequestID++
	q.peer, q.requestID = peer, requests.lastRequestID
	requests.queries = append(slices.DeleteFunc(requests.queries, func(other *generationQuery) bool { return other == q || other.peer.IsClosed() }), q)
	laterGeneration := s.generation
	if len(q.generations) > 0 {
		laterGeneration = q.generations[len(q.generations)-1]
	}
	peer.Send(&wire.InheritanceRequest{ID: q.requestID, Shard: s.id, Generation: laterGeneration})
}

// recordGenerationReply ignores a reply that answers no generationQuery.
func (b *Broker) recordGenerationReply(peer link.Session, reply *wire.InheritanceReply) {
	queries := b.inheritances.queries
	index := slices.IndexFunc(queries, func(q *generationQuery) bool { return q.peer == peer && q.requestID == reply.ID })
	if index < 0 {
		return
	}
	q := queries[index]
	b.inheritances.queries = slices.Delete(queries, index, index+1)
	if q.peer, q.isComplete = nil, reply.Generation == 0; !q.isComplete {
		q.generations = append(q.generations, reply.Generation)
	}
	q.shard.HandleGroupChange()
}

// hasRuleOutlastedArchives reports whether this generation is older than a retention rule that covers pattern. A refusal to read an
// earlier one then names a cursor after all of them, so that a gateway skips the archives of the previous release.
func (s *shard) hasRuleOutlastedArchives(pattern []byte) bool {
	b := s.broker
	if b.links.GetFinalizedVersion() >= wire.VersionArchiveRoutes || !s.isLive() || b.sweep.retentionPolicy.Version != s.state.GetRetentionVersion() {
		return false
	}
	return slices.ContainsFunc(b.sweep.retentionPolicy.Rules, func(rule wire.RetentionRule) bool {
		return min(s.group.GetLogTime(), b.clock.Now-b.sweep.ruleKnownSince[rule]) >= rule.Retention && filter.Match([]byte(rule.Filter), pattern)
	})
}
