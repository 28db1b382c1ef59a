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
	s.broker.announceRoute(s)
}

// routeLog numbers the changes of a broker's routes. A gateway without clients gets them with its next heartbeat, and
// then only each shard's latest, so a failover sends it no packet of its own.
type routeLog struct {
	lastNumber uint64
	// firstUnsent has, for each idle session that lacks a change, the number of the first one.
	firstUnsent map[link.Session]uint64
}

func (b *Broker) announceRoute(s *shard) {
	log := &b.routeLog
	log.lastNumber++
	s.routeNumber = log.lastNumber
	for _, gateway := range b.gateways {
		if !gateway.IsIdle() {
			gateway.Send(&s.route)
		} else if log.firstUnsent[gateway] == 0 {
			log.firstUnsent[gateway] = s.routeNumber
		}
	}
}

func (b *Broker) sendUnsentRoutes(gateway link.Session) {
	if firstNumber := b.routeLog.firstUnsent[gateway]; firstNumber != 0 {
		delete(b.routeLog.firstUnsent, gateway)
		b.sendRoutes(gateway, firstNumber)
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
	// Unless this broker has all archives, a holder may have the last copy of a message, and readers must wait for it.
	if s.purges.isAnyRecorded && s.broker.hasAllArchives(s.id) {
		nodes = slices.DeleteFunc(nodes, s.mayMissPurge)
	}
	for _, member := range s.group.ListMembers() {
		if !s.mayMissPurge(member.Node) {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), archiveHolders
}

// sendRoutes sends the routes whose last change has firstNumber or a higher one.
func (b *Broker) sendRoutes(gateway link.Session, firstNumber uint64) {
	for _, s := range b.shards {
		if s != nil && s.route.Generation != 0 && s.routeNumber >= firstNumber {
			gateway.Send(&s.route)
		}
	}
}

// getCatalogEpoch returns wire.Route.CatalogEpoch.
func (b *Broker) getCatalogEpoch() uint32 { return uint32(b.tableVersion >> assignment.EpochShift) }
