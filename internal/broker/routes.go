package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// updateRoute announces the shard's route if this replica is the one to know it and it has changed.
func (s *shard) updateRoute() {
	route := wire.Route{Shard: s.id, Generation: s.generation, Term: s.group.GetTerm()}
	hasResigned := s.route.Generation != 0 && s.route.Term == route.Term && s.leader.ID == 0
	switch {
	case s.group.IsLeader():
		route.Leader, route.Version = s.broker.self, s.route.Version
		route.CommitPoints = s.group.AppendCommitPoints(nil)
	case !s.group.HasState() || s.leader.ID != 0 || s.isLive() && !hasResigned:
		// The leader announces the route, or an election is about to produce one.
		s.route = wire.Route{}
		return
	}
	s.setSources(&route)

	previous := &s.route
	if route.Term == previous.Term && route.Leader == previous.Leader && slices.Equal(route.CommitPoints, previous.CommitPoints) && route.HasSameSources(previous) {
		return
	}
	if route.Leader != 0 {
		route.Version++
	}
	s.route = route
	for _, gateway := range s.broker.gateways {
		gateway.Send(&s.route)
	}
}

// setSources sets the fields that wire.Route.HasSameSources compares.
func (s *shard) setSources(route *wire.Route) {
	route.Replicas, route.ArchiveHolders = s.listReplicas()
	route.CatalogEpoch = s.broker.getCatalogEpoch()
}

// listReplicas returns the brokers that may hold the shard's messages, sorted, and wire.Route.ArchiveHolders.
func (s *shard) listReplicas() (nodes, archiveHolders []wire.NodeID) {
	for _, holder := range s.listArchiveHolders() {
		nodes = append(nodes, holder.ID)
	}
	if s.hasArchives() {
		archiveHolders = slices.Clone(nodes)
	}
	for _, member := range s.group.ListMembers() {
		if !s.mayMissPurge(member.Node) {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), archiveHolders
}

func (b *Broker) sendAllRoutes(gateway link.Session) {
	for _, s := range b.shards {
		if s != nil && s.route.Generation != 0 {
			gateway.Send(&s.route)
		}
	}
}

// getCatalogEpoch returns wire.Route.CatalogEpoch.
func (b *Broker) getCatalogEpoch() uint32 { return uint32(b.tableVersion >> assignment.EpochShift) }
