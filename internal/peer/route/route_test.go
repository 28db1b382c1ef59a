package route_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

type changeLog []route.Change

func (l *changeLog) HandleRouteChange(change route.Change) { *l = append(*l, change) }

func TestRouteOrder(t *testing.T) {
	both, ignored, adopted, interrupted := []wire.NodeID{2, 3}, changeLog(nil), changeLog{{}}, changeLog{{IsInterruption: true, IsNewTerm: true}}
	for _, test := range []struct {
		name     string
		sender   wire.NodeID
		next     wire.Route
		expected changeLog
	}{
		{"same version", 1, wire.Route{Generation: 5, Term: 5, Version: 5, Leader: 1}, ignored},
		{"earlier term", 2, wire.Route{Generation: 5, Term: 4, Version: 9, Leader: 2}, ignored},
		{"earlier generation", 2, wire.Route{Generation: 4, Term: 9, Version: 9, Leader: 2}, ignored},
		{"later version", 1, wire.Route{Generation: 5, Term: 5, Version: 6, Leader: 1, CommitPoints: both}, adopted},
		{"commit point leaves", 1, wire.Route{Generation: 5, Term: 5, Version: 6, Leader: 1, CommitPoints: both[:1]}, changeLog{{IsInterruption: true}}},
		{"same leader in a later term", 1, wire.Route{Generation: 5, Term: 6, Version: 1, Leader: 1, CommitPoints: both}, interrupted},
		{"later generation", 2, wire.Route{Generation: 6, Term: 1, Version: 1, Leader: 2}, interrupted},
		{"follower has no leader", 2, wire.Route{Generation: 5, Term: 5}, ignored},
		{"leader resigns", 1, wire.Route{Generation: 5, Term: 5}, interrupted},
		{"later term has no leader", 2, wire.Route{Generation: 5, Term: 6}, ignored},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := routetest.NewCluster(t, 3, 1)
			routes := cluster.AddGateway().Routes
			cluster.SendFrames(cluster.Brokers[0], &wire.Route{Generation: 5, Term: 5, Version: 5, Leader: 1, CommitPoints: both})
			var changes changeLog
			routes.Observe(&changes)
			cluster.SendFrames(cluster.Brokers[test.sender-1], &test.next)
			if !slices.Equal(changes, test.expected) {
				t.Fatalf("changes = %v, expected %v", changes, test.expected)
			}
			if len(changes) > 0 && routes.GetRoute(0).Leader != test.next.Leader {
				t.Fatalf("leader = %d, expected %d", routes.GetRoute(0).Leader, test.next.Leader)
			}
		})
	}
}

func TestLeaderlessRouteDoesNotHideALeaderOfAnEarlierTerm(t *testing.T) {
	cluster := routetest.NewCluster(t, 3, 1)
	routes := cluster.AddGateway().Routes
	for _, generation := range []wire.Generation{5, 6} {
		cluster.SendFrames(cluster.Brokers[2], &wire.Route{Generation: generation, Term: 3, Replicas: []wire.NodeID{3}})
		cluster.SendFrames(cluster.Brokers[1], &wire.Route{Generation: generation, Term: 4, Replicas: []wire.NodeID{2}})
		if replicas := routes.GetRoute(0).Replicas; !slices.Equal(replicas, []wire.NodeID{2, 3}) {
			t.Fatalf("replicas = %v, expected those of both routes", replicas)
		}
		cluster.SendFrames(cluster.Brokers[0], &wire.Route{Generation: generation, Term: 2, Version: 1, Leader: 1})
		if routes.GetLeader(0) == nil {
			t.Fatalf("generation %d has no leader, expected broker 1", generation)
		}
	}
}

func TestLeaderFollowsItsSession(t *testing.T) {
	cluster := routetest.NewCluster(t, 3, 4)
	routes := cluster.AddGateway().Routes
	cluster.AnnounceRoutes(1, 2, 3)
	cluster.Brokers[0].Pause()
	cluster.WaitUntil(2*time.Second, "no leader", func() bool { return routes.GetStatistics().LeaderlessShardCount == 4 })
	cluster.Brokers[0].Resume()
	cluster.WaitUntil(5*time.Second, "the leader's new session", func() bool { return routes.GetLeader(3) != nil && !routes.GetLeader(3).IsClosed() })
}

func TestUnknownShardEndsTheSession(t *testing.T) {
	cluster := routetest.NewCluster(t, 1, 4)
	gateway := cluster.AddGateway()
	cluster.SendFrames(cluster.Brokers[0], &wire.Route{Shard: 4, Generation: 1, Leader: 1})
	if count := gateway.Links.GetStatistics().RejectionCount; count != 1 {
		t.Fatalf("RejectionCount = %d, expected 1", count)
	}
}

func TestLeaderThatStopsBeingTheCommitPointInterruptsNothing(t *testing.T) {
	cluster := routetest.NewCluster(t, 3, 1)
	routes := cluster.AddGateway().Routes
	cluster.SendFrames(cluster.Brokers[0], &wire.Route{Generation: 5, Term: 5, Version: 5, Leader: 1, CommitPoints: []wire.NodeID{1}})
	var changes changeLog
	routes.Observe(&changes)
	cluster.SendFrames(cluster.Brokers[0], &wire.Route{Generation: 5, Term: 5, Version: 6, Leader: 1, CommitPoints: []wire.NodeID{2}})
	if expected := (changeLog{{}}); !slices.Equal(changes, expected) {
		t.Fatalf("changes = %v, expected %v", changes, expected)
	}
}

// routePoller is a tier that polls its node's route table, as the engine does.
type routePoller struct{ node *routetest.Node }

func (p routePoller) Poll() time.Duration {
	p.node.Routes.Poll(p.node.Clock.Now)
	return stream.Never
}

// A restarted broker links before the directory lists it. With an outdated list, it would report a dead broker as
// linked to this gateway, and `hivelane recover` would refuse to declare that broker lost.
func TestBrokerOutsideTheDirectoryReceivesUnlinkedBrokers(t *testing.T) {
	cluster := routetest.NewCluster(t, 3, 1)
	lists := make([]wire.UnlinkedBrokers, len(cluster.Brokers))
	for index, broker := range cluster.Brokers {
		broker.Links.Handle(wire.TypeUnlinkedBrokers, func(_ link.Session, body []byte) error { return lists[index].Decode(body) })
	}
	gateway := cluster.AddGateway()
	gateway.Tiers = append(gateway.Tiers, routePoller{gateway})
	cluster.RunFor(time.Second)

	const predecessorID = 9
	directory := wire.Directory{Version: 2, Brokers: slices.Clone(gateway.Links.GetDirectory().Brokers)}
	directory.Brokers[2].ID = predecessorID
	cluster.RunOn(gateway.Process, func() { gateway.Links.SetDirectory(directory) })
	cluster.Brokers[0].Kill()
	cluster.RunFor(3 * time.Second)

	if expected := []wire.NodeID{1, predecessorID}; !slices.Equal(lists[2].Nodes, expected) {
		t.Errorf("broker 3 has the list %v, expected %v", lists[2].Nodes, expected)
	}
}

func TestRouteOfARebuiltCatalogPrevailsOverALaterGenerationOfTheOldOne(t *testing.T) {
	current := &wire.Route{Generation: 5, Term: 1, Version: 1, Leader: 1, CatalogEpoch: 1}
	abandoned := &wire.Route{Generation: 6, Term: 1, Version: 1, Leader: 2}
	for _, announcements := range [][]*wire.Route{{current, abandoned}, {abandoned, current}} {
		cluster := routetest.NewCluster(t, 3, 1)
		routes := cluster.AddGateway().Routes
		var changes changeLog
		routes.Observe(&changes)
		for _, announced := range announcements {
			cluster.SendFrames(cluster.Brokers[announced.Leader-1], announced)
		}
		if actual, expected := changes[len(changes)-1].IsRollback, announcements[0] == abandoned; actual != expected {
			t.Errorf("IsRollback = %t, expected %t", actual, expected)
		}
		if generation := routes.GetRoute(0).Generation; generation != current.Generation {
			t.Errorf("generation = %d, expected %d", generation, current.Generation)
		}
	}
}

// A proxy receives each entry twice, which overloads the survivors of a zone's loss, and cannot speed up their commits.
func TestSlowLeaderHasAProxyOnlyWithAFastMajority(t *testing.T) {
	const leaderID, followerID = 1, 2
	cluster := routetest.NewCluster(t, 3, 1)
	gateway := cluster.AddGateway()
	gateway.Tiers = append(gateway.Tiers, routePoller{gateway})
	shardRoute := wire.Route{Generation: 5, Term: 5, Version: 5, Leader: leaderID, Replicas: []wire.NodeID{1, 2, 3}}
	cluster.SendFrames(cluster.Brokers[0], &shardRoute)
	// A broker that the catalog reports as down counts as slow while it has a link.
	cluster.RunOn(gateway.Process, func() { gateway.Links.SetDownBrokers([]wire.NodeID{leaderID}) })
	cluster.RunFor(200 * time.Millisecond)
	cluster.SendFrames(cluster.Brokers[1], &wire.ProxyRoute{Route: shardRoute})
	if id := gateway.Routes.GetLeader(0).GetInfo().ID; id != followerID {
		t.Fatalf("proposals go to broker %d with two fast followers, expected %d", id, followerID)
	}
	cluster.Brokers[2].Kill()
	cluster.RunFor(200 * time.Millisecond)
	if id := gateway.Routes.GetLeader(0).GetInfo().ID; id != leaderID {
		t.Errorf("proposals go to broker %d with one fast follower, expected %d", id, leaderID)
	}
}
